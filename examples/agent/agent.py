#!/usr/bin/env python3
"""A whole Tidewell unit on a stock MQTT client. Replace Battery with your inverter.

The rules are in docs/reference/unit-protocol.md, and README.md says how to run this.
"""
from __future__ import annotations

import argparse
import contextlib
import functools
import itertools
import math
import os
import re
import secrets
import signal
import sqlite3
import ssl
import struct
import sys
import threading
import time
import zlib
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

import paho.mqtt.client as mqtt
import unit_pb2 as pb

LEAST_PERIOD_MS, MAX_PERIOD_MS = 500, 10_000
HELLO_PERIOD_S, TICK_S, LOST_AFTER_S, BROKER_HELLO_PERIOD_S = 1.0, 0.02, 5.0, 60.0
RETRY_SAVE_MS, LINGER_S, COUNT_PERIOD_MS, NOTE_AFTER_MS, FALL_MS = 500, 3.0, 250, 400, 10_000
MAX_HOLD_MS, MAX_RECORDS_PER_REPORT, MAX_RECORDS_KEPT = 10_000, 64, 65_536
NOTE_WAIT_S = 0.02
IDLE_COUNT_PERIOD_MS = 5_000
NEVER = 2**32 - 1
LOOK_PERIOD_MS, OUT_OF_TURN_PERIOD_MS, LEAST_LOSS_W = 100, 1_000, 200


def clock_ms() -> int:
    """Unlike time.monotonic(), this counts through a suspend."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1_000_000


@functools.lru_cache(maxsize=16)
def warn(problem: str) -> None:
    """Says each problem once, however often a retry meets it."""
    print(problem, file=sys.stderr)


@contextlib.contextmanager
def going_on(what: str) -> Iterator[None]:
    """No failure of the inverter or the flash may stop the agent, which alone can end a hold."""
    try:
        yield
    except Exception as failure:
        warn(f"could not {what}: {failure!r}")


class Battery:
    """A stand-in that is always half full, and delivers its setpoint at once. Any call may raise, and none may hang."""

    # How long the inverter keeps a setpoint if this process dies, and the longest that a write takes to reach it.
    # Set both from the maker's data sheet and a test. No timer is assumed.
    revert_ms, command_delay_ms = NEVER, 0

    def __init__(self, limit_w: int) -> None:
        self.limit_w, self.watts, self.joules, self.since_ms = limit_w, 0, 0.0, clock_ms()

    def steer(self, setpoint_w: int) -> None:
        self.joules, self.since_ms = self.delivered_joules(), clock_ms()
        self.watts = max(-self.limit_w, min(setpoint_w, self.limit_w))
        self.revert_ms = 0  # only because the stand-in dies with this process

    def delivered_joules(self) -> float:
        return self.joules + self.watts * (clock_ms() - self.since_ms) / 1000

    def readings(self) -> pb.Report:
        """Leave out whatever is not known. Add meter_age_ms and meter_span_ms unless the meter is always current."""
        return pb.Report(delivered_w=self.watts, baseline_w=0, charge_pct=50,
                         discharge_limit_w=self.limit_w, charge_limit_w=self.limit_w)


class Trippable(Battery):
    """The stand-in on a test bench, which keeps it tripped while a file exists."""

    def __init__(self, limit_w: int, file: Path) -> None:
        super().__init__(limit_w)
        self.rated_w, self.file = limit_w, file

    def readings(self) -> pb.Report:
        self.limit_w = 0 if self.file.exists() else self.rated_w
        self.steer(self.watts)
        return super().readings()


class Absent(Battery):
    """The battery, as a pool that it has left sees it."""

    def readings(self) -> pb.Report:
        return pb.Report(withdrawn=True)


class CounterFit:
    """Learns the delay and the gain by which the power readings best explain an energy counter's steps."""

    TICK_MS, LAGS = 250, 53
    WAITED_TICKS = 12  # a step is judged this much later, since the readings may be the later of the two

    def __init__(self) -> None:
        self.tick, self.total_j, self.best = 0, 0.0, self.WAITED_TICKS
        self.totals = [0.0] * self.LAGS  # of the readings at the last ticks, newest first
        self.waiting = [0.0] * self.WAITED_TICKS  # the counter's steps, likewise
        self.at_last_step, self.misses = self.totals[:], self.totals[:]  # by lag
        # A line through both totals, less their fading means. One step is too coarse to show a gain.
        self.read_sums, self.squares, self.products = self.totals[:], self.totals[:], self.totals[:]
        self.step_sum = self.weight = self.digit_j = 0.0
        self.edge_j = math.nan  # the edge that the counter last crossed, above what it shows

    def read(self, joules: float, now_ms: int) -> None:
        ticks, self.tick = now_ms // self.TICK_MS - self.tick, now_ms // self.TICK_MS
        self.total_j += joules
        for back in reversed(range(min(ticks, self.LAGS))):
            self.totals = [self.total_j - joules * back / ticks, *self.totals[:-1]]
            self.waiting.insert(0, 0.0)
            if moved_j := self.waiting.pop():
                self.judge(moved_j)

    def lead_after(self, moved_j: float, digit_j: float) -> float:
        """Takes a step of the counter, and gives what the readings have shown and a counter so late has yet to."""
        self.waiting[0], self.digit_j = self.waiting[0] + moved_j, digit_j
        return self.gain() * (self.total_j - self.at_last_step[self.best]) - sum(self.waiting)

    def gain(self) -> float:
        """What a joule by the readings is by the counter. An error under 2% may be the fit's own."""
        error = (self.products[self.best] + 50_000 ** 2) / (self.squares[self.best] + 50_000 ** 2) - 1
        return 1 if abs(error) < 0.02 else 1 + max(-0.1, min(error, 0.1))

    def judge(self, moved_j: float) -> None:
        edge_j = self.digit_j if moved_j < 0 else 0
        crossed_j, self.edge_j = moved_j + edge_j - self.edge_j, edge_j
        reads_j = [total - before for total, before in zip(self.totals, self.at_last_step)]
        self.at_last_step = self.totals
        if math.isnan(crossed_j):  # the first step may have come after any part of a digit
            return
        self.misses = [0.99 * miss + (crossed_j - read_j) ** 2 for miss, read_j in zip(self.misses, reads_j)]
        self.best = min(self.best, *range(self.LAGS), key=self.misses.__getitem__)
        sound = abs(crossed_j - reads_j[self.best]) <= 2 * Tally.STEP_J + 0.1 * abs(crossed_j)
        self.weight = 0.99 * self.weight + 1 if sound else 1  # a faulty step begins a new line
        kept, step_sum = 1 - 1 / self.weight, self.step_sum + crossed_j
        sums = [before + read_j for before, read_j in zip(self.read_sums, reads_j)]
        self.squares = [0.99 * before + kept * each * each for before, each in zip(self.squares, sums)]
        self.products = [0.99 * before + kept * each * step_sum for before, each in zip(self.products, sums)]
        self.read_sums, self.step_sum = [kept * each for each in sums], kept * step_sum


