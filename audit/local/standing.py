"""Targets that stand for long, on the audit's first pool, while its units or nodes fail."""
import re
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from ..checks.cases import without_repeats
from ..checks.notices import DEADLINE_S, band_kw, powers_kw
from ..client.operators import Target
from ..client.unit import Unit
from ..client.web import await_true
from ..history import KEEP_S, Notice, now
from ..run import say
from .harm import Harm
from .runbook import die_together

SETTLED_S = 7
LAPSE_S = 10
HOLD_S = 10
LONELY_S = 25
# A unit that failed is tried again slowly.
RECOVERY_S = 60
# It waits for readings that prove the target: see docs/figures.md.
RESTORED_S = 25
# A notice's size lags a little, and counts silent units with a margin.
SIZE_SHARE = 0.25


class Standing:
    def __init__(self, harm: Harm) -> None:
        self.harm, self.run, self.history = harm, harm.run, harm.run.history
        self.pool = self.history.pools[0]
        self.units = self.run.fleet.of(self.pool.name)
        self.probe = partial(self.history.probe, "standing")

    @contextmanager
    def target(self, share: float) -> Iterator[Target]:
        """No other is sent until the block ends."""
        self.run.await_ready()
        self.run.keep_targets(self.pool.name, 300)
        with self.run.operators.diversion(self.pool.name) as targets:
            targets.get()
            target = targets.get()._replace(kw=round(self.pool.sold_kw * share, 3))
            say(f"a target of {target.kw} kW stands")
            self.run.operators.send(target)
            time.sleep(SETTLED_S)
            yield target
        self.run.keep_targets(self.pool.name, KEEP_S)

    def lose_units(self) -> None:
        with self.target(0.8) as target:
            with self._lapse(target, "every unit is derated"):
                self._weaken(0.12, admitted=True)
            with self._lapse(target, "every unit is derated as the coordinator dies"):
                with self.harm.killed("kill", self.harm.coordinator_first()[:1]):
                    self._weaken(0.12, admitted=True)
                    time.sleep(DEADLINE_S)
            with self._lapse(target, "every unit fails, and reports its old limits"):
                self._weaken(0.12, admitted=False)

    def trip_units(self) -> None:
        with self.target(-0.8) as target:
            start = now()
            with self.harm.span("trip", [[]], partial(self._trip, LAPSE_S)):
                time.sleep(LAPSE_S - 1)
                self._probe_conditions("every unit has tripped", self._conditions(), {"short", "unconfirmed"})
                self._probe_dark()
            self._probe_repeats(target, start, "every unit has tripped")

    def restart_all(self) -> None:
        with self.target(0.6) as target:
            with self.harm.killed("kill", list(self.harm.cluster.processes)):
                time.sleep(1)
            self.run.await_ready()
            start = now()
            time.sleep(HOLD_S)
            self._probe_repeats(target, start, "all nodes have restarted")
            asked, conditions = now(), self._conditions()
            told = {each.kind for each in self._heard(target, asked - DEADLINE_S, {"short", "unconfirmed"})}
            self._probe_conditions("all nodes have restarted", conditions, told)

    def lose_a_maker(self) -> None:
        """Its cloud loses its link, then its units, and then they trip. Substitutes must not overshoot."""
        def lose_units() -> None:
            for unit in units:
                cloud.up[unit.name].stall(LAPSE_S)
                cloud.down[unit.name].stall(LAPSE_S)

        cloud = next(each for each in self.run.fleet.gateways if each.cloud)
        units = [unit for unit in self.units if unit in cloud.units.values()]
        ways: dict[str, Callable[[], None]] = {"its link": partial(setattr, cloud, "offline", True),
                                               "its units": lose_units,
                                               "its power": partial(self._trip, LAPSE_S, units)}
        with self.target(0.7) as target:
            for what, begin in ways.items():
                time.sleep(SETTLED_S)
                with self.harm.span("maker_outage", [[]], begin):
                    start = now()
                    time.sleep(LAPSE_S)
                cloud.offline = False
                time.sleep(DEADLINE_S)
                peak_kw = max(powers_kw(self.history, target.pool, start, now()))
                self.history.probe("outage", f"when a maker loses {what}, {peak_kw:.0f} kW is in the band of {target}",
                                   True, peak_kw <= target.kw + band_kw(self.history, target.pool, target.kw))

    def trip_after_lonely_warnings(self) -> None:
        """A follower that is cut off warns again and again, and is restarted before the log hears of it."""
        with self.target(0.6) as target:
            follower = self.harm.coordinator_first()[1:2]
            with self.harm.cut_off(follower):
                time.sleep(LONELY_S)
                with self.harm.killed("kill", follower):
                    pass
            self.run.await_ready()
            time.sleep(2 * LAPSE_S)
            with self.harm.span("trip", [[]], partial(self._trip, LAPSE_S)):
                start = now()
                time.sleep(LAPSE_S - 1)
                self._probe_dark()
                time.sleep(1)
            self._probe_repeats(target, start, "every unit trips after a lonely follower has warned")

    def leave_replicas_waiting(self) -> None:
        """All nodes go down, and all but one come back and wait for it."""
        last, *others = self.harm.cluster.founders
        with self.target(0.6):
            with self.harm.span("kill", [[last]], partial(die_together, self.harm, last, others)):
                with self.harm.killed("kill", others):
                    pass
                time.sleep(HOLD_S + 2 * LAPSE_S)
            self.harm.cluster.start(last)

    @contextmanager
    def _lapse(self, target: Target, why: str) -> Iterator[None]:
        say(why)
        yield
        start = now()
        time.sleep(LAPSE_S)
        self._probe_repeats(target, start, why)
        self._probe_conditions(why, self._conditions(), {"short"})
        lack_kw = target.kw - powers_kw(self.history, target.pool, now() - 1, now())[-1]
        last = self._heard(target, start, {"short"})[-1:]
        self.probe(f"when {why}, {last} gives the lack of {lack_kw:.0f} kW", True,
                   any(abs(each.kw - lack_kw) <= SIZE_SHARE * lack_kw for each in last))
        self._weaken(1, admitted=True)
        if await_true(partial(self._on_target, target), RECOVERY_S):
            self.probe(f"when {why} and has recovered, restored is told", True,
                       await_true(lambda: self._heard(target, start + LAPSE_S, {"restored"}), RESTORED_S))
        time.sleep(DEADLINE_S)

    def _on_target(self, target: Target) -> bool:
        band = band_kw(self.history, target.pool, target.kw)
        return all(abs(kw - target.kw) < band for kw in powers_kw(self.history, target.pool, now() - 1, now()))

    def _heard(self, target: Target, since: float, kinds: set[str]) -> list[Notice]:
        return [each for each in without_repeats(self.history.verdicts)
                if (each.pool, each.seq) == target[:2] and each.received > since and each.kind in kinds]

    def _probe_repeats(self, target: Target, start: float, why: str) -> None:
        times = [start, *(each.received for each in self._heard(target, start, {"short", "unconfirmed"})), now()]
        longest_s = max(later - earlier for earlier, later in zip(times, times[1:]))
        self.probe(f"when {why}, a warning comes each deadline (the longest wait was {longest_s:.2f} s)", True,
                   longest_s <= DEADLINE_S)

    def _conditions(self) -> dict[str, list[str]]:
        """By where they are shown."""
        nodes, name, shown = self.run.nodes, self.pool.name, {}
        for node, address in nodes.http.items():
            metrics = nodes.admin.get(address, "/metrics").body.decode()
            measured = [re.findall(r'condition="(\w+)"', line)[0] for line in metrics.splitlines()
                        if line.startswith("tidewell_pool_condition") and f'"{name}"' in line
                        and float(line.split()[-1])]
            for where, said in [("/metrics", measured), *((path, nodes.view(name, node, path).get("conditions", []))
                                                          for path in ["/v1/status", "/v1/overview"])]:
                shown[f"{where} of node {node}"] = said
        return shown

    def _probe_conditions(self, why: str, shown: dict[str, list[str]], any_of: set[str]) -> None:
        for where, said in shown.items():
            self.history.probe("status", f"when {why}, {where} says {said}: one of {any_of}", True,
                               bool(any_of & {*said}) and "normal" not in said)

    def _probe_dark(self) -> None:
        nodes, name = self.run.nodes, self.pool.name
        for node, address in nodes.http.items():
            streamed = [each.severity for each in self.history.alarms if (each.node, each.pool) == (node, name)]
            measured = [re.findall(r'severity="(\w+)"', line)[0]
                        for line in nodes.admin.get(address, "/metrics").body.decode().splitlines()
                        if line.startswith("tidewell_pool_alarm") and f'"{name}"' in line and float(line.split()[-1])]
            self.history.probe("dark", f"the stream, metrics and status of node {node} say", ["critical"] * 3,
                               [*streamed[-1:], *measured, nodes.view(name, node).get("alarm", {}).get("severity")])

    def _weaken(self, share: float, admitted: bool) -> None:
        for unit in self.units:
            unit.weaken(share, admitted)

    def _trip(self, off_s: float, units: list[Unit] | None = None) -> None:
        for unit in units or self.units:
            unit.reboot(now(), off_s)
