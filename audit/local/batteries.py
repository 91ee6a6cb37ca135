"""The batteries of the audit's first pool run empty behind stale reports, and go on after their agents have died."""
import math
import random
import time
from collections import deque
from contextlib import nullcontext
from functools import partial

from ..client.fleet import MAKERS
from ..client.unit import Unit
from ..client.web import await_true
from ..history import SAMPLE_S, Drain, Orphaning, Unfenced, now
from ..run import PATIENCE_S, say
from .harm import Harm, NodeFault
from .runbook import SOON_S

# Each battery holds this long at full power, so that a percent of charge lasts some seconds.
CAPACITY_S = 360
LOW_PCT, HIGH_PCT = 4, 80
CHARGE_LAG_S = 10
DRAIN_S = 60
REVERT_S = 20
# Until the pool has had to cover for good, with no word from the agents.
DEAD_S = REVERT_S + 32
SETTLED_S = 20
UNFENCED_KW = 20


def play(seed: int, harm: Harm) -> None:
    harm.run.fleet.calm()
    time.sleep(SOON_S)
    batteries = Batteries(harm, seed)
    batteries.outlive_agents(lambda _: nullcontext())
    batteries.outlive_agents(batteries.chance.choice(harm.ways_to_lose()))
    batteries.never_revert()
    batteries.shrink()
    batteries.drain_half(CHARGE_LAG_S)
    batteries.drain_half(math.inf)
    batteries.drain_all()


class Store:
    """A battery's true charge, and the stale percentage that its agent reports. Empty, it gives nothing."""

    def __init__(self, unit: Unit, pct: float, lag_s: float) -> None:
        self.unit, self.lag_s, self.full_ws = unit, lag_s, unit.nameplate_w * CAPACITY_S
        self.empty_at_ws = unit.sampled_ws + self.full_ws * pct / 100
        self.readings: deque[tuple[float, int]] = deque()
        unit.charge_pct = int(pct)

    def follow(self) -> int:
        """Gives what it is asked for in vain."""
        unit, left_ws = self.unit, self.empty_at_ws - self.unit.sampled_ws
        self.readings.append((now(), max(0, min(100, int(100 * left_ws / self.full_ws)))))
        while self.readings[0][0] < now() - self.lag_s:
            unit.charge_pct = self.readings.popleft()[1]
        is_dry = left_ws <= 0 <= unit.setpoint_w
        if is_dry == bool(unit.battery.able_w):
            unit.weaken(not is_dry, admitted=False)
        return unit.setpoint_w if is_dry else 0


