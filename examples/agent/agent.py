#!/usr/bin/env python3
"""A whole Tidewell unit on a stock MQTT client. Replace Battery with your inverter.

The rules are in docs/reference/unit-protocol.md, and README.md says how to run this.
"""
from __future__ import annotations

import argparse
import contextlib
import functools
import itertools
import os
import secrets
import signal
import sqlite3
import struct
import sys
import threading
import time
import zlib
from collections.abc import Iterator
from pathlib import Path

import paho.mqtt.client as mqtt
import unit_pb2 as pb

LEAST_PERIOD_MS, MAX_PERIOD_MS = 500, 10_000
HELLO_PERIOD_S, TICK_S, LOST_AFTER_S, BROKER_HELLO_PERIOD_S = 1.0, 0.02, 5.0, 60.0
MAX_HOLD_MS, MAX_RECORDS_PER_REPORT, MAX_RECORDS_KEPT = 10_000, 64, 65_536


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

    def __init__(self, limit_w: int) -> None:
        self.limit_w, self.watts, self.joules, self.since_ms = limit_w, 0, 0.0, clock_ms()

    def steer(self, setpoint_w: int) -> None:
        self.joules, self.since_ms = self.delivered_joules(), clock_ms()
        self.watts = max(-self.limit_w, min(setpoint_w, self.limit_w))

    def delivered_joules(self) -> float:
        return self.joules + self.watts * (clock_ms() - self.since_ms) / 1000

    def readings(self) -> pb.Report:
        """Leave out whatever is not known. Add meter_age_ms and meter_span_ms unless the meter is always current."""
        return pb.Report(delivered_w=self.watts, baseline_w=0, charge_pct=50,
                         discharge_limit_w=self.limit_w, charge_limit_w=self.limit_w)


class Journal:
    """The token and the closed records. It appends 33 bytes for each, and a receipt costs no write.

    After a reboot some acknowledged records are sent again, which is harmless.
    """

    MAGIC = b"tidewell example journal 2\n"
    ENTRY = struct.Struct("<QQIiI?")  # the token, and a record unless its epoch is 0
    SIZE = ENTRY.size + 4
    SPARE_ENTRIES = 4_096

    def __init__(self, path: Path) -> None:
        self.path, self.token, self.entries, self.sound = path, 0, 0, False
        self.records: dict[tuple[int, int], pb.DeliveryRecord] = {}
        stored = path.read_bytes() if path.exists() else b""
        if stored.startswith(b"SQLite"):
            self.read_version_1()
        elif stored:
            self.read(stored)
        self.rewrite()

    def read_version_1(self) -> None:
        with contextlib.closing(sqlite3.connect(self.path)) as db:
            self.token = db.execute("SELECT coalesce(max(token), 0) FROM tokens").fetchone()[0]
            for epoch, revision, record in db.execute("SELECT * FROM records ORDER BY epoch, revision"):
                self.records[epoch, revision] = pb.DeliveryRecord.FromString(record)

    def read(self, stored: bytes) -> None:
        if not stored.startswith(self.MAGIC):
            sys.exit(f"{self.path} is not a journal")
        for at in range(len(self.MAGIC), len(stored), self.SIZE):
            body = stored[at:at + self.ENTRY.size]
            if stored[at:at + self.SIZE] != self.sealed(body) or len(body) < self.ENTRY.size:
                if at + self.SIZE < len(stored):  # a power cut tears only the last
                    sys.exit(f"{self.path} is damaged at byte {at}")
                return
            self.token, epoch, revision, watts, in_force_ms, first = self.ENTRY.unpack(body)
            if epoch:
                self.records[epoch, revision] = pb.DeliveryRecord(
                    epoch=epoch, revision=revision, delivered_w=watts, in_force_ms=in_force_ms, first_since_boot=first)

    @staticmethod
    def sealed(body: bytes) -> bytes:
        return body + zlib.crc32(body).to_bytes(4, "little")

    def entry(self, record: pb.DeliveryRecord) -> bytes:
        return self.sealed(self.ENTRY.pack(self.token, record.epoch, record.revision, record.delivered_w,
                                           record.in_force_ms, record.first_since_boot))

    def save_token(self, token: int) -> None:
        self.token = token
        self.append(pb.DeliveryRecord())

    def save_record(self, record: pb.DeliveryRecord) -> None:
        self.records[record.epoch, record.revision] = record
        self.append(record)

    def forget(self, epoch: int, revision: int) -> None:
        for stamp in list(itertools.takewhile(lambda stamp: stamp <= (epoch, revision), self.records)):
            del self.records[stamp]

    def append(self, record: pb.DeliveryRecord) -> None:
        """After a failure the journal is not sound until it has been written anew."""
        extend = self.sound and self.entries < 2 * len(self.records) + self.SPARE_ENTRIES
        self.sound = False
        with going_on("write the journal"):
            if extend:
                self.write(self.path, "ab", self.entry(record))
                self.entries, self.sound = self.entries + 1, True
            else:
                self.rewrite()

    def rewrite(self) -> None:
        entries = [self.entry(record) for record in (pb.DeliveryRecord(), *self.records.values())]
        draft = self.path.with_name(self.path.name + ".new")
        self.write(draft, "wb", self.MAGIC + b"".join(entries))
        draft.replace(self.path)
        folder = os.open(self.path.parent, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)
        self.entries, self.sound = len(entries), True

    @staticmethod
    def write(path: Path, mode: str, data: bytes) -> None:
        with open(path, mode) as file:
            file.write(data)
            file.flush()
            os.fdatasync(file.fileno())


