"""The troubles of docs/operating/runbook.md, and its steps for each, while targets come."""
import time
from functools import partial

from ..checks.cases import accepted
from ..checks.notices import band_kw
from ..client.web import await_true
from ..history import now
from ..run import PATIENCE_S, Run, say
from .cluster import HOST
from .harm import Harm
from .live_disks import LiveDisks

# Longer than a leader with a lagging disk stays in office.
BAD_DISK_S = 9
CALM_S = 4
# The docs say "within seconds".
SOON_S = 10
HOLD_S = 10
# What the audit's own units take to fall.
SETTLING_S = 1


def _victims(harm: Harm, majority: bool) -> list[int]:
    """A minority with the coordinator, or a majority without it."""
    nodes = harm.coordinator_first()
    minority = (len(nodes) - 1) // 2
    return nodes[minority:] if majority else nodes[:minority]


def dispatches(run: Run, since: float, pools: list[str] | None = None) -> bool:
    return {each.pool for each in accepted(run.history) if each.due > since} >= {*(pools or run.fleet.pools)}


def _status(run: Run, node: int, path: str) -> int:
    return run.nodes.admin.get(run.nodes.http[node], path).status


def _overview_says(run: Run, node: int, words: str) -> bool:
    return words.encode() in run.nodes.admin.get(run.nodes.http[node], "/v1/overview").body


def slow_disks(harm: Harm, disks: LiveDisks) -> None:
    for majority in [False, True] if disks.can_be_slow else []:
        nodes = _victims(harm, majority)
        with harm.span("slow_disk", [nodes], partial(disks.slow, nodes, True)):
            time.sleep(BAD_DISK_S)
        disks.slow(nodes, False)
        time.sleep(CALM_S)


def hung_disks(harm: Harm, disks: LiveDisks) -> None:
    run, probe = harm.run, partial(harm.run.history.probe, "full")
    for majority in [False, True] if disks.can_be_slow else []:
        nodes = _victims(harm, majority)
        with harm.span("hung_disk", [nodes], partial(disks.slow, nodes, True, "hung")):
            time.sleep(BAD_DISK_S)
            for node in harm.cluster.founders if majority else nodes:
                probe(f"with the disks of {nodes} hung, /v1/ready on node {node}", 503, _status(run, node, "/v1/ready"))
        disks.slow(nodes, False, "hung")
        probe("targets are accepted soon after", True, await_true(partial(dispatches, run, now()), SOON_S))
        time.sleep(CALM_S)


def full_disks(harm: Harm, disks: LiveDisks) -> None:
    run, probe = harm.run, partial(harm.run.history.probe, "full")
    for majority in False, True:
        nodes = _victims(harm, majority)
        reported = partial(_overview_says, run, nodes[0], "has trouble with its disk")
        with harm.span("full_disk", [nodes], partial(disks.fill, nodes, True)):
            time.sleep(BAD_DISK_S)
            probe(f"the overview names the disk of node {nodes[0]}", True, reported())
            probe(f"/v1/ready on node {nodes[0]}", 503, _status(run, nodes[0], "/v1/ready"))
        disks.fill(nodes, False)
        probe("targets are accepted soon after", True, await_true(partial(dispatches, run, now()), SOON_S))
        probe("the critical finding ends soon after", True, await_true(lambda: not reported(), SOON_S))
        probe("nodes that ended", {}, harm.cluster.ended_by_themselves())
        log = (run.tidewell.out / f"node{nodes[0]}.log").read_text(errors="replace")
        probe(f"node {nodes[0]} logs that it takes writes again", True, "takes writes again" in log)
        time.sleep(CALM_S)


def lose_a_machine(harm: Harm) -> None:
    """
    One node dies for good. Just enough others go down with it to stop the pools, and are vouched for. It is replaced.
    """
    nodes = harm.coordinator_first()
    dead, restarted = nodes[0], nodes[1:1 + (len(nodes) - 1) // 2]
    with harm.span("kill", [[dead]], partial(die_together, harm, dead, restarted)):
        with harm.killed("kill", restarted):
            stopped = now()
        _vouch(harm.run, restarted, stopped)
        _replace(harm, dead)
    survivor = harm.run.nodes.http.keys() - {harm.cluster.spare}
    with harm.killed("kill", sorted(survivor)[:len(restarted)]):
        harm.run.history.probe("replace", "the new node stands in for a further loss", True,
                               await_true(partial(dispatches, harm.run, now()), SOON_S))
    harm.run.await_ready()


def die_together(harm: Harm, dead: int, others: list[int]) -> None:
    """The others stand still first. Given a moment, they would take the dead one off their roster."""
    harm.cluster.pause(others, True)
    harm.cluster.kill([dead])


def _vouch(run: Run, restarted: list[int], stopped: float) -> None:
    probe = partial(run.history.probe, "vouch")
    for node in restarted:
        probe(f"node {node} says that it waits", True,
              await_true(partial(_overview_says, run, node, "takes no part in its pools until"), PATIENCE_S))
    time.sleep(max(CALM_S, stopped + HOLD_S + SETTLING_S - now()))
    for node in restarted:
        probe(f"/v1/health and /v1/ready on node {node}", [200, 503],
              [_status(run, node, path) for path in ["/v1/health", "/v1/ready"]])
    probe("targets accepted before the vouching", [], [each for each in accepted(run.history) if each.due > stopped])
    probe("pools off their baseline 10 s after the majority was lost", [], [
        each for each in run.history.samples
        if each.at > stopped + HOLD_S + SETTLING_S and abs(each.true_kw) > band_kw(run.history, each.pool, 0)][:1])
    for node in restarted:
        say(f"vouching for node {node}")
        probe("vouch exits with", 0,
              run.tidewell.run("vouch", node, "--node", run.nodes.http[node], "--tls", run.pki / "admin"))
    probe("targets are accepted soon after", True, await_true(partial(dispatches, run, now()), SOON_S))
    for node in restarted:
        log = (run.tidewell.out / f"node{node}.log").read_text(errors="replace")
        probe(f"node {node} logs who vouched", True,
              any("vouch" in line and "admin" in line for line in log.splitlines()))


def _replace(harm: Harm, dead: int) -> None:
    run, spare, probe = harm.run, harm.cluster.spare, partial(harm.run.history.probe, "replace")
    say(f"replacing node {dead} by node {spare}")
    harm.cluster.start(spare)
    ports = [f"--{kind.replace('_', '-')}={port}" for kind, port in harm.cluster.ports[spare].items()]
    asked = next(address for node, address in run.nodes.http.items() if node != dead)
    probe("nodes replace exits with", 0,
          run.tidewell.run("nodes", "replace", dead, spare, "--host", HOST, *ports,
                           "--node", asked, "--tls", run.pki / "admin"))
    held = {node["id"]: node["pools"] for node in run.nodes.listing("nodes") if node["state"] != "removed"}
    probe("the nodes that are left", sorted({*harm.cluster.ports} - {dead}), sorted(held))
    probe("the new node holds the audit's pools", True, {*run.fleet.pools} <= {*held.get(spare, [])})
    run.await_ready()
