package tidewell.simulator.conformance;

import static tidewell.simulator.conformance.Finding.require;

import java.util.List;
import tidewell.agent.Agent;
import tidewell.protocol.Counted;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/** The rule for an agent with counters. */
final class CounterRules {
    private CounterRules() {}

    static void counters(Probe probe) throws InterruptedException {
        long first = probe.applyAfresh(Agent.MAX_HOLD_MILLIS);
        Report running = probe.apply(first + 1, probe.command());
        probe.apply(first + 2, probe.command(1));
        Report idle = probe.settledReport();
        List<DeliveryRecord> made = RecordRules.recordsFrom(first, idle);
        if (!running.hasOpenRecord() && made.stream().noneMatch(DeliveryRecord::hasCounters)) {
            throw Finding.skipped("it has no counters, so part of its pay is modelled, and a reboot loses a record");
        }
        if (made.size() != 3 || running.getHoldLeftMs() == 0) {
            throw Finding.untested("it did not report a command in force, and then a record for each");
        }
        made.forEach(CounterRules::expectSound);
        for (int i = 1; i < made.size(); i++) {
            expectInOrder(made.get(i - 1), made.get(i));
        }
        expectOpen(running, made.get(1));
        require(!idle.hasOpenRecord(), "it reports an open_record with no command in force");
        require(
                idle.hasRecordsHeld() && idle.getRecordsHeld() == idle.getRecordsCount(),
                "records_held is not the number of its records");
        RecordRules.inEachDirection(probe, CounterRules::expectSound);
    }

    private static void expectSound(DeliveryRecord record) {
        require(record.hasCounters(), "a record lacks its counters");
        require(!record.getCounters().getCutShort(), "it set cut_short with no reboot");
        require(
                Counted.of(record).fitsMean(record.getDeliveredW(), record.getInForceMs()),
                "up_j less down_j is not the record's energy in joules");
    }

    private static void expectInOrder(DeliveryRecord earlier, DeliveryRecord later) {
        long gapMillis = later.getCounters().getStartClockMs()
                - earlier.getCounters().getStartClockMs()
                - earlier.getInForceMs();
        require(gapMillis >= -Counted.ROUNDING_MILLIS, "by start_clock_ms a record began before the last had ended");
        require(
                gapMillis > 0 || Counted.of(later).fall().gross() == 0,
                "it counted a fall before a command that replaced another");
    }

    private static void expectOpen(Report running, DeliveryRecord closed) {
        DeliveryRecord open = running.getOpenRecord();
        require(Probe.stampOf(open) == Probe.stampOf(closed), "open_record is not that of the command in force");
        expectSound(open);
        require(
                Math.abs(open.getInForceMs() - running.getAppliedAgeMs()) <= Counted.ROUNDING_MILLIS,
                "open_record does not reach up to the report");
        require(
                Math.abs(running.getClockMs()
                                - running.getAppliedAgeMs()
                                - closed.getCounters().getStartClockMs())
                        <= Counted.ROUNDING_MILLIS,
                "start_clock_ms is not its clock as it applied the command");
    }
}