class Agent:
    """The fence, the hold, the records and the pace of reports."""

    def __init__(self, battery: Battery, journal: Path, command_gap_ms: int = 0) -> None:
        self.battery, self.in_doubt = battery, False
        self.steer(0)
        self.journal = Journal(journal)
        self.boot_id, self.recorded_before_boot = secrets.randbits(64) | 1, max(self.journal.records, default=(0, 0))
        self.applied, self.applied_ms = (0, 0), 0
        self.applied_joules: float | None = None
        self.setpoint_w, self.first_since_boot = 0, True
        self.hold_ends_ms: int | None = None
        self.command_gap_ms, self.gap_ends_ms = command_gap_ms, 0
        self.turn, self.turns_per_report, self.report_owed = secrets.randbits(32), 1, False

    def steer(self, setpoint_w: int) -> bool:
        """After a failed write the inverter may be following either setpoint, until `expire` has made it good."""
        self.in_doubt = True
        with going_on("steer the inverter"):
            self.battery.steer(setpoint_w)
            self.in_doubt = False
        return not self.in_doubt

    def joules(self) -> float | None:
        with going_on("read the energy counter"):
            return self.battery.delivered_joules()
        return None

    def handle(self, token: int, stamp: tuple[int, int], command: pb.Command) -> None:
        if token > self.journal.token or not self.journal.sound:
            self.journal.save_token(max(token, self.journal.token))
        self.journal.forget(command.stored_epoch, command.stored_revision)
        self.expire(clock_ms())
        starts_gap = command.setpoint_w not in (0, self.setpoint_w)
        now_ms = clock_ms()  # read last, so that nothing slow lies between the check and the act
        if (token == self.journal.token and command.boot_id == self.boot_id
                and stamp > max(self.applied, self.recorded_before_boot) and now_ms < command.apply_by_ms
                and not (starts_gap and now_ms < self.gap_ends_ms)
                and self.journal.sound and len(self.journal.records) + 2 <= MAX_RECORDS_KEPT
                and self.steer(command.setpoint_w)):  # not tried again, which could carry it past its deadline
            turns = max(1, min(command.pace_ms, MAX_PERIOD_MS) // LEAST_PERIOD_MS)
            self.report_owed |= (command.setpoint_w, turns) != (self.setpoint_w, self.turns_per_report)
            joules = self.joules()
            self.close_record(now_ms, joules)
            self.applied, self.applied_ms, self.applied_joules, self.turns_per_report = stamp, now_ms, joules, turns
            self.setpoint_w, self.hold_ends_ms = command.setpoint_w, now_ms + min(command.hold_ms, MAX_HOLD_MS)
            if starts_gap:
                self.gap_ends_ms = now_ms + self.command_gap_ms

    def expire(self, now_ms: int) -> None:
        if self.hold_ends_ms is not None and now_ms >= self.hold_ends_ms:
            self.steer(0)
            self.close_record(now_ms, self.joules())
        elif self.in_doubt:
            self.steer(self.setpoint_w)

    def close_record(self, now_ms: int, joules: float | None) -> None:
        if self.hold_ends_ms is None:
            return
        in_force_ms = now_ms - self.applied_ms
        metered = 0.0 if joules is None or self.applied_joules is None else joules - self.applied_joules
        self.journal.save_record(pb.DeliveryRecord(
            epoch=self.applied[0], revision=self.applied[1], in_force_ms=in_force_ms,
            delivered_w=round(metered * 1000 / max(in_force_ms, 1)), first_since_boot=self.first_since_boot))
        self.setpoint_w, self.hold_ends_ms, self.first_since_boot = 0, None, False

    def take_turn(self) -> bool:
        """Called once in the shortest period. Says whether to report now."""
        due, self.report_owed = self.report_owed or self.turn % self.turns_per_report == 0, False
        self.turn += 1
        return due

    def report(self, slot: int) -> pb.Report:
        now_ms = clock_ms()
        self.expire(now_ms)
        report = pb.Report(
            slot=slot, boot_id=self.boot_id, clock_ms=now_ms, epoch=self.applied[0], revision=self.applied[1],
            applied_age_ms=min(now_ms - self.applied_ms, 2**31 - 1) if self.applied[0] else 0,
            setpoint_w=self.setpoint_w, hold_left_ms=(self.hold_ends_ms or now_ms) - now_ms,
            period_ms=self.turns_per_report * LEAST_PERIOD_MS, least_period_ms=LEAST_PERIOD_MS,
            gap_left_ms=max(0, self.gap_ends_ms - now_ms),
            records=itertools.islice(self.journal.records.values(), MAX_RECORDS_PER_REPORT))
        with going_on("read the inverter"):
            report.MergeFrom(self.battery.readings())
        return report


class Unit:
    """The links. Each has a thread of its own, so no network trouble can delay the end of a hold."""

    def __init__(self, agent: Agent, options: argparse.Namespace) -> None:
        self.agent, self.options, self.lock = agent, options, threading.Lock()
        self.topic = f"tidewell/v1/{options.pool}/"
        self.links: dict[str, mqtt.Client] = {}
        self.layout = pb.Welcome()
        self.slot: int | None = None
        self.admitted_version = 0

    def link(self, address: str) -> mqtt.Client:
        client = mqtt.Client(client_id=self.options.unit, protocol=mqtt.MQTTv5)
        if tls := self.options.tls:
            client.tls_set(str(tls / "ca.pem"), str(tls / "cert.pem"), str(tls / "key.pem"))

        def answered(_client: object, _data: object, _flags: object, code: object, terms: object) -> None:
            if client.is_connected():
                client.subscribe(self.topic + "down")
                self.hello(client)
            else:
                warn(f"{address} refused the connection: {getattr(terms, 'ReasonString', code)}")

        def ended(_client: object, _data: object, _code: object, terms: object = None) -> None:
            if address in self.links:
                warn(f"{address} closed the connection: {getattr(terms, 'ReasonString', 'it gave no reason')}")

        def heard(_client: object, _data: object, message: mqtt.MQTTMessage) -> None:
            with going_on("take a message"):
                self.receive(pb.Downlink.FromString(message.payload))

        client.on_connect, client.on_disconnect = answered, ended
        client.on_connect_fail = lambda *_: warn(f"{address} cannot be reached, or its certificate is not trusted")
        client.on_message = heard
        client.reconnect_delay_set(1, 2 + secrets.randbelow(3))
        host, port = address.rsplit(":", 1)
        client.connect_async(host, int(port), keepalive=15)
        client.loop_start()
        return client

    def hello(self, client: mqtt.Client) -> None:
        client.publish(self.topic + "hello", pb.Hello(units=[self.options.unit]).SerializeToString())

    def receive(self, message: pb.Downlink) -> None:
        with self.lock:
            welcome, batch = message.welcome, message.commands
            if message.HasField("welcome") and not welcome.shards:
                warn(f"a node knows no pool {self.options.pool}")
            if welcome.shards and welcome.layout_version >= self.layout.layout_version:
                self.layout = welcome
            for admission in welcome.units:
                if admission.unit != self.options.unit:  # a broker passes on what is for other units too
                    continue
                if admission.HasField("slot"):
                    if welcome.layout_version >= self.admitted_version:
                        self.slot, self.admitted_version = admission.slot, welcome.layout_version
                else:
                    if welcome.layout_version > self.admitted_version:  # the pool was restored without this unit
                        self.slot, self.admitted_version = None, welcome.layout_version
                    warn(f"refused: {admission.refusal}")
            for command in batch.commands:
                if command.slot == self.slot:
                    self.agent.handle(batch.token, (batch.epoch, batch.revision), command)
            for receipt in message.receipts.receipts:
                if receipt.slot == self.slot:
                    self.agent.journal.forget(receipt.epoch, receipt.revision)

    def keep_links(self, wanted: set[str]) -> None:
        for address in self.links.keys() - wanted:
            self.links.pop(address).disconnect()
        for address in wanted - self.links.keys():
            self.links[address] = self.link(address)

    def report(self) -> bool:
        """Says whether any holder is in reach."""
        with self.lock:
            if self.slot is None or not self.layout.shards:
                return False
            batch = pb.Reports(shard=self.slot % len(self.layout.shards), slots_version=self.admitted_version,
                               reports=[self.agent.report(self.slot)] if self.agent.take_turn() else [])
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

    def run(self) -> None:
        report_at_s = hello_at_s = 0.0
        while True:
            time.sleep(TICK_S)
            now_s = clock_ms() / 1000
            with self.lock:
                self.agent.expire(clock_ms())
            if now_s >= report_at_s:
                report_at_s = now_s + LEAST_PERIOD_MS / 1000
                if self.report():
                    # Behind a broker a unit cannot see its holders come and go, so it keeps saying Hello.
                    hello_at_s = hello_at_s if self.options.broker else now_s + LOST_AFTER_S
                    self.keep_links(self.holders())
                else:
                    self.keep_links(self.holders() | set(self.options.nodes))
            if now_s >= hello_at_s:
                hello_at_s = now_s + (HELLO_PERIOD_S if self.slot is None or not self.options.broker
                                      else BROKER_HELLO_PERIOD_S)
                for client in self.links.values():
                    if client.is_connected():
                        self.hello(client)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    way = parser.add_mutually_exclusive_group(required=True)
    way.add_argument("--nodes", type=lambda text: text.split(","), default=[],
                     help="host:port of any nodes, with commas between")
    way.add_argument("--broker", help="host:port of a broker that is bridged to the nodes")
    parser.add_argument("--pool", required=True)
    parser.add_argument("--unit", required=True)
    parser.add_argument("--journal", required=True, type=Path, help="a file that survives reboots")
    parser.add_argument("--limit-w", type=int, default=5_000)
    parser.add_argument("--command-gap-ms", type=int, default=0, help="the least time between two new setpoints")
    parser.add_argument("--tls", type=Path, help="the unit's folder from `tidewell pki`")
    options = parser.parse_args()
    unit = Unit(Agent(Battery(options.limit_w), options.journal, options.command_gap_ms), options)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        unit.run()
    finally:
        unit.lock.acquire()  # for good, so that no link applies another command
        unit.agent.steer(0)
        unit.agent.close_record(clock_ms(), unit.agent.joules())


if __name__ == "__main__":
    main()
