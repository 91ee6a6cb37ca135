"""Disks that stay full or hung until a spare node has their replicas, and one vouch for all the nodes that wait."""
import time
from collections.abc import Callable
from functools import partial

from ..client.web import await_true
from ..history import now
from ..run import PATIENCE_S, say
from .harm import Harm
from .live_disks import LiveDisks
from .moves import DEAD_S
from .runbook import SOON_S, die_together, dispatches

PLAY_S = 600


def play(disks: LiveDisks, harm: Harm) -> None:
    time.sleep(SOON_S)
    _vouch_for_all(harm)
    _outlast(harm, "full_disk", disks.fill)
    if disks.can_be_slow:
        _outlast(harm, "hung_disk", partial(disks.slow, how="hung"))


def _vouch_for_all(harm: Harm) -> None:
    """One node stays up, one dies, and the others go down with it and come back."""
    run, probe = harm.run, partial(harm.run.history.probe, "vouch-all")
    dead, *restarted, survivor = harm.coordinator_first()

    def waiting() -> list[int]:
        return [node for node in restarted
                if any(run.nodes.view(pool["pool"], node).get("waiting_for") for pool in pools)]

    pools = run.nodes.listing("pools")
    with harm.span("kill", [[dead]], partial(die_together, harm, dead, restarted)):
        with harm.killed("kill", restarted):
            pass
        probe("several nodes wait", True, await_true(lambda: waiting() == restarted, PATIENCE_S))
        time.sleep(SOON_S)
        code, said = run.tidewell.said("vouch", "--all", *run.records.through(survivor))
        probe(f"vouch --all, which says {said!r}, exits with", 0, code)
        probe("targets are accepted soon after", True, await_true(partial(dispatches, run, now()), SOON_S))
        probe("nodes that still wait", [], waiting())
    harm.cluster.start(dead)


def _outlast(harm: Harm, fault: str, spoil: Callable[[list[int], bool], None]) -> None:
    run, probe = harm.run, partial(harm.run.history.probe, "spare")
    sick, sound, *_ = harm.coordinator_first()

    def held(node: int) -> list[str] | None:
        """Unknown while a move is under way."""
        reply = run.nodes.admin.get(run.nodes.http[sound], "/v1/nodes")
        listed = reply.json() if reply.status == 200 else {"nodes": []}
        return next((each["pools"] for each in listed["nodes"] if each["id"] == node and not listed["moves"]), None)

    with harm.span(fault, [[sick]], partial(spoil, [sick], True)):
        start = now()
        await_true(lambda: held(sick) == [], DEAD_S + PATIENCE_S)
        say(f"node {sick} holds {held(sick)} after {now() - start:.0f} s")
        probe(f"what node {sick} holds, {DEAD_S + PATIENCE_S} s into its {fault}", [], held(sick))
        with harm.killed("kill", [sound]):
            probe("the copies stand in for a further loss", True, await_true(partial(dispatches, run, now()), SOON_S))
    spoil([sick], False)
    run.await_ready()
    probe("nodes rebalance exits with", 0, run.records.command("nodes", "rebalance"))
    probe(f"node {sick} holds replicas again", True, await_true(partial(held, sick), PATIENCE_S))
