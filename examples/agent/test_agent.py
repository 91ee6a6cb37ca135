"""The example agent on faulty hardware, in virtual time. It needs unit_pb2, as the agent does."""
from __future__ import annotations

import argparse
import math
import os
import shutil
import tempfile
import threading
import unittest
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import agent
import bridge
import unit_pb2 as pb


class Bench(agent.Battery):
    """A battery and a flash, whose calls are counted together. Those from `failing` fail."""

    def __init__(self, failing: range = range(0), counter: Callable[[float], float] = float) -> None:
        self.now_ms, self.calls, self.failing, self.counter = 1, 0, range(0), counter
        self.watts, self.joules, self.to_fail = 0, 0.0, failing

    def call(self, *_: object) -> None:
        self.calls += 1
        if self.calls in self.failing:
            raise OSError(f"call {self.calls}")

    def steer(self, setpoint_w: int) -> None:
        self.watts = setpoint_w
        self.call()

    def delivered_joules(self) -> float:
        self.call()
        return self.counter(self.joules)

    def readings(self) -> pb.Report:
        self.call()
        return pb.Report(delivered_w=self.watts, discharge_limit_w=5_000, charge_limit_w=5_000)

    def play(self, path: Path, seconds: int) -> tuple[list[int], agent.Agent]:
        """2 kW with a command every 2 s, and then 15 s of rest. Gives the epochs that were applied."""
        applied = []
        with mock.patch.object(agent, "clock_ms", lambda: self.now_ms), mock.patch.object(agent, "warn"), \
                mock.patch.object(os, "fdatasync", self.call), mock.patch.object(os, "fsync", self.call):
            unit = agent.Agent(self, path, pool="north")
            self.calls, self.failing = 0, self.to_fail
            for step in range(10 * seconds + 150):
                unit.expire(self.now_ms)
                if step % 20 == 0 and step < 10 * seconds:
                    unit.handle(step // 40 + 1, (step + 1, 0), pb.Command(
                        boot_id=unit.boot_id, apply_by_ms=self.now_ms + 1, setpoint_w=2_000, hold_ms=2_500))
                    applied += [step + 1] * (unit.applied[0] == step + 1)
                if step % 5 == 0 and unit.take_turn():
                    unit.report(0)
                self.now_ms, self.joules = self.now_ms + 100, self.joules + self.watts / 10
        return applied, unit


