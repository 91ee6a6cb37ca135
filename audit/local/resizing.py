"""Lost sites, changes of `replicas` and of the fence while nodes are lost, and a catalog with no majority."""
import random
import time
from functools import partial

from ..client.master import SOLD_KW
from ..client.web import await_true
from ..history import Resize, now
from ..run import say
from .harm import Harm
from .runbook import dispatches

SITES = 3
LEAD_S = 10
RESIZE_S = 120
SOON_S = 30


def play(seed: int, harm: Harm) -> None:
    chance = random.Random(f"resizing {seed}")
    time.sleep(LEAD_S)
    _lose_sites(harm)
    for replicas in 5, 3, 4, 3:
        _resize(harm, chance, replicas)
    _ask_for_too_few(harm)
    _lose_the_catalog(harm)


def _lose_sites(harm: Harm) -> None:
    run, probe = harm.run, partial(harm.run.history.probe, "sites")
    for site, fault in enumerate(harm.ways_to_lose()[:SITES]):
        run.await_ready()
        with fault(harm.cluster.founders[site::SITES]):
            probe(f"without site {site}, all pools take targets", True,
                  await_true(partial(dispatches, run, now()), LEAD_S))
            asked = run.nodes.http[(site + 1) % SITES]
            probe(f"without site {site}, a change of the fleet gets", 200, run.nodes.insist(
                lambda _: run.nodes.admin.post(asked, "/v1/pools", f"pool,sold_kw\n{run.station_pool},{SOLD_KW}\n"),
                LEAD_S).status)
    run.await_ready()


def _resize(harm: Harm, chance: random.Random, replicas: int) -> None:
    def sizes() -> tuple[list[int], list[object]]:
        listed = run.nodes.get("/v1/nodes").json()
        return [sum(pool in node["pools"] for node in listed["nodes"]) for pool in run.fleet.pools], listed["moves"]

    run, fence_ms, asked = harm.run, chance.choice([500, 1500, 3000]), now()
    wanted: tuple[list[int], list[object]] = [replicas] * len(run.fleet.pools), []
    say(f"replicas={replicas} fence_ms={fence_ms}")
    run.nodes.post("/v1/pools", "pool,replicas,fence_ms\n" + "".join(
        f"{pool},{replicas},{fence_ms}\n" for pool in run.fleet.pools))
    while sizes() != wanted and now() < asked + RESIZE_S:
        time.sleep(chance.uniform(1, 4))
        with chance.choice(harm.ways_to_lose())([chance.choice(harm.cluster.founders)]):
            time.sleep(chance.uniform(0.5, 3))
        time.sleep(3)
    run.history.probe("membership", f"the replicas and moves after replicas={replicas}", wanted, sizes())
    run.history.resizes.append(Resize(replicas, asked, now()))
    for fault in harm.ways_to_lose()[:2]:
        with fault(harm.coordinator_first()[:1]):
            time.sleep(chance.uniform(1, 4))
    run.await_ready()


def _ask_for_too_few(harm: Harm) -> None:
    run, pool = harm.run, harm.run.fleet.pools[0]
    for replicas in 2, 1:
        reply = run.nodes.insist(
            lambda address: run.nodes.admin.post(address, "/v1/pools", f"pool,replicas\n{pool},{replicas}\n"))
        run.history.probe("membership", f"replicas={replicas} on five nodes gets, and leaves", (400, 3),
                          (reply.status, run.nodes.pool(pool)["replicas"]))


def _lose_the_catalog(harm: Harm) -> None:
    """The first pool keeps its own majority, and one of its replicas restarts."""
    run, pool = harm.run, harm.run.fleet.pools[0]
    holders = [node["id"] for node in run.nodes.listing("nodes") if pool in node["pools"]]
    probe = partial(run.history.probe, "membership")
    with harm.killed("kill", [*(node for node in harm.cluster.founders if node not in holders), holders[0]]):
        time.sleep(3)
        probe("with three nodes of five dead, the pool takes targets", True,
              await_true(partial(dispatches, run, now(), [pool]), SOON_S))
        with harm.killed("kill", holders[1:2]):
            time.sleep(1)
        probe("and after a restart of a fourth", True, await_true(partial(dispatches, run, now(), [pool]), SOON_S))
    run.await_ready()
    probe("all pools take targets again", True, await_true(partial(dispatches, run, now()), SOON_S))
