"""An energy schedule on the audit's first pool, by docs/operating/energy-schedule.md, while nodes and clocks fail."""
import time
from functools import partial
from statistics import fmean

from ..checks.notices import powers_kw
from ..checks.power import MAX_STRAY_SHARE
from ..checks.statements import QUARTER_S
from ..history import RAMP_S, Trade, now, stamp
from ..run import say
from . import disks
from .harm import Harm
from .wall_clocks import HOUR_S, WallClocks

# The last target is kept for 10 s, and ramped down in 4.
WOUND_DOWN_S = 25
SETTLED_S = 12


def play(clocks: WallClocks, harm: Harm) -> None:
    harm.run.fleet.calm()
    trading = Trading(harm)
    trading.beside_targets()
    trading.with_wrong_clocks(clocks)
    trading.with_no_operator()
    trading.trade(0)
    time.sleep(RAMP_S)


class Trading:
    def __init__(self, harm: Harm) -> None:
        self.harm, self.run, self.history = harm, harm.run, harm.run.history
        self.pool = self.history.pools[0]
        self.probe = partial(self.history.probe, "traded")
        self.run.nodes.post("/v1/pools", f"pool,schedule_ramp_ms\n{self.pool.name},{RAMP_S * 1000}\n")

    def trade(self, share: float) -> None:
        """For the next three quarter-hours. After them comes the opposite, which only a wrong clock would reach."""
        kw, start = round(self.pool.sold_kw * share), now() // QUARTER_S * QUARTER_S
        say(f"{kw} kW is scheduled")
        edges, asked = [stamp(start + quarters * QUARTER_S) for quarters in (0, 3, 8)], now()
        rows = (f"{self.pool.name},{since},{until},{each}\n" for since, until, each in zip(edges, edges[1:], [kw, -kw]))
        self.run.nodes.post("/v1/schedule", "pool,from,until,scheduled_kw\n" + "".join(rows))
        self.history.trades.append(Trade(self.pool.name, kw, asked, now()))

    def beside_targets(self) -> None:
        """The coordinator is lost in the middle of a ramp, and just as one is confirmed."""
        for share, after_s, fault in zip([0.3, -0.25, 0.2], [RAMP_S / 2, 1, 0], self.harm.ways_to_lose()):
            victim = self.harm.coordinator_first()[:1]
            self.trade(share)
            time.sleep(after_s)
            with fault(victim):
                time.sleep(3)
            time.sleep(RAMP_S + 4)

    def with_wrong_clocks(self, clocks: WallClocks) -> None:
        for ahead_s in HOUR_S, -HOUR_S:
            victim = self.harm.coordinator_first()[:1]
            with self.harm.span("wrong_clock", [victim], partial(clocks.set, victim[0], ahead_s)):
                time.sleep(RAMP_S)
            clocks.set(victim[0], 0)
            time.sleep(4)

    def with_no_operator(self) -> None:
        with self.run.operators.diversion(self.pool.name):
            self._expect_schedule("the operator is silent", WOUND_DOWN_S)
            with self.harm.killed("empty_disk", victim := self.harm.coordinator_first()[:1]):
                disks.empty_disk(self.harm.cluster.data(victim[0]), self.run.fleet.chance)
                self._expect_schedule("the coordinator is dead", SETTLED_S)
            self.run.await_ready()
            self.trade(-0.3)
            self._expect_schedule("the schedule has changed", RAMP_S + SETTLED_S)
            with self.harm.killed("kill", list(self.harm.cluster.processes)):
                time.sleep(1)
            self.run.await_ready()
            self._expect_schedule("all nodes have restarted", SETTLED_S)
        time.sleep(SETTLED_S)

    def _expect_schedule(self, when: str, after_s: float) -> None:
        time.sleep(after_s)
        scheduled_kw, margin_kw = self.history.trades[-1].kw, MAX_STRAY_SHARE * self.pool.sold_kw
        true_kw = fmean(powers_kw(self.history, self.pool.name, now() - 2, now()))
        self.probe(f"when {when}, power of {true_kw:.1f} kW is the schedule of {scheduled_kw} kW", True,
                   abs(true_kw - scheduled_kw) < margin_kw)
        for node in self.harm.cluster.processes:
            view = self.run.nodes.view(self.pool.name, node)
            self.probe(f"when {when}, the schedule in the status of node {node}", scheduled_kw,
                       round(view.get("scheduled_kw", 0)))