class Tally:
    """A running total of delivery. It follows the energy counter, and the power readings wherever that counter resets,
    jumps, stands still or cannot be read. A reading counts only from zero to a recent setpoint: it may be wrong too.
    Whatever the counter does not bear out is in doubt.
    """

    STEP_J = 3_600  # the last digit of a usual counter
    LATEST_COUNTER_S, FADING_MS, SUSPECT_MS = 10, 5_000, 600_000
    SHAPE_DOUBT = 0.03  # calibrated: where a coarse or late counter bears out the sum, and the readings give its shape

    def __init__(self) -> None:
        self.setpoint_w = self.steered_span_w = self.rated_span_w = self.watts = 0
        self.summed_ms = self.moved_ms = self.counted_ms = self.suspect_until_ms = 0
        self.count, self.joules = math.nan, 0.0  # the counter as it last moved, and the total at that time
        self.read_j, self.bridging = 0.0, False  # what the readings have shown since, and whether that counts
        self.readings_used = False
        self.was_running = False  # it is fine, and moved at each count under a setpoint: a pause may be its battery's
        self.ahead_j = 0.0  # what the total has, and a counter that is only late may still show
        self.digit_j: float = 10 * self.STEP_J  # the largest amount of which all its steps were multiples
        self.least_step_j: float = self.digit_j  # one that is refreshed seldom is as coarse as this in time
        self.asked_j = 0.0  # the most that the setpoints explain since it last moved
        self.missed_j = 0.0  # what of the readings the one in force does: late ones go on after a sound counter
        self.unborne_j = self.doubted_j = 0.0  # the readings since then without a sign, and the part that is in doubt
        self.reversed_w = 0  # the smaller side of each reversal of the setpoint since then
        self.doubt_j = 0.0  # since the total was last asked for
        self.fit = CounterFit()
        self.fading: list[tuple[int, int]] = []  # setpoints that were replaced, and until when each may show

    def sum(self, now_ms: int) -> None:
        self.fading = [each for each in self.fading if now_ms < each[1]]
        asked_w = [0, self.setpoint_w, *(watts for watts, _ in self.fading)]
        new_j = max(min(asked_w), min(self.watts, max(asked_w))) * (now_ms - self.summed_ms) / 1000
        self.missed_j += sorted((0, self.watts, self.setpoint_w))[1] * (now_ms - self.summed_ms) / 1000
        self.asked_j += max(abs(each) for each in asked_w) * (now_ms - self.summed_ms) / 1000
        self.read_j, self.summed_ms = self.read_j + new_j * self.fit.gain(), now_ms
        self.unborne_j += abs(new_j)
        self.fit.read(new_j, now_ms)

    def metered(self, readings: pb.Report, now_ms: int) -> None:
        self.sum(now_ms)
        self.watts, self.rated_span_w = readings.delivered_w, readings.discharge_limit_w + readings.charge_limit_w

    def counted(self, count: float, now_ms: int) -> None:
        self.sum(now_ms)
        if not math.isfinite(count):
            self.bridging = True
            return
        if count != self.count:
            self.take(count - self.count, now_ms)
            self.was_running = (
                self.setpoint_w != 0 and self.digit_j < self.STEP_J / 2 and self.moved_ms == self.counted_ms)
            self.count, self.moved_ms, self.bridging = count, now_ms, False
            self.read_j = self.asked_j = self.missed_j = self.unborne_j = self.doubted_j = self.reversed_w = 0
        elif abs(self.missed_j) > self.STEP_J:
            self.bridging = True
            if not self.was_running:  # it may only be coarse or late, and its next step is then no more to be believed
                self.suspect_until_ms = now_ms + self.SUSPECT_MS
            warn("the energy counter stands still, so the power readings are used")
        self.counted_ms = now_ms

    def take(self, moved_j: float, now_ms: int) -> None:
        if not self.possible(moved_j, now_ms):
            self.joules, self.readings_used = self.joules + self.read_j, True
            self.doubt_readings(1)
            return
        self.learn_digit(abs(moved_j))
        if self.digit_j > 1.25 * self.asked_j + self.STEP_J:
            # A coarse counter can step after any part of a digit, before it was seen to stand still.
            self.suspect_until_ms = now_ms + self.SUSPECT_MS
        new_j = moved_j - sorted((0, moved_j - self.read_j, self.ahead_j))[1]
        suspect = now_ms < self.suspect_until_ms or (self.bridging and self.read_j)
        if suspect and abs(new_j - self.read_j) > self.STEP_J + 0.1 * abs(self.read_j):
            new_j, self.readings_used = self.read_j, True
        off_j = self.ahead_j + self.read_j - moved_j - self.fit.lead_after(moved_j, self.digit_j)
        if suspect and (self.read_j or abs(off_j) <= self.digit_j):
            # Following a counter's rounding or its lateness would move energy between the directions.
            beyond_j = max(0, abs(off_j) - self.least_step_j)
            new_j = self.read_j - math.copysign(min(beyond_j, 0.1 * abs(self.read_j)), off_j)
        self.joules += new_j
        ahead_j = self.ahead_j + new_j - moved_j
        self.ahead_j = max(-self.most_ahead_j(), min(ahead_j, self.most_ahead_j()))
        self.doubt_j += abs(ahead_j - self.ahead_j)  # no lateness of the counter explains that
        if suspect:
            self.doubt_readings(self.SHAPE_DOUBT)
        elif self.counted_ms > self.moved_ms:  # one that is refreshed seldom shows only the net of a reversal
            self.doubt_j += self.reversed_w * min(now_ms - self.moved_ms, MAX_HOLD_MS) / 2_000

    def most_ahead_j(self) -> float:
        return self.steered_span_w / 2 * self.LATEST_COUNTER_S

    def doubt_readings(self, share: float) -> None:
        """So much of what they have shown since the counter last moved."""
        self.doubt_j += max(0, share * self.unborne_j - self.doubted_j)
        self.doubted_j = max(self.doubted_j, share * self.unborne_j)

    def learn_digit(self, step_j: float) -> None:
        self.least_step_j = min(self.least_step_j, step_j)
        if self.digit_j == 10 * self.STEP_J:
            self.digit_j = min(self.digit_j, step_j)
            return
        slack_j = max(1, 0.02 * min(self.digit_j, step_j))  # a counter may have been scaled, or be kept as a float
        while step_j > slack_j:
            self.digit_j, step_j = step_j, abs(math.remainder(self.digit_j, step_j))

    def possible(self, moved_j: float, now_ms: int) -> bool:
        most_j = 1.25 * max(self.rated_span_w, self.steered_span_w) * min(now_ms - self.moved_ms, MAX_HOLD_MS) / 1000
        if abs(moved_j) > most_j + max(self.STEP_J, self.digit_j):
            warn("the energy counter jumped, so the power readings are used")
            return False
        return not math.isnan(moved_j)

    def change_to(self, setpoint_w: int, now_ms: int) -> None:
        self.fading.append((self.setpoint_w, now_ms + self.FADING_MS))
        if self.setpoint_w * setpoint_w < 0:
            self.reversed_w += min(abs(self.setpoint_w), abs(setpoint_w))
        self.setpoint_w, self.steered_span_w = setpoint_w, max(self.steered_span_w, 2 * abs(setpoint_w))
        if now_ms - self.counted_ms > 1_000:  # an older count would move energy from one record to the next
            self.count = math.nan

    def total(self, now_ms: int) -> tuple[float, bool, float]:
        """With whether the readings have stood in for the counter since this was last asked, and the doubt since."""
        suspect = now_ms < self.suspect_until_ms
        if by_readings := self.bridging or suspect:
            may_be_sound = suspect and abs(self.read_j) <= self.digit_j + self.most_ahead_j()
            self.doubt_readings(self.SHAPE_DOUBT if may_be_sound else 1)
        bridged, self.readings_used = by_readings or self.readings_used, False
        doubt_j, self.doubt_j = self.doubt_j, 0.0
        return self.joules + (self.read_j if by_readings else 0), bridged, doubt_j


