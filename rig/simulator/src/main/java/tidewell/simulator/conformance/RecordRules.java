package tidewell.simulator.conformance;

import static tidewell.simulator.conformance.Finding.require;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import tidewell.agent.Agent;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/** The rules about metering, delivery records and reboots. */
final class RecordRules {
    /** The slowest home batteries take this long to settle. */
    private static final long SETTLE_MILLIS = 15_000;

    private static final long RENEW_MILLIS = 3_000;

    private static final int BACKLOG = Agent.MAX_RECORDS_PER_REPORT + 6;

    private RecordRules() {}

    static void meter(Probe probe) throws InterruptedException {
        long stamp = probe.applyAfresh(Agent.MAX_HOLD_MILLIS);
        long endMillis = StandIn.nowMillis() + SETTLE_MILLIS + probe.answerMillis();
        Optional<Report> near = Optional.empty();
        while (near.isEmpty() && StandIn.nowMillis() < endMillis) {
            probe.send(++stamp, probe.commandNow(Agent.MAX_HOLD_MILLIS));
            near = probe.await(
                    RENEW_MILLIS, report -> Math.abs(report.getDeliveredW() - probe.watts) < probe.watts / 2);
        }
        Report running = near.orElseThrow(() -> Finding.broken(
                "delivered_w came nowhere near a setpoint of " + probe.watts + " W. Check its sign and unit"));
        require(
                Integer.toUnsignedLong(running.getMeterErrorPermille()) < 1_000,
                "meter_error_permille is 100% or more");
        require(running.getChargePct() >= 0 && running.getChargePct() <= 100, "charge_pct is not a percentage");
        probe.send(++stamp, probe.commandNow(Agent.MAX_HOLD_MILLIS));
        probe.settledReport();
        probe.apply(stamp + 1, probe.command(1));
        Report stopped = probe.expect(
                SETTLE_MILLIS + probe.answerMillis(),
                report -> report.hasDeliveredW() && Math.abs(report.getDeliveredW()) < probe.watts / 2,
                "it went on delivering after the hold");
        int meanWatts = Probe.recordOf(stamp, stopped)
                .orElseThrow(() -> Finding.untested("it made no record to compare with its meter"))
                .getDeliveredW();
        require(
                meanWatts > 0 && meanWatts < probe.watts * 3 / 2,
                "it recorded a mean of " + meanWatts + " W under a setpoint of " + probe.watts + " W");
    }

    static void records(Probe probe) throws InterruptedException {
        long first = probe.applyAfresh(Agent.MAX_HOLD_MILLIS);
        probe.apply(first + 1, probe.command());
        probe.apply(first + 2, probe.command(1));
        List<DeliveryRecord> made = recordsFrom(first, probe.settledReport());
        require(
                made.stream().map(Probe::stampOf).toList().equals(List.of(first, first + 1, first + 2)),
                "three commands did not leave three records, in order, in every report");
        require(!made.getLast().getFirstSinceBoot(), "it set first_since_boot on a later record");
        require(recordsFrom(first, probe.settledReport()).equals(made), "its records changed with no receipt");
    }

    static void receipts(Probe probe) throws InterruptedException {
        long first = leaveRecords(probe, 4);
        probe.sendReceipt(first + 1);
        expectOnly(probe, first + 2, 2, "a receipt did not remove just the records up to its own");
        var refused = probe.command()
                .setApplyByMs(0)
                .setStoredEpoch(Stamp.epoch(first))
                .setStoredRevision(2);
        probe.send(first, refused);
        expectOnly(probe, first + 3, 1, "it did not act on the receipt in a command that it refused");
    }

    static void backlog(Probe probe) throws InterruptedException {
        long first = leaveRecords(probe, BACKLOG);
        int most = Agent.MAX_RECORDS_PER_REPORT;
        expectOnly(
                probe, first, most, "a report did not carry just the oldest " + most + " of " + BACKLOG + " records");
        probe.sendReceipt(first + most - 1);
        expectOnly(probe, first + most, BACKLOG - most, "the rest of its backlog did not follow");
    }

    static void reboot(Probe probe) throws InterruptedException {
        probe.raiseToken();
        long closed = probe.applyAfresh(Agent.MAX_HOLD_MILLIS);
        Report before = probe.apply(closed + 1, probe.command());
        Report after = probe.reboot();
        require(after.getBootId() != before.getBootId(), "its boot id is the same after a power cut");
        require(after.getEpoch() == 0 && after.getSetpointW() == 0, "it still reports a command from before the boot");
        probe.sendReceipt(closed - 1);
        require(Probe.recordOf(closed, probe.settledReport()).isPresent(), "it lost a closed record");
        probe.expectRefusal(
                probe.token() - 1, probe.nextEpoch(0), probe.command(), "a lower token than it saw before the boot");
        long first = probe.nextEpoch(0);
        probe.apply(first, probe.command(1));
        require(
                Probe.recordOf(first, probe.settledReport())
                        .filter(DeliveryRecord::getFirstSinceBoot)
                        .isPresent(),
                "the first record after the boot lacks first_since_boot");
    }

    /** Leaves the agent idle, with this many unacknowledged records of one epoch. Returns the first one's stamp. */
    private static long leaveRecords(Probe probe, int count) throws InterruptedException {
        long first = probe.applyAfresh(Agent.MAX_HOLD_MILLIS);
        for (int revision = 1; revision < count - 1; revision++) {
            probe.send(first + revision, probe.command());
        }
        probe.apply(first + count - 1, probe.command(1));
        return first;
    }

    private static void expectOnly(Probe probe, long first, int count, String otherwise) throws InterruptedException {
        List<Long> stamps = LongStream.range(first, first + count).boxed().toList();
        probe.expect(probe.answerMillis(), report -> Probe.recordsIn(report).equals(stamps), otherwise);
    }

    static List<DeliveryRecord> recordsFrom(long first, Report report) {
        return report.getRecordsList().stream()
                .filter(record -> Probe.stampOf(record) >= first)
                .toList();
    }
}
