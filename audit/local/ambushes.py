"""Faults that are timed by a target of the audit's first pool, to hit moments that chance seldom finds."""
import queue
import random
import time
from contextlib import AbstractContextManager, ExitStack, nullcontext

from ..checks.cases import grouped
from ..checks.targets import ANSWER_S
from ..client.operators import PERIOD_S, Target
from ..history import Attempt, Held, now
from ..run import say
from .harm import Harm

CALM_S = 3
DEAF_S = 4.2
# Under a node's limit for a stall, around an election, and around the deadline.
PAUSES_S = [(0.36, 0.48), (0.6, 1.6), (2.2, 3.6), (4.1, 6)]
CUT_S = 3.5
UNKNOWN_FROM_S = 0.7
ROUND_TRIPS_S = [0.3, 0.8]


class Ambushes:
    def __init__(self, harm: Harm, seed: int) -> None:
        self.harm, self.run = harm, harm.run
        self.pool = self.run.history.pools[0]
        self.chance = random.Random(f"ambushes {seed}")

    def hold_targets(self) -> None:
        ways = ["coordinator", "follower", "all", "forwarded"]
        trials = [(way, self.chance.uniform(*bounds)) for way in ways for bounds in PAUSES_S]
        self.chance.shuffle(trials)
        for way, pause_s in trials:
            nodes = self.harm.coordinator_first()
            paused = {"follower": nodes[1:2], "all": nodes}.get(way, nodes[:1])
            self._hold(f"{way}, {pause_s:.2f} s", nodes[0 if way == "coordinator" else 1], paused, pause_s)
            time.sleep(CALM_S)

    def take_majorities(self) -> None:
        for _ in range(2):
            for ambush in self._cut_with_unread_commit, self._cut_in_mid_commit, self._pause_the_others:
                ambush(self.harm.coordinator_first())
                time.sleep(CALM_S)

    def hiccup_twice(self) -> None:
        """One node stands still for under its limit while the target lies in its socket, and again at the last call."""
        for way in ["coordinator", "follower", "forwarded"] * 2:
            nodes = self.harm.coordinator_first()
            sick = nodes[1:2] if way == "follower" else nodes[:1]
            pause_s = self.chance.uniform(0.25, 0.48)
            due = self._hold(f"{way}, twice, {pause_s:.2f} s", nodes[way != "coordinator"], sick, pause_s)
            time.sleep(max(0, due + self.chance.uniform(2.6, 3.5) - now()))
            with self.harm.paused(sick):
                time.sleep(max(0, due + DEAF_S - now()))
            time.sleep(CALM_S)

    def slow_the_links(self) -> None:
        """The round trip jumps. Targets must still be taken, and one that is missed must be told in time."""
        for round_trip_s in ROUND_TRIPS_S:
            nodes, start = self.harm.coordinator_first(), now()
            with self.harm.slow_links(round_trip_s):
                time.sleep(2 * PERIOD_S)
                for node, pauses in (nodes[1], False), (nodes[0], False), (nodes[1], True):
                    due = self._hold(f"a round trip of {round_trip_s} s", node, [], 0)
                    time.sleep(max(0, due + 3 - now()))
                    if pauses:
                        end = now() - ANSWER_S
                    with self.harm.paused(nodes[:1]) if pauses else nullcontext():
                        time.sleep(max(0, due + DEAF_S - now()))
            time.sleep(CALM_S)
            self._probe_acceptance(round_trip_s, start, end)

    def _probe_acceptance(self, round_trip_s: float, start: float, end: float) -> None:
        """With shards the answer may be `unknown` at long round trips, but the pool must have taken the target."""
        def taken(attempt: Attempt) -> bool:
            return (attempt.answer == "accepted" and attempt.answered < end + ANSWER_S
                    or attempt.answer == "unknown" and (attempt.pool, attempt.seq) in recorded)

        may_be_unknown = self.run.shards and round_trip_s >= UNKNOWN_FROM_S
        recorded = {(pool, each.seq) for pool in self.run.fleet.pools if may_be_unknown
                    for each in self.run.records.revisions(pool)}
        periods = grouped((each for each in self.run.history.attempts if start < each.due < end),
                          lambda each: (each.pool, each.due))
        self.run.history.probe(
            "slow-links", f"of {len(periods)} periods at a round trip of {round_trip_s} s, those not accepted", [],
            [each[-1] for each in periods.values() if not any(map(taken, each))])

    def _diverted(self) -> AbstractContextManager["queue.Queue[Target]"]:
        return self.run.operators.diversion(self.pool.name)

    def _next(self, targets: "queue.Queue[Target]") -> Target:
        """Its value is far from the pool's power, so that every unit must move."""
        target = targets.get()
        power_kw = next(each.true_kw for each in reversed(self.run.history.samples) if each.pool == self.pool.name)
        return target._replace(kw=round(self.pool.sold_kw * self.chance.uniform(0.5, 0.9) * (-1) ** (power_kw > 0), 3))

    def _hold(self, how: str, node: int, paused: list[int], pause_s: float) -> float:
        """
        The units hear nothing meanwhile. So a target that is taken is missed, which shows only at its last call.
        Gives the due time of the last target held.
        """
        operators, history = self.run.operators, self.run.history
        say(f"holding a target: {how}")
        followed = self.chance.random() < 0.5
        operators.first.stock(self.run.nodes.http[node], 6)
        with self._diverted() as targets:
            target = self._next(targets)
            for line in self.run.fleet.downlinks(self.pool.name):
                line.stall(DEAF_S)
            with self.harm.paused(paused) if paused else nullcontext():
                end = now() + pause_s
                while True:
                    history.held.append(Held(*target[:3], how))
                    operators.send_once(target, node)
                    if not followed or target.due + PERIOD_S > end:
                        break
                    target = self._next(targets)
                time.sleep(max(0, end - now()))
        return target.due

    def _cut_with_unread_commit(self, nodes: list[int]) -> None:
        """A holder wakes up cut off, and finds a committed revision in its socket."""
        with ExitStack() as cut:
            with self._diverted() as targets:
                target = self._next(targets)
            with self.harm.paused(nodes[1:2]):
                self.run.operators.send_once(target, nodes[0])
                time.sleep(0.15)
                cut.enter_context(self.harm.cut_off(nodes[1:2]))
                time.sleep(self.chance.uniform(1.02, 1.2))
            time.sleep(CUT_S / 2)

    def _cut_in_mid_commit(self, nodes: list[int]) -> None:
        """The coordinator wakes up cut off, and may find the acknowledgements of its last proposal."""
        with ExitStack() as cut:
            self._send_next(nodes[0])
            time.sleep(self.chance.uniform(0.002, 0.02))
            with self.harm.paused(nodes[:1]):
                time.sleep(0.05)
                cut.enter_context(self.harm.cut_off(nodes[:1]))
                time.sleep(self.chance.uniform(1.02, 2))
            time.sleep(CUT_S / 2)

    def _pause_the_others(self, nodes: list[int]) -> None:
        self._send_next(nodes[0])
        time.sleep(self.chance.uniform(0, 0.03))
        with self.harm.paused(nodes[len(nodes) // 2:]):
            time.sleep(CUT_S)

    def _send_next(self, node: int) -> None:
        with self._diverted() as targets:
            self.run.operators.send_once(self._next(targets), node)