class IdleCounter:
    """Watches the energy counter while no record counts, since a battery may give power that nobody has asked for."""

    def __init__(self) -> None:
        self.count, self.counted_ms, self.unstated_j, self.moves = math.nan, 0, 0.0, False

    def see(self, count: float, idle: bool, span_w: int, now_ms: int) -> float:
        """Gives the energy that is newly known to be more than noise, with its sign."""
        most_j = 1.25 * span_w * (now_ms - self.counted_ms) / 1000 + 10 * Tally.STEP_J
        moved_j, self.count, self.counted_ms = count - self.count, count, now_ms
        if not (idle and math.isfinite(moved_j)):
            self.moves = False
            return 0
        self.unstated_j += max(-most_j, min(moved_j, most_j))
        self.moves |= abs(self.unstated_j) >= Tally.STEP_J
        return self.take_rest() if abs(self.unstated_j) >= Tally.STEP_J else 0

    def take_rest(self) -> float:
        """What is left of a power that was stated in this rest."""
        joules = self.unstated_j * self.moves
        self.unstated_j -= joules
        return joules


def counters_of(bridged: bool, start_ms: int, up_j: int, down_j: int, fall_up_j: int, fall_down_j: int,
                doubt_j: int) -> pb.Counters:
    """A bridged record that states no doubt is all in doubt."""
    return pb.Counters(bridged=bridged, start_clock_ms=start_ms, up_j=up_j, down_j=down_j,
                       fall_up_j=fall_up_j, fall_down_j=fall_down_j, doubt_j=doubt_j or None)


class RecordMeter:
    """Makes one boot's records out of the running total."""

    def __init__(self, carried: pb.Counters) -> None:
        """The fall after an earlier boot's last record goes into this boot's first."""
        self.stamp: tuple[int, int] | None = None
        self.start_ms, self.fall_ends_ms, self.total_j, self.first_since_boot = 0, -1, 0.0, True
        self.in_force_j, self.fall_j = [0.0, 0.0], [float(carried.fall_up_j), float(carried.fall_down_j)]  # up, down
        self.bridged = carried.bridged
        self.flags, carried_j = carried.flags, carried.doubt_j or carried.bridged * sum(self.fall_j)
        self.uncounted_j = carried_j if self.flags & (pb.Counters.UNCOUNTED_UP | pb.Counters.UNCOUNTED_DOWN) else 0
        self.doubt_j, self.notes_end_ms = carried_j - self.uncounted_j, -1

    def doubt_uncounted(self, joules: float, now_ms: int) -> None:
        """Energy in the direction of its sign that the unit may have given, and no counter of a record has."""
        if joules:
            self.uncounted_j, self.notes_end_ms = self.uncounted_j + abs(joules), now_ms + FALL_MS
            self.flags |= pb.Counters.UNCOUNTED_UP if joules > 0 else pb.Counters.UNCOUNTED_DOWN

    def counting(self, now_ms: int) -> bool:
        return self.stamp is not None or now_ms <= self.fall_ends_ms

    def count(self, total_j: float, bridged: bool, doubt_j: float, now_ms: int) -> None:
        moved_j, self.total_j = total_j - self.total_j, total_j
        if self.counting(now_ms):
            (self.in_force_j if self.stamp else self.fall_j)[moved_j < 0] += abs(moved_j)
            self.bridged |= bridged
            self.doubt_j += doubt_j

    def so_far(self, now_ms: int) -> pb.DeliveryRecord:
        """With none open, it has no stamp and only the fall."""
        (epoch, revision), in_force_ms = (self.stamp, now_ms - self.start_ms) if self.stamp else ((0, 0), 0)
        up_j, down_j = self.in_force_j if in_force_ms else (0.0, 0.0)
        mean_w = round((up_j - down_j) * 1000 / max(in_force_ms, 1))
        doubt_j = max(math.ceil(self.doubt_j + self.uncounted_j), self.bridged)
        # Beside uncounted energy, a record bears no more doubt than its own energy unless it says so.
        hidden = self.uncounted_j > 0 and self.doubt_j > up_j + down_j + sum(self.fall_j)
        flags = self.flags | hidden * pb.Counters.DOUBTS_EARLIER
        whole_j = [min(round(joules), 2**32 - 1) for joules in (up_j, down_j, *self.fall_j, doubt_j)]
        record = pb.DeliveryRecord(
            epoch=epoch, revision=revision, in_force_ms=in_force_ms,
            delivered_w=max(-2**31, min(mean_w, 2**31 - 1)), first_since_boot=self.first_since_boot,
            counters=counters_of(self.bridged, self.start_ms, *whole_j))
        record.counters.flags = flags
        return record

    def close(self, now_ms: int) -> pb.DeliveryRecord | None:
        if record := self.so_far(now_ms) if self.stamp else None:
            self.stamp, self.fall_ends_ms, self.first_since_boot, self.bridged = None, now_ms + FALL_MS, False, False
            self.in_force_j, self.fall_j, self.doubt_j = [0.0, 0.0], [0.0, 0.0], 0.0
            self.flags, self.uncounted_j = 0, 0.0
        return record


