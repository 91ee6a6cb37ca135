"""What an agent sees of its battery's power, and since when: the rule `meter-age`."""
import math
import random
from typing import NamedTuple

from .battery import Battery

LOOK_S = 0.1
CHANGES_TO_KNOW_THE_SPAN = 4


class Shown(NamedTuple):
    """A meter that is always current has no date. A register has no span until the agent can tell it."""
    watts: int
    first_seen: float | None = None
    span_s: float | None = None


class Meter:
    """A register shows the mean of each refresh period, late and in steps. Its noise is drawn once for each."""

    def __init__(self, battery: Battery, nameplate_w: int, on_at: float, chance: random.Random) -> None:
        self.battery, self.hardware, self.on_at, self.chance = battery, battery.hardware, on_at, chance
        self.noise_w = nameplate_w * self.hardware.noise_share
        self.lag_s = self.hardware.meter_lag_ms / 1000
        # The first refresh is the one that the agent finds when it starts.
        self.next_refresh = on_at - self.lag_s - chance.random() * self.hardware.refresh_s
        self.changes = 0
        self.shown: Shown | None = None

    def read(self, at: float) -> Shown:
        span_s = self.hardware.refresh_s
        if not span_s:
            return Shown(self._show(self.battery.power_w(at)))
        while (seen := self._next_look(self.next_refresh + self.lag_s)) <= at or self.shown is None:
            energy_ws = self.battery.energy_ws(self.next_refresh) - self.battery.energy_ws(self.next_refresh - span_s)
            watts = self._show(energy_ws / span_s)
            if self.shown is None or watts != self.shown.watts:
                self.changes += 1
                self.shown = Shown(watts, seen, span_s if self.changes > CHANGES_TO_KNOW_THE_SPAN else None)
            self.next_refresh += span_s
        return self.shown

    def _next_look(self, at: float) -> float:
        return self.on_at + max(0, math.ceil((at - self.on_at) / LOOK_S)) * LOOK_S

    def _show(self, true_w: float) -> int:
        step_w = self.hardware.meter_step_w
        return round(self.chance.gauss(true_w, self.noise_w) / step_w) * step_w
