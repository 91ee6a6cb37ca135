"""A battery's true power, in closed form, so that it can be asked for at any recent instant."""
import cmath
import math
import random
from collections import deque
from typing import NamedTuple

from .hardware import Hardware

# No meter looks back further.
MEMORY_S = 30


class Move(NamedTuple):
    """From its start, power is the aim plus the real part of a swing that dies away."""
    start: float
    aim_w: float
    swing_w: complex
    energy_ws: float


class Battery:
    def __init__(self, hardware: Hardware, able_w: int, at: float, chance: random.Random) -> None:
        self.hardware, self.able_w = hardware, able_w
        self.cycle_phase = chance.random()
        self.pole = complex(-1 / hardware.settling_s)
        if hardware.overshoot:
            turn = math.pi / -math.log(hardware.overshoot)
            self.pole *= 2 / complex(1, turn)
        self.moves = deque([Move(at - MEMORY_S, 0, 0, 0)])
        self.coming: deque[tuple[float, int]] = deque()
        self.followed_w = 0

    def steer(self, at: float, setpoint_w: int) -> None:
        """The inverter picks it up at its next cycle, and moves after its dead time."""
        if cycle_s := self.hardware.cycle_s:
            at = (math.ceil(at / cycle_s - self.cycle_phase) + self.cycle_phase) * cycle_s
        self.coming.append((at + self.hardware.dead_s, setpoint_w))

    def limit(self, at: float, able_w: int) -> None:
        self._move_at(at)
        self.able_w = able_w
        self._head(at, self.followed_w)

    def trip(self, at: float) -> None:
        self.moves.append(Move(at, 0, 0, self.energy_ws(at)))
        self.coming.clear()
        self.followed_w = 0

    def power_w(self, at: float) -> float:
        move = self._move_at(at)
        return move.aim_w + self._swing_w(move, at).real

    def energy_ws(self, at: float) -> float:
        return self._energy_ws(self._move_at(at), at)

    def _move_at(self, at: float) -> Move:
        while self.coming and self.coming[0][0] <= at:
            self._head(*self.coming.popleft())
        return next((move for move in reversed(self.moves) if move.start <= at), self.moves[0])

    def _head(self, at: float, setpoint_w: int) -> None:
        """Power goes on from where it is, and where it rings, at the speed that it has."""
        last, step_w = self.moves[-1], self.hardware.step_w
        at, swing_w = max(at, last.start), self._swing_w(last, at)
        aim_w = max(-self.able_w, min(self.able_w, round(setpoint_w / step_w) * step_w))
        aim_w *= abs(aim_w) >= self.hardware.min_w
        off_w = last.aim_w + swing_w.real - aim_w
        turn_w = (off_w * self.pole.real - (swing_w * self.pole).real) / self.pole.imag if self.pole.imag else 0
        self.moves.append(Move(at, aim_w, complex(off_w, turn_w), self._energy_ws(last, at)))
        self.followed_w = setpoint_w
        while self.moves[1].start < at - MEMORY_S:
            self.moves.popleft()

    def _swing_w(self, move: Move, at: float) -> complex:
        return move.swing_w * cmath.exp(self.pole * max(0, at - move.start))

    def _energy_ws(self, move: Move, at: float) -> float:
        settled_ws = ((self._swing_w(move, at) - move.swing_w) / self.pole).real
        return move.energy_ws + move.aim_w * (at - move.start) + settled_ws