class Journal:
    """One pool's token, closed records and last note. It appends 63 bytes for each, and a receipt costs no write.

    After a reboot some acknowledged records are sent again, which is harmless.
    """

    HEADER = re.compile(rb"tidewell example journal (?:2|([345]) ([\w.-]*))\n")
    ENTRY_BEFORE_4 = struct.Struct("<QQIiI?")  # the token, and a record unless its epoch is 0
    ENTRY_4 = struct.Struct(ENTRY_BEFORE_4.format + "B?Q4I")  # and its marks and counters
    ENTRY = struct.Struct(ENTRY_4.format + "I")  # and its doubt
    COUNTED, CUT_SHORT, NOTE, FLAGS_SHIFT = 1, 2, 4, 4  # the marks' upper half is the record's flags
    SPARE_ENTRIES = 4_096

    def __init__(self, path: Path, pool: str = "") -> None:
        """A file that names no pool becomes this one's."""
        self.path, self.pool, self.token, self.entries, self.sound = path, pool, 0, 0, False
        self.records: dict[tuple[int, int], pb.DeliveryRecord] = {}
        self.noted: pb.DeliveryRecord | None = None  # what was counted since the last record
        self.noting: threading.Thread | None = None
        self.meanwhile: Callable[[], pb.DeliveryRecord | None] = lambda: None  # ends a hold that has run out
        stored = path.read_bytes() if path.exists() else b""
        if stored.startswith(b"SQLite"):
            self.read_version_1()
        elif stored:
            self.read(stored)
        # Records must be handed in from a full disk too. A first journal that cannot be made is a mistake.
        with going_on("write the journal") if stored else contextlib.nullcontext():
            self.rewrite()

    @classmethod
    def of_pool(cls, path: Path, pool: str) -> Journal:
        """Tokens and stamps mean something in one pool only, so another's journal is set aside as PATH@POOL.old."""
        before = cls(path).pool if path.exists() else ""
        if before not in ("", pool):
            cls.move(path, Path(f"{path}@{before}.old"))
        if not path.exists() and Path(f"{path}@{pool}.old").exists():
            cls.move(Path(f"{path}@{pool}.old"), path)
        return cls(path, pool)

    def owed(self) -> list[Journal]:
        """Those of other pools that still hold records."""
        others = [Journal(path) for path in sorted(self.path.parent.iterdir())
                  if path.name.startswith(self.path.name + "@") and path.suffix == ".old"]
        return [other for other in others
                if (other.records or (other.noted and other.noted.epoch)) and other.pool != self.pool]

    @classmethod
    def move(cls, path: Path, to: Path) -> None:
        if to.exists():
            sys.exit(f"{path} cannot be set aside, since there is a file {to}")
        path.rename(to)
        cls.sync(to.parent)

    def read_version_1(self) -> None:
        with contextlib.closing(sqlite3.connect(self.path)) as db:
            self.token = db.execute("SELECT coalesce(max(token), 0) FROM tokens").fetchone()[0]
            for epoch, revision, record in db.execute("SELECT * FROM records ORDER BY epoch, revision"):
                self.records[epoch, revision] = pb.DeliveryRecord.FromString(record)

    def read(self, stored: bytes) -> None:
        header = self.HEADER.match(stored)
        if not header:
            sys.exit(f"{self.path} is not a journal")
        self.pool = (header[2] or b"").decode() or self.pool
        layout = {b"5": self.ENTRY, b"4": self.ENTRY_4}.get(header[1], self.ENTRY_BEFORE_4)
        size = layout.size + 4
        for at in range(header.end(), len(stored), size):
            body = stored[at:at + layout.size]
            if stored[at:at + size] != self.sealed(body) or len(body) < layout.size:
                if at + size < len(stored):  # a power cut tears only the last
                    sys.exit(f"{self.path} is damaged at byte {at}")
                return
            self.token, epoch, revision, watts, in_force_ms, first, marks, *counters = (
                self.ENTRY.unpack(body.ljust(self.ENTRY.size, b"\0")))
            record = pb.DeliveryRecord(
                epoch=epoch, revision=revision, delivered_w=watts, in_force_ms=in_force_ms, first_since_boot=first,
                counters=counters_of(*counters) if marks & self.COUNTED else None)
            if marks & self.CUT_SHORT:
                record.counters.cut_short = True
            if flags := marks >> self.FLAGS_SHIFT:
                record.counters.flags = flags
            if marks & self.NOTE:
                self.noted = record
            elif epoch:
                self.records[epoch, revision], self.noted = record, None

    @staticmethod
    def sealed(body: bytes) -> bytes:
        return body + zlib.crc32(body).to_bytes(4, "little")

    def entry(self, record: pb.DeliveryRecord) -> bytes:
        counters = record.counters
        marks = (self.COUNTED * record.HasField("counters") + self.CUT_SHORT * counters.cut_short
                 + self.NOTE * (record is self.noted) + (counters.flags << self.FLAGS_SHIFT))
        return self.sealed(self.ENTRY.pack(
            self.token, record.epoch, record.revision, record.delivered_w, record.in_force_ms, record.first_since_boot,
            marks, counters.bridged, counters.start_clock_ms,
            counters.up_j, counters.down_j, counters.fall_up_j, counters.fall_down_j, counters.doubt_j))

    def save_token(self, token: int) -> None:
        self.token = token
        self.append(pb.DeliveryRecord())

    def save_record(self, record: pb.DeliveryRecord | None) -> None:
        if record:
            self.records[record.epoch, record.revision], self.noted = record, None
            self.append(record)

    def note(self, so_far: pb.DeliveryRecord) -> None:
        """A hold may end at any time, so this waits for slow flash only a moment. One write is under way at most."""
        self.noted = so_far
        if not (self.noting and self.noting.is_alive()) and self.sound:
            self.noting = threading.Thread(target=self.extend, args=(self.entry(so_far),), daemon=True)
            self.noting.start()
            self.noting.join(NOTE_WAIT_S)

    def await_note(self) -> None:
        if self.noting:
            self.noting.join()

    def take_up(self) -> pb.Counters:
        """After a reboot: closes the record that was open, or gives the fall that followed the last."""
        if self.noted and self.noted.epoch:
            self.noted.counters.cut_short = True
            self.save_record(self.noted)
        return self.noted.counters if self.noted else pb.Counters()

    def forget(self, epoch: int, revision: int) -> None:
        for stamp in list(itertools.takewhile(lambda stamp: stamp <= (epoch, revision), self.records)):
            del self.records[stamp]

    def append(self, record: pb.DeliveryRecord) -> None:
        """Flash may stall for longer than a hold, so another thread writes while this one watches the time."""
        writing, closed = threading.Thread(target=self.append_now, args=(record,), daemon=True), None
        writing.start()
        writing.join(TICK_S)
        while writing.is_alive():
            closed = closed or self.meanwhile()
            writing.join(TICK_S)
        self.save_record(closed)

    def append_now(self, record: pb.DeliveryRecord) -> None:
        self.await_note()
        if self.sound and self.entries < 2 * len(self.records) + self.SPARE_ENTRIES:
            self.extend(self.entry(record))
        else:
            self.sound = False
            with going_on("write the journal"):
                self.rewrite()

    def extend(self, entry: bytes) -> None:
        """After a failure the journal is not sound until it has been written anew."""
        with going_on("write the journal"):
            self.write(self.path, "ab", entry)
            self.entries += 1
            return
        self.sound = False

    def rewrite(self) -> None:
        self.await_note()
        entries = [self.entry(record) for record in (pb.DeliveryRecord(), *self.records.values(), self.noted) if record]
        draft = self.path.with_name(self.path.name + ".new")
        self.write(draft, "wb", f"tidewell example journal 5 {self.pool}\n".encode() + b"".join(entries))
        draft.replace(self.path)
        self.sync(self.path.parent)
        self.entries, self.sound = len(entries), True

    @staticmethod
    def sync(path: Path) -> None:
        folder = os.open(path, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)

    @staticmethod
    def write(path: Path, mode: str, data: bytes) -> None:
        with open(path, mode) as file:
            file.write(data)
            file.flush()
            os.fdatasync(file.fileno())


