"""An agent's energy counters, by "Counters" of docs/reference/unit-protocol.md."""
from .battery import Battery
from .protobuf import uint

FALL_S = 10
LONGEST_COUNT_S = 0.5


class Counters:
    """Of one boot."""

    def __init__(self, battery: Battery, at: float, carried_fall_j: tuple[float, float]) -> None:
        self.battery, self.read_at = battery, at
        self.read_j = battery.energy_ws(at)
        self.start_clock_ms = 0
        self.up_j = self.down_j = 0.0
        self.fall_up_j, self.fall_down_j = carried_fall_j
        self.is_open = False
        self.fall_ends = at

    def read(self, until: float) -> None:
        """Where the audit was held up, it makes up for the readings that an agent must take."""
        while until > self.read_at:
            at = min(until, self.read_at + LONGEST_COUNT_S)
            read_j = self.battery.energy_ws(at)
            gained_j, self.read_j, self.read_at = read_j - self.read_j, read_j, at
            if self.is_open:
                self.up_j += max(0, gained_j)
                self.down_j += max(0, -gained_j)
            elif at <= self.fall_ends:
                self.fall_up_j += max(0, gained_j)
                self.fall_down_j += max(0, -gained_j)

    def open(self, at: float, clock_ms: int) -> None:
        self.read(at)
        self.start_clock_ms, self.is_open = clock_ms, True

    def close(self, at: float) -> None:
        self.up_j = self.down_j = self.fall_up_j = self.fall_down_j = 0.0
        self.is_open, self.fall_ends = False, at + FALL_S

    def encoded(self) -> bytes:
        return (uint(1, self.start_clock_ms) + uint(2, round(self.up_j)) + uint(3, round(self.down_j))
                + uint(4, round(self.fall_up_j)) + uint(5, round(self.fall_down_j)))
