"""One battery and its agent, by the rules of docs/reference/unit-protocol.md."""
import math
import random
from collections import deque
from itertools import islice
from typing import NamedTuple

from ..history import BLIP_W, Command, Delivery, History, Receipt, now
from .protobuf import Message, fixed64, nested, sint, uint

MAX_HOLD_MS = 10_000
MAX_RECORDS_IN_REPORT = 64
MAX_DRIFT = 0.001
SETTLING_S = 0.2


class Order(NamedTuple):
    token: int
    stamp: tuple[int, int]
    fields: Message
    arrived: float
    sender: str
    shard: int
    shard_token: int


class Unit:
    def __init__(self, name: str, pool: str, maker: str, link: str, history: History, chance: random.Random) -> None:
        self.name, self.pool, self.maker, self.link = name, pool, maker, link
        self.history = history
        self.chance = chance
        self.nameplate_w = chance.choice([5, 8, 10, 15]) * 1000
        # What the battery can do, and what its reports say that it can.
        self.able_w = self.limit_w = self.nameplate_w
        self.charge_pct = 50
        self.counter_blips = False
        self.slot: int | None = None
        self.slot_version = 0
        self.token = 0
        self.records: deque[tuple[tuple[int, int], bytes]] = deque()
        self.receipted = (0, 0)
        self.reboot(now(), 0)

    def reboot(self, at: float, off_s: float) -> None:
        """Cuts the power. The open record is lost."""
        self.on_at = at + off_s
        self.boot_id = self.chance.getrandbits(64) | 1
        self.origin_ms = self.chance.choice([0, 1 << 31, 1 << 32, 1 << 40]) + self.chance.randrange(10_000)
        self.ms_per_s = 1000 * (1 + self.chance.choice([-MAX_DRIFT, 0, MAX_DRIFT]))
        self.stamp = (0, 0)
        self.first_since_boot = True
        self.applied_at = self.steered_at = at
        self.hold_ends: float | None = None
        self.setpoint_w = 0
        self.from_w = self.metered_ws = 0.0

    def weaken(self, share: float, admitted: bool) -> None:
        at = now()
        self.power_w(at)
        self._advance(at)
        self.able_w = round(self.nameplate_w * share)
        self.limit_w = self.able_w if admitted else self.nameplate_w

    def power_w(self, at: float) -> float:
        if self.hold_ends is not None and self.hold_ends <= at:
            self._steer(self.hold_ends, 0)
        return self._response_w(at)

    def report(self, slot: int, at: float) -> bytes:
        delivered_w = round(self.power_w(at))
        age_ms = int((at - self.applied_at) * self.ms_per_s) if self.stamp[0] else 0
        left_ms = math.ceil((self.hold_ends - at) * self.ms_per_s) if self.hold_ends else 0
        return b"".join([
            uint(1, slot), fixed64(2, self.boot_id), uint(3, self._clock_ms(at)),
            uint(4, self.stamp[0]), uint(5, self.stamp[1]), uint(6, age_ms), sint(7, self.setpoint_w), uint(8, left_ms),
            sint(9, delivered_w), sint(10, 0), uint(11, self.charge_pct),
            uint(12, self.limit_w), uint(13, self.limit_w),
            *(record for _, record in islice(self.records, MAX_RECORDS_IN_REPORT))])

    def handle(self, order: Order) -> None:
        at, fields = now(), order.fields
        outcome = self._judge(order, at) if at >= self.on_at else "lost"
        if outcome != "lost":
            self.token = max(self.token, order.token)
            self.receipt((fields.uint(6), fields.uint(7)))
        if outcome == "applied":
            self.power_w(at)
            self._steer(at, fields.sint(4))
            self.stamp, self.applied_at = order.stamp, at
            self.hold_ends = at + min(fields.uint(5), MAX_HOLD_MS) / self.ms_per_s
        own_boot = fields.uint(2) == self.boot_id
        expires = self.on_at + (fields.uint(3) - self.origin_ms) / self.ms_per_s if own_boot else 0
        self.history.commands.append(Command(self.pool, self.name, *order.stamp, order.token, fields.sint(4),
                                             fields.uint(5), order.arrived, at, expires, outcome, order.sender,
                                             order.shard, order.shard_token))

    def receipt(self, stamp: tuple[int, int]) -> None:
        if stamp > self.receipted:
            self.receipted = stamp
            self.history.receipts.append(Receipt(self.pool, self.name, *stamp, now()))
        while self.records and self.records[0][0] <= stamp:
            self.records.popleft()

    def drained(self) -> bool:
        return self.hold_ends is None and not self.records

    def _judge(self, order: Order, at: float) -> str:
        if order.token < self.token:
            return "stale_token"
        if order.fields.uint(2) != self.boot_id:
            return "wrong_boot"
        if self._clock_ms(at) >= order.fields.uint(3):
            return "late"
        return "applied" if order.stamp > self.stamp else "superseded"

    def _clock_ms(self, at: float) -> int:
        return self.origin_ms + int((at - self.on_at) * self.ms_per_s)

    def _aim_w(self) -> int:
        return max(-self.able_w, min(self.able_w, self.setpoint_w))

    def _response_w(self, at: float) -> float:
        return self._aim_w() + (self.from_w - self._aim_w()) * math.exp(-max(0, at - self.steered_at) / SETTLING_S)

    def _advance(self, at: float) -> None:
        reached_w = self._response_w(at)
        self.metered_ws += self._aim_w() * (at - self.steered_at) + (self.from_w - reached_w) * SETTLING_S
        self.from_w, self.steered_at = reached_w, at

    def _steer(self, at: float, setpoint_w: int) -> None:
        self._advance(at)
        if self.hold_ends is not None:
            in_force_s = max(at - self.applied_at, 0.001)
            self._close(round(self.metered_ws / in_force_s), in_force_s)
        self.metered_ws, self.setpoint_w, self.hold_ends = 0, setpoint_w, None

    def _close(self, mean_w: int, in_force_s: float) -> None:
        if self.counter_blips:
            mean_w, self.counter_blips = BLIP_W, False
        in_force_ms = round(in_force_s * self.ms_per_s)
        self.records.append((self.stamp, nested(14, uint(1, self.stamp[0]) + uint(2, self.stamp[1]) + sint(3, mean_w)
                                                + uint(4, in_force_ms) + uint(5, self.first_since_boot))))
        self.first_since_boot = False
        self.history.deliveries.append(Delivery(self.pool, self.name, *self.stamp, mean_w, in_force_ms, now()))