def is_loss(before: pb.Report, now: pb.Report, setpoint_w: int) -> bool:
    """Whether the inverter went out between two looks, or a limit or its power fell all at once."""
    limits = ([(before.discharge_limit_w, now.discharge_limit_w)] * now.HasField("discharge_limit_w")
              + [(before.charge_limit_w, now.charge_limit_w)] * now.HasField("charge_limit_w"))
    return (now.withdrawn > before.withdrawn
            or any(to_w < 0.8 * from_w and from_w - to_w >= LEAST_LOSS_W for from_w, to_w in limits)
            or (abs(setpoint_w) >= LEAST_LOSS_W and now.HasField("delivered_w")
                and before.delivered_w / setpoint_w >= 0.75 and now.delivered_w / setpoint_w < 0.5))


class Agent:
    """The fence, the hold, the records and the pace of reports."""

    def __init__(self, battery: Battery, journal: Path, command_gap_ms: int = 0, pool: str = "") -> None:
        """With no pool, the journal is that of whichever it names."""
        self.battery, self.in_doubt, self.stopped = battery, False, False
        self.told_w, self.unseen_w, self.is_read, self.idle = 0, 0.0, True, IdleCounter()
        self.steer(0)
        self.journal, self.save_due_ms = Journal.of_pool(journal, pool) if pool else Journal(journal), 0
        self.meter, self.noted_ms = RecordMeter(self.journal.take_up()), -NOTE_AFTER_MS
        self.boot_id, self.recorded_before_boot = secrets.randbits(64) | 1, max(self.journal.records, default=(0, 0))
        self.applied, self.applied_ms = (0, 0), 0
        self.tally, self.count_due_ms, self.setpoint_w = Tally(), 0, 0
        self.hold_ends_ms: int | None = None
        self.command_gap_ms, self.gap_ends_ms = command_gap_ms, 0
        self.turn, self.turns_per_report, self.report_owed = secrets.randbits(32), 1, False
        self.seen, self.loss_untold, self.out_of_turn_from_ms = pb.Report(withdrawn=True), False, 0
        self.journal.meanwhile = lambda: self.end_hold(clock_ms())

    def steer(self, setpoint_w: int) -> bool:
        """After a failed write the inverter may be following either setpoint, until `expire` has made it good."""
        self.in_doubt, self.told_w = True, max(self.told_w, setpoint_w, key=abs)
        with going_on("steer the inverter"):
            self.battery.steer(setpoint_w)
            self.in_doubt, self.told_w = False, setpoint_w
        return not self.in_doubt

    def counter(self) -> float:
        with going_on("read the energy counter"):
            return float(self.battery.delivered_joules())
        return math.nan

    def read(self) -> pb.Report:
        readings = pb.Report()
        with going_on("read the inverter"):
            readings.MergeFrom(self.battery.readings())
        return readings

    def readings(self, now_ms: int) -> pb.Report:
        readings = self.read()
        self.tally.metered(readings, now_ms)
        self.is_read = readings.HasField("delivered_w")
        return readings

    def handle(self, token: int, stamp: tuple[int, int], command: pb.Command) -> None:
        if token > self.journal.token or not self.journal.sound:
            self.journal.save_token(max(token, self.journal.token))
        if command.boot_id == self.boot_id:
            self.journal.forget(command.stored_epoch, command.stored_revision)
        self.expire(clock_ms())
        starts_gap = command.setpoint_w not in (0, self.setpoint_w)
        now_ms = clock_ms()  # read last, so that nothing slow lies between the check and the act
        if (not self.stopped and token == self.journal.token and command.boot_id == self.boot_id
                and stamp > max(self.applied, self.recorded_before_boot) and now_ms < command.apply_by_ms
                and not (starts_gap and now_ms < self.gap_ends_ms)
                and self.journal.sound and len(self.journal.records) + 2 <= MAX_RECORDS_KEPT
                and self.steer(command.setpoint_w)):  # not tried again, which could carry it past its deadline
            turns = max(1, min(command.pace_ms, MAX_PERIOD_MS) // LEAST_PERIOD_MS)
            self.report_owed |= (command.setpoint_w, turns) != (self.setpoint_w, self.turns_per_report)
            replaced = self.change_to(command.setpoint_w, now_ms)
            self.applied, self.applied_ms, self.turns_per_report = stamp, now_ms, turns
            self.meter.stamp, self.meter.start_ms = stamp, now_ms
            self.hold_ends_ms = now_ms + min(command.hold_ms, MAX_HOLD_MS)
            if starts_gap:
                self.gap_ends_ms = now_ms + self.command_gap_ms
            self.journal.save_record(replaced)  # last, since this hold may have to end meanwhile
            self.note(now_ms)

    def end_hold(self, now_ms: int) -> pb.DeliveryRecord | None:
        """Gives the record of a hold that has run out."""
        if self.hold_ends_ms is None or now_ms < self.hold_ends_ms:
            return None
        if not self.steer(0) and self.told_w:
            self.meter.flags |= pb.Counters.UNRELEASED
        return self.change_to(0, now_ms)

    def expire(self, now_ms: int) -> None:
        if record := self.end_hold(now_ms):
            self.journal.save_record(record)
        elif self.in_doubt:
            self.steer(self.setpoint_w)
        works = self.meter.counting(now_ms) or self.unseen_w
        if now_ms >= (self.count_due_ms if works else self.idle.counted_ms + IDLE_COUNT_PERIOD_MS):
            self.count(now_ms)
            self.note(now_ms, NOTE_AFTER_MS)
        if not self.journal.sound and now_ms >= self.save_due_ms:
            self.save_due_ms = now_ms + RETRY_SAVE_MS
            self.journal.save_token(self.journal.token)

    def stop(self) -> None:
        """Ends the setpoint, closes its record, and refuses every command from now on."""
        self.stopped, now_ms = True, clock_ms()
        if self.hold_ends_ms is not None:
            self.hold_ends_ms = now_ms
        self.expire(now_ms)

    def safe_to_exit(self) -> bool:
        return not self.in_doubt and (self.journal.sound or not self.journal.records)

    def count(self, now_ms: int) -> None:
        self.count_due_ms = now_ms + COUNT_PERIOD_MS
        count, span_w = self.counter(), max(self.tally.rated_span_w, self.tally.steered_span_w)
        self.meter.doubt_uncounted(self.unseen_w * (now_ms - self.idle.counted_ms) / 1000, now_ms)
        # Before its first command, a unit's power is no concern of the pool's.
        rests = not self.meter.counting(now_ms) and self.journal.token > 0
        self.meter.doubt_uncounted(self.idle.see(count, rests, span_w, now_ms), now_ms)
        # An inverter that cannot be reached may go on as it was last told, and nothing meters that.
        self.unseen_w = 0 if math.isfinite(count) or self.is_read else 1.25 * self.told_w
        self.tally.counted(count, now_ms)
        self.meter.count(*self.tally.total(now_ms), now_ms)

    def note(self, now_ms: int, unless_within_ms: int = 0) -> None:
        needed = self.meter.counting(now_ms) or now_ms <= self.meter.notes_end_ms
        if needed and now_ms - self.noted_ms >= unless_within_ms:
            self.noted_ms = now_ms
            self.journal.note(self.meter.so_far(now_ms))

    def change_to(self, setpoint_w: int, now_ms: int) -> pb.DeliveryRecord | None:
        """Counts the delivery up to where this setpoint takes over, and closes the record of the one in force."""
        self.count(now_ms)
        self.meter.doubt_uncounted(self.idle.take_rest(), now_ms)
        self.tally.change_to(setpoint_w, now_ms)
        self.setpoint_w, self.hold_ends_ms = setpoint_w, None
        return self.meter.close(now_ms)

    def take_turn(self) -> bool:
        """Called once in the shortest period. Says whether to report now."""
        due, self.report_owed = self.report_owed or self.turn % self.turns_per_report == 0, False
        self.turn += 1
        return due

    def take_turn_for_loss(self) -> bool:
        """Called at each look. Says whether to report now, out of turn."""
        now_ms = clock_ms()
        before, self.seen = self.seen, self.read()
        self.loss_untold |= is_loss(before, self.seen, self.setpoint_w)
        if due := self.loss_untold and now_ms >= self.out_of_turn_from_ms:
            self.out_of_turn_from_ms = now_ms + OUT_OF_TURN_PERIOD_MS
        return due

    def report(self, slot: int) -> pb.Report:
        now_ms, self.loss_untold = clock_ms(), False
        self.expire(now_ms)
        self.count(now_ms)
        self.note(now_ms, 1)  # a reboot hands in the note, so that should have all that the pool may have heard
        report = pb.Report(
            slot=slot, boot_id=self.boot_id, clock_ms=now_ms, epoch=self.applied[0], revision=self.applied[1],
            applied_age_ms=min(now_ms - self.applied_ms, 2**31 - 1) if self.applied[0] else 0,
            setpoint_w=self.setpoint_w, hold_left_ms=(self.hold_ends_ms or now_ms) - now_ms,
            period_ms=self.turns_per_report * LEAST_PERIOD_MS, least_period_ms=LEAST_PERIOD_MS,
            gap_left_ms=max(0, self.gap_ends_ms - now_ms),
            revert_ms=self.battery.revert_ms, command_delay_ms=self.battery.command_delay_ms,
            open_record=self.meter.so_far(now_ms) if self.meter.stamp else None, records_held=len(self.journal.records),
            records=itertools.islice(self.journal.records.values(), MAX_RECORDS_PER_REPORT))
        report.MergeFrom(self.readings(now_ms))
        return report


class DatedSocket(ssl.SSLSocket):
    """A list counts whatever its dates. OpenSSL can only ignore all dates, so certificates' are checked here."""

    NO_CHECK_TIME = 0x200000  # X509_V_FLAG_NO_CHECK_TIME

    def do_handshake(self, block: bool = False) -> None:
        def current(certificate: Mapping[str, object]) -> bool:
            start, end = (ssl.cert_time_to_seconds(str(certificate[key])) for key in ("notBefore", "notAfter"))
            return start <= time.time() <= end

        super().do_handshake(block)
        node = self.getpeercert() or {}
        issuers = [it for it in self.context.get_ca_certs() if it["subject"] == node["issuer"]]
        if not (current(node) and any(map(current, issuers))):
            self.close()
            raise ssl.SSLCertVerificationError("by this clock, the node's certificate or its authority is out of date")


class Link(mqtt.Client):
    """Paho dials again after most errors. Others, such as a TLS alert, end its thread."""

    failed = False

    def loop_forever(self, timeout: float = 1.0, max_packets: int = 1, retry_first_connection: bool = False) -> int:
        with going_on("keep a link"):
            return super().loop_forever(timeout, retry_first_connection=retry_first_connection)
        time.sleep(1 + secrets.randbelow(3))
        self.failed = True
        return mqtt.MQTT_ERR_CONN_LOST

    def end(self) -> None:
        self.on_message, self.failed = None, True
        self.disconnect()


class Unit:
    """The links. Each has a thread of its own, so no network trouble can delay the end of a hold."""

    def __init__(self, agent: Agent, options: argparse.Namespace) -> None:
        self.agent, self.options, self.lock, self.pool = agent, options, threading.Lock(), agent.journal.pool
        self.topic = f"tidewell/v1/{self.pool}/"
        # A second connection to a node would push the first out if it had the same id.
        self.client_id = options.unit if self.pool == options.pool else f"{options.unit}@{self.pool}"
        self.report_at_s = self.look_at_s = self.hello_at_s = 0.0
        self.links: dict[str, Link] = {}
        self.layout = pb.Welcome()
        self.slot: int | None = None
        self.admitted_version, self.named_since_connecting = 0, False
        self.trust: dict[Path, bytes] = {}

    def read_certificates(self, context: ssl.SSLContext) -> None:
        if tls := self.options.tls:
            context.load_verify_locations(tls / "ca.pem")
            context.load_cert_chain(tls / "cert.pem", tls / "key.pem")
            if (tls / "crl.pem").exists():
                context.load_verify_locations(tls / "crl.pem")
                context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF | DatedSocket.NO_CHECK_TIME
                context.sslsocket_class = DatedSocket

    def follow_trust(self) -> None:
        """Only a handshake checks a node's certificate, so a new authority or list ends every link."""
        for path in [self.options.tls / name for name in ("ca.pem", "crl.pem")] if self.options.tls else []:
            with going_on("read the certificates again"):
                if path.exists() and (content := path.read_bytes()) != self.trust.get(path):
                    ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(path)  # it may be half copied
                    self.trust[path] = content
                    for link in self.links.values():
                        link.end()

    def link(self, address: str) -> Link:
        client = Link(client_id=self.client_id, protocol=mqtt.MQTTv5)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)

        def lost(warning: str) -> None:
            warn(warning)
            with going_on("read the certificates again"):  # they may have been renewed
                self.read_certificates(context)

        if self.options.tls:
            self.read_certificates(context)
            client.tls_set_context(context)

        def answered(_client: object, _data: object, _flags: object, code: object, terms: object) -> None:
            if client.failed:  # Paho forgets a disconnect() that came while it dialled
                client.disconnect()
            elif client.is_connected():
                self.connected(client)
            else:
                warn(f"{address} refused the connection: {getattr(terms, 'ReasonString', code)}")

        def ended(_client: object, _data: object, _code: object, terms: object = None) -> None:
            if address in self.links:
                lost(f"{address} closed the connection: {getattr(terms, 'ReasonString', 'it gave no reason')}")

        def heard(_client: object, _data: object, message: mqtt.MQTTMessage) -> None:
            with going_on("take a message"):
                self.receive(pb.Downlink.FromString(message.payload))

        client.on_connect, client.on_disconnect = answered, ended
        client.on_connect_fail = lambda *_: lost(f"{address} cannot be reached, or its certificate is not trusted")
        client.on_message = heard
        client.reconnect_delay_set(1, 2 + secrets.randbelow(3))
        host, port = address.rsplit(":", 1)
        client.connect_async(host.strip("[]"), int(port), keepalive=15)
        client.loop_start()
        return client

    def connected(self, client: mqtt.Client) -> None:
        self.named_since_connecting = False
        client.subscribe(self.topic + "down")
        self.hello(client)

    def slot_in_doubt(self) -> bool:
        """A restore may have given the slot to another unit, and a broker passes on that one's receipts too."""
        return bool(self.options.broker) and (
            not self.named_since_connecting or self.admitted_version < self.layout.layout_version)

    def hello(self, client: mqtt.Client) -> None:
        client.publish(self.topic + "hello", pb.Hello(units=[self.options.unit]).SerializeToString())

    def receive(self, message: pb.Downlink) -> None:
        with self.lock:
            welcome, batch = message.welcome, message.commands
            if message.HasField("welcome") and not welcome.shards:
                warn(f"a node knows no pool {self.pool}")
            if welcome.shards and welcome.layout_version >= self.layout.layout_version:
                self.layout = welcome
            for admission in welcome.units:
                if admission.unit != self.options.unit:  # a broker passes on what is for other units too
                    continue
                if admission.HasField("slot"):
                    if welcome.layout_version >= self.admitted_version:
                        self.slot, self.admitted_version = admission.slot, welcome.layout_version
                        self.named_since_connecting = True
                else:
                    if welcome.layout_version > self.admitted_version:  # the pool was restored without this unit
                        self.slot, self.admitted_version = None, welcome.layout_version
                    warn(f"refused by pool {self.pool}: {admission.refusal}")
            for command in batch.commands:
                if command.slot == self.slot and (command.boot_id == self.agent.boot_id or not self.slot_in_doubt()):
                    self.agent.handle(batch.token, (batch.epoch, batch.revision), command)
            for receipt in message.receipts.receipts:
                of_this_boot = receipt.boot_id in (0, self.agent.boot_id)
                if receipt.slot == self.slot and of_this_boot and not self.slot_in_doubt():
                    self.agent.journal.forget(receipt.epoch, receipt.revision)
            for receipt in message.receipts.addressed:
                if (receipt.slot, receipt.boot_id) == (self.slot, self.agent.boot_id):
                    self.agent.journal.forget(receipt.epoch, receipt.revision)

    def keep_links(self, wanted: set[str]) -> None:
        self.follow_trust()
        for address in self.links.keys() - wanted:
            self.links.pop(address).end()
        for address in wanted - {address for address, link in self.links.items() if not link.failed}:
            with going_on("read the certificates again"):
                self.links[address] = self.link(address)

    def report(self, take_turn: Callable[[], bool]) -> bool:
        """Says whether any holder is in reach."""
        with self.lock:
            if self.slot is None or not self.layout.shards:
                return False
            batch = pb.Reports(shard=self.slot % len(self.layout.shards), slots_version=self.admitted_version,
                               reports=[self.agent.report(self.slot)] if take_turn() else [])
        up = [link for address, link in self.links.items() if address in self.holders() and link.is_connected()]
        for link in up if batch.reports else []:
            link.publish(self.topic + "reports", batch.SerializeToString())
        return bool(up)

    def holders(self) -> set[str]:
        """Until it has a slot, any holder of the pool can give it one."""
        if self.options.broker:
            return {self.options.broker}
        with self.lock:
            shards = list(self.layout.shards)
            if shards and self.slot is not None:
                shards = [shards[self.slot % len(shards)]]
            return {address for shard in shards for address in shard.addresses}

    def tick(self) -> None:
        now_s = clock_ms() / 1000
        with self.lock:
            self.agent.expire(clock_ms())
        if now_s >= self.report_at_s:
            self.report_at_s = now_s + LEAST_PERIOD_MS / 1000
            if self.report(self.agent.take_turn):
                # Behind a broker a unit cannot see its holders come and go, so it keeps saying Hello.
                self.hello_at_s = self.hello_at_s if self.options.broker else now_s + LOST_AFTER_S
                self.keep_links(self.holders())
            else:
                self.keep_links(self.holders() | set(self.options.nodes))
        if now_s >= self.look_at_s:
            self.look_at_s = now_s + LOOK_PERIOD_MS / 1000
            self.report(self.agent.take_turn_for_loss)
        if self.slot_in_doubt():
            self.hello_at_s = min(self.hello_at_s, now_s + HELLO_PERIOD_S)
        if now_s >= self.hello_at_s:
            self.hello_at_s = now_s + (HELLO_PERIOD_S if self.slot is None or not self.options.broker
                                       else BROKER_HELLO_PERIOD_S)
            for client in self.links.values():
                if client.is_connected():
                    self.hello(client)

    def leave(self) -> None:
        """Goes on for a moment if the inverter has not confirmed the end of its setpoint, or a record is unsaved."""
        with self.lock:
            self.agent.stop()
        give_up_s = time.monotonic() + LINGER_S
        while not self.agent.safe_to_exit() and time.monotonic() < give_up_s:
            time.sleep(TICK_S)
            self.tick()
        self.lock.acquire()  # for good, so that no link begins another write


