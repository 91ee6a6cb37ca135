package tidewell.simulator.conformance;

import static tidewell.simulator.conformance.Finding.require;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import tidewell.agent.Agent;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/** The rules about metering, delivery records and reboots. */
final class RecordRules {
    /** The slowest home batteries take this long to settle. */
    private static final long SETTLE_MILLIS = 15_000;

    /** Some stand still for so long before their power changes sign. */
    private static final long REVERSAL_MILLIS = 30_000;

    /** Of the setpoint. Less may be what an idle inverter draws. */
    private static final double WORKING_SHARE = 0.1;

    private static final long RENEW_MILLIS = 3_000;

    private static final int BACKLOG = Agent.MAX_RECORDS_PER_REPORT + 6;

    private RecordRules() {}

    static void meter(Probe probe) throws InterruptedException {
        inEachDirection(probe, _ -> {});
    }

    /** Checks a record of each. Discharging comes last, as other rules need it, and is judged though it cannot charge. */
    static void inEachDirection(Probe probe, Consumer<DeliveryRecord> check) throws InterruptedException {
        Optional<DeliveryRecord> charged = deliver(probe, -probe.watts);
        charged.ifPresent(check);
        check.accept(deliver(probe, probe.watts).orElseThrow(() -> nowhereNear(probe.watts)));
        if (charged.isEmpty()) {
            throw Finding.untested("it did not charge with " + probe.watts + " W");
        }
    }

    private static Finding nowhereNear(int watts) {
        return Finding.broken("delivered_w came nowhere near a setpoint of " + watts + " W. Check its sign and unit");
    }

    /** When a battery that was seen to work against this setpoint must have ended its wait. */
    private static long reversedMillis(Probe probe, int watts) {
        return probe.nodes.heard().stream()
                .filter(heard -> (heard.report().getDeliveredW()
                                        + (double) heard.report().getBaselineW())
                                / watts
                        < -WORKING_SHARE)
                .mapToLong(heard -> heard.atMillis() + REVERSAL_MILLIS)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** Empty if the battery stands still. */
    private static Optional<DeliveryRecord> deliver(Probe probe, int watts) throws InterruptedException {
        long stamp = probe.nextEpoch(0);
        probe.send(stamp, probe.command().setSetpointW(watts));
        probe.sendReceipt(stamp - 1);
        long startMillis = StandIn.nowMillis() + probe.answerMillis();
        Predicate<Report> stands = report -> Math.abs(report.getDeliveredW()) < probe.watts / 2;
        Optional<Report> near = Optional.empty();
        while (near.isEmpty()) {
            boolean still = stands.test(probe.nodes.last().report());
            long freeMillis = still ? Math.max(startMillis, reversedMillis(probe, watts)) : startMillis;
            if (StandIn.nowMillis() > Math.min(freeMillis, startMillis + REVERSAL_MILLIS) + SETTLE_MILLIS) {
                if (still) {
                    return Optional.empty();
                }
                throw nowhereNear(watts);
            }
            probe.send(++stamp, probe.commandNow(Agent.MAX_HOLD_MILLIS).setSetpointW(watts));
            near = probe.await(
                    RENEW_MILLIS,
                    report -> report.getSetpointW() == watts
                            && Math.abs(report.getDeliveredW() - watts) < probe.watts / 2);
        }
        Report running = near.get();
        require(
                Integer.toUnsignedLong(running.getMeterErrorPermille()) < 1_000,
                "meter_error_permille is 100% or more");
        require(running.getChargePct() >= 0 && running.getChargePct() <= 100, "charge_pct is not a percentage");
        probe.send(++stamp, probe.commandNow(Agent.MAX_HOLD_MILLIS).setSetpointW(watts));
        probe.settledReport();
        probe.apply(stamp + 1, probe.command(1).setSetpointW(watts));
        Report stopped = probe.expect(
                SETTLE_MILLIS + probe.answerMillis(),
                report -> report.hasDeliveredW() && stands.test(report),
                "it went on delivering after the hold");
        DeliveryRecord record = Probe.recordOf(stamp, stopped)
                .orElseThrow(() -> Finding.untested("it made no record to compare with its meter"));
        double share = (double) record.getDeliveredW() / watts;
        require(
                share > 0 && share < 1.5,
                "it recorded a mean of " + record.getDeliveredW() + " W under a setpoint of " + watts + " W");
        return Optional.of(record);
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
        expectOnly(probe, first, 4, "a receipt did not remove just the records up to its own");
        probe.sendReceipt(first + 3, probe.otherBootId());
        require(probe.settledReport().getRecordsCount() == 4, "it acted on a receipt for another boot");
        probe.send(
                first,
                probe.command()
                        .setBootId(probe.otherBootId())
                        .setStoredEpoch(Stamp.epoch(first))
                        .setStoredRevision(3));
        require(probe.settledReport().getRecordsCount() == 4, "it acted on the receipt in a command for another boot");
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
        List<Integer> marks = probe.marks();
        probe.raiseToken();
        long closed = probe.applyAfresh(Agent.MAX_HOLD_MILLIS);
        Report before = probe.apply(closed + 1, probe.command());
        Report after = probe.reboot();
        require(after.getBootId() != before.getBootId(), "its boot id is the same after a power cut");
        require(after.getEpoch() == 0 && after.getSetpointW() == 0, "it still reports a command from before the boot");
        probe.sendReceipt(closed - 1);
        require(Probe.recordOf(closed, probe.settledReport()).isPresent(), "it lost a closed record");
        probe.expectRefusal(
                marks,
                probe.token() - 1,
                probe.nextEpoch(0),
                probe.command(),
                "a lower token than it saw before the boot");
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
