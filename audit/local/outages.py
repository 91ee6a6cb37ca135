"""Outages in which the operator could be left unwarned, and those that only a person's word ends."""
import time
from contextlib import ExitStack
from functools import partial

from ..client.records import digest
from ..client.web import await_true
from ..history import Span, now
from ..run import PATIENCE_S, say
from . import disks, runbook
from .harm import Harm
from .standing import Standing
from .wall_clocks import HOUR_S, WallClocks

LEAD_S = 10
# A dead process is off the roster after a second.
OFF_ROSTER_S = 4
WORD_S = 12
LEAP_S = 10 * 24 * HOUR_S


def play(harm: Harm) -> None:
    harm.run.fleet.calm()
    time.sleep(LEAD_S)
    standing = Standing(harm)
    standing.trip_after_lonely_warnings()
    standing.leave_replicas_waiting()
    harm.run.await_ready()
    time.sleep(LEAD_S)
    if len(harm.cluster.founders) == 3:
        _vouch_twice(harm)


def leap_past_retention(harm: Harm, clocks: WallClocks) -> None:
    """The coordinator's clock leaps, and it is restarted under that clock."""
    run, node = harm.run, harm.coordinator_first()[0]
    answers = dict(run.records.sealed_answers)
    with harm.span("wrong_clock", [[node]], partial(clocks.set, node, LEAP_S)):
        time.sleep(LEAD_S)
        with harm.killed("kill", [node]):
            pass
        run.await_ready()
        time.sleep(LEAD_S)
        for path, answer in answers.items():
            run.history.probe("retention", f"{path} on node {node}", answer,
                              digest(run.nodes.insist(lambda _: run.nodes.admin.get(run.nodes.http[node], path))))
    clocks.set(node, 0)


def _vouch_twice(harm: Harm) -> None:
    """Two power cuts. Each word is true, only one disk is lost, and every node comes back in the end."""
    run, cluster, probe = harm.run, harm.cluster, partial(harm.run.history.probe, "vouch")
    first, second, third = cluster.founders
    first_down = ExitStack()
    with harm.killed("kill", [third]):
        time.sleep(OFF_ROSTER_S)
        first_down.enter_context(harm.span("kill", [[first]], partial(runbook.die_together, harm, first, [second])))
        with harm.killed("kill", [second]):
            pass
    _say_the_word(harm, second)
    if given_up := not await_true(partial(runbook.dispatches, run, now()), WORD_S):
        say(f"giving node {first} up")
        probe("vouch --gone without --yes changes nothing, and fails", True, _vouch(harm, second, "--gone", first) != 0)
        probe("vouch --gone --yes exits with", 0, _vouch(harm, second, "--gone", first, "--yes"))
    probe("targets are accepted after the words", True, await_true(partial(runbook.dispatches, run, now()), WORD_S))
    time.sleep(WORD_S)
    with harm.span("kill", [[second]], partial(runbook.die_together, harm, second, [third])):
        with harm.killed("empty_disk", [third]):
            disks.empty_disk(cluster.data(third), run.fleet.chance)
            first_down.close()
            cluster.start(first)
            returned = now()
        _say_the_word(harm, first)
        time.sleep(WORD_S)
    cluster.start(second)
    if given_up:
        probe("all nodes are ready, with one that was given up", False, await_true(run.nodes.all_ready, WORD_S))
        run.history.spans.append(Span("given_up", [first], returned, returned, now()))
        say(f"emptying node {first}, which was given up")
        with harm.killed("empty_disk", [first]):
            disks.empty_disk(cluster.data(first), run.fleet.chance)
    run.await_ready()
    probe("targets are accepted in the end", True, await_true(partial(runbook.dispatches, run, now()), WORD_S))


def _say_the_word(harm: Harm, node: int) -> None:
    nodes = harm.run.nodes
    await_true(lambda: all(nodes.admin.get(nodes.http[each], "/v1/health").status == 200
                           for each in harm.cluster.processes), PATIENCE_S)
    time.sleep(OFF_ROSTER_S)
    say(f"vouching for node {node}")
    _vouch(harm, node)


def _vouch(harm: Harm, node: int, *more: object) -> int:
    """After a restart of all, a node that waits trusts only its own identity."""
    return harm.run.tidewell.run("vouch", node, *more, "--node", harm.run.nodes.http[node],
                                 "--tls", harm.run.pki / f"node-{node}")