def hand_in(journal: Journal, options: argparse.Namespace) -> None:
    """Reports to a pool that the unit has left, and obeys it in nothing, until that pool has all its records."""
    unit = Unit(Agent(Absent(0), journal.path), options)
    unit.agent.stop()
    while unit.agent.journal.records:
        time.sleep(TICK_S)
        unit.tick()
    unit.keep_links(set())
    with unit.lock, going_on("write the journal"):
        unit.agent.journal.rewrite()


def pool_name(text: str) -> str:
    if not re.fullmatch(r"[\w.-]+", text, re.ASCII):
        raise argparse.ArgumentTypeError(f"{text!r} is no pool's name")
    return text


def arguments(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    way = parser.add_mutually_exclusive_group(required=True)
    way.add_argument("--nodes", type=lambda text: text.split(","), default=[],
                     help="host:port of any nodes, with commas between")
    way.add_argument("--broker", help="host:port of a broker that is bridged to the nodes")
    parser.add_argument("--pool", required=True, type=pool_name)
    parser.add_argument("--unit", required=True)
    parser.add_argument("--journal", required=True, type=Path, help="a file that survives reboots")
    parser.add_argument("--limit-w", type=int, default=5_000)
    # Keeps new setpoints as far apart as the maker demands. The gain was not measured. Off (0) by default, since a
    # gap slows the unit's response. Set it, as in the fleet's table, if the maker names one. See
    # journal/decisions/real-hardware.md.
    parser.add_argument("--command-gap-ms", type=int, default=0, help="the least time between two new setpoints")
    # Encrypts the link, and proves who the unit is. Off by default, since it needs a folder from `tidewell pki`. Turn
    # it on whenever the nodes have `tls`, which cost them about a fifth more CPU. See journal/decisions/identities.md.
    parser.add_argument("--tls", type=Path, help="the unit's folder from `tidewell pki`")
    return parser


def serve(battery: Battery, options: argparse.Namespace) -> None:
    unit = Unit(Agent(battery, options.journal, options.command_gap_ms, options.pool), options)
    unit.read_certificates(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))  # it does not start with wrong files
    for journal in unit.agent.journal.owed():
        threading.Thread(target=hand_in, args=(journal, options), daemon=True).start()
    # A signal only raises a flag, since an exception could part a write to the inverter from its record.
    signals: list[int] = []
    for number in signal.SIGTERM, signal.SIGINT:
        signal.signal(number, lambda caught, _: signals.append(caught))
    try:
        while not signals:
            time.sleep(TICK_S)
            unit.tick()
    finally:
        unit.leave()


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--trip", type=Path, help="as for `tidewell conformance`: this file trips the stand-in")
    options = parser.parse_args()
    serve(Trippable(options.limit_w, options.trip) if options.trip else Battery(options.limit_w), options)


if __name__ == "__main__":
    main()