class Batteries:
    def __init__(self, harm: Harm, seed: int) -> None:
        self.harm, self.run, self.history = harm, harm.run, harm.run.history
        self.chance = random.Random(f"batteries {seed}")
        self.pool = self.history.pools[0]

    def outlive_agents(self, lose: NodeFault) -> None:
        """One maker's agents die under a steady target. The coordinator may be lost just after."""
        units, kw = self._of_one_maker(), 0.6 * self.pool.sold_kw
        self._enrol(units, "revert_ms", REVERT_S * 1000 + 3000)
        victim = self.harm.coordinator_first()[:1]
        with self.run.operators.shaped(self.pool.name, lambda _: kw):
            time.sleep(SETTLED_S)
            say(f"{len(units)} agents die, and their inverters go on")
            died = now()
            kept_w = sum(unit.crash(died, REVERT_S, DEAD_S) for unit in units)
            time.sleep(self.chance.uniform(1, 4))
            with lose(victim):
                time.sleep(4)
            time.sleep(died + REVERT_S - 2 - now())
            self._probe_listed("setpoint_kept", [unit for unit in units if abs(unit.battery.followed_w) > 1000])
            time.sleep(died + DEAD_S + SOON_S - now())
        self.history.orphanings.append(Orphaning(self.pool.name, kw, kept_w / 1000, died, died + REVERT_S))

    def never_revert(self) -> None:
        units = self._of_one_maker()
        self._enrol(units, "revert_ms", "never")
        with self.run.operators.shaped(self.pool.name, lambda due: 0.9 * self.pool.sold_kw * math.sin(due / 3)):
            for allowed_kw in 0, UNFENCED_KW:
                self.run.nodes.post("/v1/pools", f"pool,unfenced_kw\n{self.pool.name},{allowed_kw}\n")
                time.sleep(0 if allowed_kw else SOON_S)
                start = now()
                time.sleep(SOON_S * (2 if allowed_kw else 1))
                self.history.unfenced.append(Unfenced([unit.name for unit in units], allowed_kw, start, now()))
                if not allowed_kw:
                    self._probe_listed("never_reverts", units)
        self._enrol(units, "revert_ms", 0)

    def shrink(self) -> None:
        self.run.nodes.post("/v1/units", "unit,capacity_kwh\n" + "".join(
            f"{unit.name},{unit.nameplate_w * CAPACITY_S / 3.6e6}\n" for unit in self._units()))

    def drain_half(self, lag_s: float) -> None:
        """A share by the nameplates would empty every second battery within half of the time."""
        def target_kw(due: float) -> float:
            return self.pool.sold_kw * (0.7 + 0.2 * math.sin(due / 10))

        say(f"half of the batteries are nearly empty, and charge is reported {lag_s} s late")
        stores = [Store(unit, LOW_PCT if place % 2 else HIGH_PCT, lag_s) for place, unit in enumerate(self._units())]
        with self.run.operators.shaped(self.pool.name, target_kw):
            for tick in range(round(DRAIN_S / SAMPLE_S)):
                asked_kw = sum(each.follow() for each in stores) / 1000
                if tick % 10 == 0:
                    self.history.drains.append(Drain(self.pool.name, now(), target_kw(now()), asked_kw))
                time.sleep(SAMPLE_S)
        self._recharge()

    def drain_all(self) -> None:
        """The pool runs dry. Its notices are judged like all others, and its alarm is acknowledged."""
        say("all batteries are nearly empty")
        stores = [Store(unit, LOW_PCT, CHARGE_LAG_S) for unit in self._units()]
        with self.run.operators.shaped(self.pool.name, lambda _: 0.9 * self.pool.sold_kw):
            end = now() + DRAIN_S
            while now() < end:
                for each in stores:
                    each.follow()
                time.sleep(SAMPLE_S)
            self._probe_advice()
            self._acknowledge()
        self._recharge()

    def _probe_advice(self) -> None:
        overview = self.run.nodes.get("/v1/overview").json()
        listed = [kind for kind in ("findings", "advice") for each in overview[kind]
                  if self.pool.name in each.get("pools", []) and "the charge would not hold" in each["problem"]]
        self.history.probe("advice", f"where {overview['advice']} has the lack of charge", ["advice"], listed)

    def _acknowledge(self) -> None:
        probe, note = partial(self.history.probe, "acked"), "seen by the audit"
        _, listed = self.run.tidewell.said("alarms", "list", *self.run.records.through())
        incidents = [text.split()[0] for text in listed.replace("\n ", " ").splitlines()
                     if self.pool.name in text and "CRITICAL" in text and "standing" in text]
        probe(f"standing critical incidents of the dry pool in {listed!r}", 1, len(incidents))
        for incident in incidents[:1]:
            probe("alarms ack exits with", 0, self.run.records.command("alarms", "ack", incident, "--note", note))
            with self.harm.killed("kill", list(self.harm.cluster.processes)):
                pass
            self.run.await_ready()
            rows = self.run.nodes.get(f"/v1/pools/{self.pool.name}/alarms.csv").table()
            probe("the acknowledgements in the record", [(incident, note)],
                  [(row["incident"], row["note"]) for row in rows if row["event"] == "acknowledged"])

    def _probe_listed(self, trouble: str, units: list[Unit]) -> None:
        def unlisted() -> list[str]:
            _, table = self.run.tidewell.said("troubles", self.pool.name, *self.run.records.through())
            listed = {line.split(",")[0] for line in table.splitlines() if trouble in line}
            return [unit.name for unit in units if unit.name not in listed]

        self.history.probe("kept-listed", f"of {len(units)} units, those not listed as {trouble}", [], unlisted())

    def _recharge(self) -> None:
        for unit in self._units():
            unit.charge_pct = 50
            unit.weaken(1, admitted=True)

    def _units(self) -> list[Unit]:
        return [unit for unit in self.run.desk.serving() if unit.pool == self.pool.name]

    def _of_one_maker(self) -> list[Unit]:
        return [unit for unit in self._units() if unit.maker == MAKERS[0] and unit in self.run.desk.early]

    def _enrol(self, units: list[Unit], column: str, value: object) -> None:
        await_true(self.run.nodes.all_ready, PATIENCE_S)
        self.run.nodes.post("/v1/units", f"unit,{column}\n" + "".join(f"{unit.name},{value}\n" for unit in units))