class AgentTest(unittest.TestCase):
    def setUp(self) -> None:
        """No write takes any virtual time."""
        self.enterContext(mock.patch.object(agent, "NOTE_WAIT_S", None))

    def path(self) -> Path:
        return Path(self.enterContext(tempfile.TemporaryDirectory()), "journal")

    def test_an_ipv6_address_is_dialled_without_its_brackets(self) -> None:
        _, device = Bench().play(self.path(), 0)
        unit = agent.Unit(device, argparse.Namespace(unit="c", pool="north", broker="[::1]:7300", tls=None))
        with mock.patch.object(agent, "Link") as client:
            unit.link("[::1]:7300")
        client().connect_async.assert_called_once_with("::1", 7300, keepalive=15)

    def test_behind_a_broker_it_takes_no_receipt_for_a_slot_that_may_be_another_unit_s(self) -> None:
        _, device = Bench().play(self.path(), 6)
        unit = agent.Unit(device, argparse.Namespace(unit="c", pool="north", broker="127.0.0.1:1"))
        held = list(device.journal.records)

        def welcome(name: str, slot: int, version: int) -> None:
            unit.receive(pb.Downlink(welcome=pb.Welcome(
                shards=[pb.ShardHolders()], layout_version=version, units=[pb.Admission(unit=name, slot=slot)])))

        def receipts(slot: int) -> list[tuple[int, int]]:
            unit.receive(pb.Downlink(receipts=pb.Receipts(receipts=[pb.Receipt(slot=slot, epoch=900)])))
            unit.receive(pb.Downlink(commands=pb.Commands(commands=[pb.Command(slot=slot, stored_epoch=900)])))
            return list(device.journal.records)

        welcome("c", 1, 5)
        welcome("b", 1, 800)
        self.assertEqual(len(held), 3)
        self.assertEqual(receipts(1), held)
        welcome("c", 2, 800)
        unit.connected(mock.Mock())
        self.assertEqual(receipts(2), held)
        welcome("c", 2, 800)
        self.assertEqual(receipts(2), [])

    def test_it_takes_an_addressed_receipt_only_for_its_own_boot(self) -> None:
        _, device = Bench().play(self.path(), 6)
        unit = agent.Unit(device, argparse.Namespace(unit="c", pool="north", broker="127.0.0.1:1"))
        unit.receive(pb.Downlink(welcome=pb.Welcome(
            shards=[pb.ShardHolders()], layout_version=5, units=[pb.Admission(unit="c", slot=1)])))
        for boot_id, left in (device.boot_id ^ 1, 3), (device.boot_id, 0):
            unit.receive(pb.Downlink(receipts=pb.Receipts(addressed=[pb.Receipt(slot=1, epoch=900, boot_id=boot_id)])))
            self.assertEqual(len(device.journal.records), left)

    def test_whichever_calls_fail_the_hold_ends_and_every_record_is_saved(self) -> None:
        for calls in 1, 3, 30:
            for first in range(1, 100):
                with self.subTest(first=first, calls=calls):
                    bench, path = Bench(range(first, first + calls)), self.path()
                    applied, unit = bench.play(path, 6)
                    self.assertEqual(bench.watts, 0)
                    self.assertTrue(unit.safe_to_exit())
                    self.assertEqual([epoch for epoch, _ in agent.Journal(path).records], applied)

    def test_a_faulty_counter_is_bridged_by_the_power_readings(self) -> None:
        counters: dict[str, Callable[[float], float]] = {
            "resets": lambda total: total + 4.3e10 if total < 14_000 else total - 14_000,
            "sticks": lambda total: min(total, 14_000),
            "catches up": lambda total: min(total, 14_000) if total < 34_000 else total,
            "is no number": lambda total: total if total < 14_000 else math.nan,
            "jumps once": lambda total: 7.7e12 if 14_000 <= total < 15_000 else total}
        for name, counter in counters.items():
            with self.subTest(name):
                bench = Bench(counter=counter)
                records = bench.play(self.path(), 30)[1].journal.records.values()
                self.assertAlmostEqual(sum(record.delivered_w * record.in_force_ms / 1000 for record in records),
                                       bench.joules, delta=1_000)
                self.assertTrue(any(record.counters.bridged for record in records))

    def test_what_no_counter_bears_out_is_in_doubt_and_stays_so_in_the_journal(self) -> None:
        for last_j, doubt_j in (math.inf, 0), (14_000, 47_000):
            path = self.path()
            Bench(counter=lambda total: min(total, last_j)).play(path, 30)
            self.assertAlmostEqual(sum(record.counters.doubt_j for record in agent.Journal(path).records.values()),
                                   doubt_j, delta=0.05 * doubt_j)

    def test_a_journal_of_0_5_0_keeps_its_counters(self) -> None:
        path = Path(shutil.copy(Path(__file__).with_name("samples") / "0.5.0.journal", self.path()))
        for _ in "as it was", "written anew":
            self.assertEqual([(each.counters.up_j, each.counters.HasField("doubt_j"))
                              for each in agent.Journal(path).records.values()],
                             [(4_000, False)] * 2 + [(5_000, False)])

    def test_a_counter_that_is_behind_the_readings_is_not_counted_twice(self) -> None:
        bench = Bench()
        with mock.patch.object(agent, "clock_ms", lambda: bench.now_ms), mock.patch.object(agent, "warn"):
            unit, totals = agent.Agent(bench, self.path(), pool="north"), [0.0] * 20
            for step in range(500):
                unit.expire(bench.now_ms)
                if step % 20 == 0:
                    unit.handle(1, (step + 1, 0), pb.Command(boot_id=unit.boot_id, apply_by_ms=bench.now_ms + 1,
                                                             setpoint_w=5_000 * (step // 100 % 2), hold_ms=2_500))
                unit.report(0)
                totals.append(totals[-1] + bench.watts / 10)
                bench.now_ms, bench.joules = bench.now_ms + 100, totals[-20]
        records = unit.journal.records.values()
        self.assertAlmostEqual(sum(record.delivered_w * record.in_force_ms / 1000 for record in records),
                               totals[-1], delta=1_000)

    def test_a_late_counter_of_watt_hours_moves_no_energy_between_the_directions(self) -> None:
        self.expect_both_directions(3_600, 1, 2_000)

    def test_nor_does_one_of_ten_watt_hours(self) -> None:
        self.expect_both_directions(36_000, -0.5, 2_000)

    def test_nor_do_readings_that_are_high_beside_it(self) -> None:
        self.expect_both_directions(3_600, 2, 10_000, given=0.95)

    def test_late_readings_do_not_stand_in_for_a_counter_that_has_rightly_stopped(self) -> None:
        tally = agent.Tally()
        tally.change_to(5_000, 0)
        for now_ms in range(0, 20_000, 500):
            if now_ms == 10_000:
                tally.sum(now_ms)
                tally.change_to(0, now_ms)
            tally.metered(pb.Report(delivered_w=5_000 * (3_000 <= now_ms < 13_000)), now_ms)
            tally.counted(5 * min(now_ms, 10_000), now_ms)
        self.assertEqual(tally.total(20_000)[0], 50_000)

    def test_a_fine_counter_that_pauses_under_load_is_believed_again_at_once(self) -> None:
        tally, bridged = agent.Tally(), []
        tally.change_to(2_000, 0)
        for now_ms in range(0, 20_000, 500):
            tally.metered(pb.Report(delivered_w=2_000), now_ms)
            tally.counted(2 * (min(now_ms, 5_000) + max(0, now_ms - 9_000)), now_ms)
            bridged.append(tally.total(now_ms)[1])
        self.assertEqual((any(bridged), any(bridged[20:])), (True, False))

    def expect_both_directions(self, digit_j: int, scale: float, steps: int, given: float = 1) -> None:
        bench, gross_j = Bench(counter=lambda total: total * given // digit_j * digit_j), 0.0
        with mock.patch.object(agent, "clock_ms", lambda: bench.now_ms), mock.patch.object(agent, "warn"), \
                mock.patch.object(os, "fdatasync"):
            unit, totals = agent.Agent(bench, self.path(), pool="north"), [0.0] * 20
            for step in range(steps):
                unit.expire(bench.now_ms)
                if step % 20 == 0:
                    watts = int(scale * (2_600, -900, 0, 1_700, -2_200)[step // 60 % 5]) * (step < steps - 200)
                    unit.handle(1, (step + 1, 0), pb.Command(boot_id=unit.boot_id, apply_by_ms=bench.now_ms + 1,
                                                             setpoint_w=watts, hold_ms=2_500))
                unit.report(0)
                totals.append(totals[-1] + bench.watts / 10)
                bench.now_ms, bench.joules, gross_j = bench.now_ms + 100, totals[-20], gross_j + abs(bench.watts) / 10
        records = unit.journal.records.values()
        self.assertAlmostEqual(sum(abs(record.delivered_w) * record.in_force_ms / 1000 for record in records),
                               given * gross_j, delta=0.01 * gross_j)

    def test_counters_have_each_direction_and_the_fall_and_outlast_a_restart(self) -> None:
        bench, path = Bench(), self.path()
        with mock.patch.object(agent, "clock_ms", lambda: bench.now_ms):
            unit = agent.Agent(bench, path, pool="north")
            for epoch, powers_w in (1, [-800] + [2_000] * 3 + [1_500] + [0] * 19 + [900]), (2, [1_000]):
                unit.handle(1, (epoch, 0), pb.Command(
                    boot_id=unit.boot_id, apply_by_ms=bench.now_ms + 1, setpoint_w=2_000, hold_ms=2_000))
                for watts in powers_w:
                    bench.now_ms, bench.joules = bench.now_ms + 500, bench.joules + watts / 2
                    unit.expire(bench.now_ms)
            report = unit.report(0)
        self.assertEqual([record.counters for record in agent.Journal(path).records.values()],
                         [pb.Counters(start_clock_ms=1, up_j=3_000, down_j=400)])
        self.assertEqual((report.records_held, report.open_record.in_force_ms, report.open_record.counters),
                         (1, 500, pb.Counters(start_clock_ms=12_501, up_j=500, fall_up_j=750)))

    def flagged(self, between: Callable[[Bench], None], watts: int) -> list[pb.Counters]:
        """Two commands of 2 s, 60 s apart, with a reboot before the second. The battery gives `watts` in between."""
        bench, path = Bench(), self.path()
        with mock.patch.object(agent, "clock_ms", lambda: bench.now_ms), mock.patch.object(agent, "warn"):
            for epoch in 1, 2:
                unit = agent.Agent(bench, path, pool="north")
                unit.handle(1, (epoch, 0), pb.Command(
                    boot_id=unit.boot_id, apply_by_ms=bench.now_ms + 1, setpoint_w=2_000, hold_ms=2_000))
                for step in range(124 if epoch == 1 else 4):
                    bench.now_ms, bench.joules = bench.now_ms + 500, bench.joules + (2_000 if step < 4 else watts) / 2
                    if (epoch, step) == (1, 3):
                        between(bench)
                    unit.report(0)
                bench.failing = range(0)
        return [record.counters for record in agent.Journal(path).records.values()]

    def test_a_battery_at_rest_gets_no_flags(self) -> None:
        self.assertEqual([(each.flags, each.doubt_j) for each in self.flagged(lambda _: None, 0)], [(0, 0), (0, 0)])

    def test_power_that_nobody_asked_for_is_flagged_with_its_direction(self) -> None:
        for watts, flag in (900, pb.Counters.UNCOUNTED_UP), (-900, pb.Counters.UNCOUNTED_DOWN):
            first, second = self.flagged(lambda _: None, watts)
            self.assertEqual((first.flags, second.flags), (0, flag))
            self.assertAlmostEqual(second.doubt_j, 900 * 50, delta=agent.Tally.STEP_J)

    def test_an_inverter_out_of_reach_is_flagged_as_unreleased_and_its_power_as_uncounted(self) -> None:
        first, second = self.flagged(lambda bench: setattr(bench, "failing", range(10**9)), 2_000)
        self.assertEqual((first.flags, second.flags), (pb.Counters.UNRELEASED, pb.Counters.UNCOUNTED_UP))
        self.assertGreaterEqual(second.doubt_j + second.fall_up_j, 2_000 * 60)

    def test_a_power_cut_loses_neither_the_open_record_nor_a_fall(self) -> None:
        bench, path = Bench(), self.path()
        with mock.patch.object(agent, "clock_ms", lambda: bench.now_ms):
            boots: dict[int, list[int]] = {1: [2_000] * 3, 2: [1_000] * 4 + [600], 0: [], 3: [0]}
            for epoch, powers_w in boots.items():
                unit = agent.Agent(bench, path, pool="north")
                unit.handle(1, (epoch, 0), pb.Command(
                    boot_id=unit.boot_id, apply_by_ms=bench.now_ms + 1, setpoint_w=2_000, hold_ms=2_000))
                for watts in powers_w:
                    bench.now_ms, bench.joules = bench.now_ms + 500, bench.joules + watts / 2
                    unit.expire(bench.now_ms)
            owed, = agent.Journal.of_pool(path, "south").owed()
            agent.Agent(agent.Absent(0), owed.path)
        self.assertEqual([record.counters for record in agent.Journal(owed.path).records.values()], [
            pb.Counters(start_clock_ms=1, up_j=3_000, cut_short=True), pb.Counters(start_clock_ms=1_501, up_j=2_000),
            pb.Counters(start_clock_ms=4_001, fall_up_j=300, cut_short=True)])

    def test_a_note_that_hangs_delays_no_report_and_no_end_of_a_hold(self) -> None:
        bench, path, released, waits = Bench(), self.path(), threading.Event(), []
        with mock.patch.object(agent, "clock_ms", lambda: bench.now_ms):
            unit = agent.Agent(bench, path, pool="north")
            unit.handle(1, (1, 0), pb.Command(boot_id=unit.boot_id, apply_by_ms=2, setpoint_w=2_000, hold_ms=3_000))
            with mock.patch.object(agent, "NOTE_WAIT_S", 0), \
                    mock.patch.object(bench, "steer", lambda _: released.set()), \
                    mock.patch.object(os, "fdatasync", lambda _: waits.append(released.wait(10))):
                for _ in range(6):
                    bench.now_ms += 500
                    unit.report(0)
                unit.journal.save_token(2)
        self.assertEqual(set(waits), {True})
        self.assertEqual([record.in_force_ms for record in agent.Journal(path).records.values()], [3_000])

    def test_a_record_that_hangs_keeps_no_setpoint_past_its_hold(self) -> None:
        bench, path, released, waits = Bench(), self.path(), threading.Event(), []

        def hang(_: int) -> None:
            bench.now_ms = 3_001
            waits.append(released.wait(10))

        with mock.patch.object(agent, "clock_ms", lambda: bench.now_ms):
            unit = agent.Agent(bench, path, pool="north")
            command = pb.Command(boot_id=unit.boot_id, apply_by_ms=2, setpoint_w=2_000, hold_ms=3_000)
            unit.handle(1, (1, 0), command)
            with mock.patch.object(bench, "steer", lambda watts: None if watts else released.set()), \
                    mock.patch.object(os, "fdatasync", hang):
                unit.handle(1, (2, 0), command)
        self.assertEqual(set(waits), {True})
        self.assertEqual([record.in_force_ms for record in agent.Journal(path).records.values()], [0, 3_000])

    def released(self) -> Path:
        return Path(shutil.copy(Path(__file__).with_name("samples") / "0.4.0.journal", self.path()))

    def assert_whole(self, journal: agent.Journal) -> None:
        self.assertEqual((journal.pool, journal.token), ("north", 1 << 40))
        self.assertEqual(list(journal.records.values()), [
            pb.DeliveryRecord(epoch=epoch, revision=3, delivered_w=-100 * epoch, in_force_ms=2_000,
                              first_since_boot=epoch == 1) for epoch in range(1, 5)])

    def test_a_released_journal_opens_whole_and_becomes_that_of_its_first_pool(self) -> None:
        path = self.released()
        self.assert_whole(agent.Journal.of_pool(path, "north"))
        self.assert_whole(agent.Journal(path))

    def test_each_pool_sees_only_its_own_token_and_records(self) -> None:
        path = self.released()
        agent.Journal.of_pool(path, "north")
        moved = agent.Journal.of_pool(path, "south")
        self.assertEqual((moved.token, moved.records), (0, {}))
        self.assert_whole(*moved.owed())
        self.assert_whole(agent.Journal.of_pool(path, "north"))


class BridgedCounter(unittest.TestCase):
    def test_a_counter_that_the_api_has_ceased_to_give_is_not_read(self) -> None:
        with mock.patch.object(threading, "Thread"):
            cloud = bridge.Cloud("", 10_000, 60_000, 100)
        cloud.last = {"delivered_j": 500.0}, 1_000
        with mock.patch.object(agent, "clock_ms", lambda: 1_500):
            self.assertEqual(cloud.delivered_joules(), 500)
        with mock.patch.object(agent, "clock_ms", lambda: 1_000 + bridge.OVERDUE_MS):
            self.assertRaises(TimeoutError, cloud.delivered_joules)


class FullDisk(unittest.TestCase):
    def test_an_agent_that_starts_on_one_has_its_records_and_waits_for_room(self) -> None:
        with tempfile.TemporaryDirectory() as folder, mock.patch.object(agent, "warn"):
            path = Path(folder) / "journal"
            _, before = Bench().play(path, 6)
            before.journal.await_note()
            with mock.patch.object(agent.Journal, "write", side_effect=OSError("no space")):
                unit = agent.Agent(Bench(), path, pool="north")
            self.assertTrue(unit.journal.records)
            self.assertEqual(list(unit.journal.records), list(before.journal.records))
            self.assertFalse(unit.journal.sound)
            unit.expire(agent.clock_ms())
            self.assertTrue(unit.journal.sound)


if __name__ == "__main__":
    unittest.main()
