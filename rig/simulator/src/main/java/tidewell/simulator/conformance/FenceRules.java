package tidewell.simulator.conformance;

import static tidewell.simulator.conformance.Finding.require;

import java.util.List;
import tidewell.agent.Agent;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/** The rules about which commands are applied, and for how long. */
final class FenceRules {
    private static final int SHORT_HOLD_MILLIS = 1_500;
    private static final int HOLD_TOLERANCE_MILLIS = 500;
    private static final long OUTAGE_MILLIS = 3_000;

    private FenceRules() {}

    static void apply(Probe probe) throws InterruptedException {
        long stamp = probe.nextEpoch(2);
        probe.send(stamp, probe.command());
        Report report = probe.expect(
                probe.answerMillis(),
                next -> Probe.stampOf(next) == stamp,
                "no report named the command's epoch and revision. Its journal must be empty when the test starts");
        require(
                report.getSetpointW() == probe.setpointWatts(),
                "it reports a setpoint of " + report.getSetpointW() + " W");
        long holdMillis = (long) report.getAppliedAgeMs() + report.getHoldLeftMs();
        require(
                Math.abs(holdMillis - Agent.MAX_HOLD_MILLIS) <= HOLD_TOLERANCE_MILLIS,
                "applied_age_ms and hold_left_ms add up to " + holdMillis + ", not to the command's hold");
    }

    static void order(Probe probe) throws InterruptedException {
        List<Integer> marks = probe.marks();
        long earlierEpoch = probe.nextEpoch(9);
        long stamp = probe.nextEpoch(5);
        probe.apply(stamp, probe.command());
        probe.expectRefusal(marks, probe.token(), stamp - marks.size(), probe.command(), "an earlier revision");
        probe.expectRefusal(marks, probe.raiseToken(), earlierEpoch, probe.command(), "an earlier epoch");
        probe.send(stamp + 1, probe.command());
        probe.expect(
                probe.answerMillis(),
                report -> Probe.stampOf(report) == stamp + 1,
                "it did not apply a later revision of the same epoch");
    }

    static void copies(Probe probe) throws InterruptedException {
        long stamp = probe.applyAfresh(Agent.MAX_HOLD_MILLIS);
        Thread.sleep(2 * HOLD_TOLERANCE_MILLIS);
        Command.Builder copy = probe.commandNow(Agent.MAX_HOLD_MILLIS);
        long copiedMillis = probe.clockMillis();
        probe.nodes.holders().forEach(holder -> probe.send(holder, probe.token(), stamp, copy));
        Report after = probe.settledReport();
        require(
                appliedMillis(after) < copiedMillis - HOLD_TOLERANCE_MILLIS
                        && Probe.recordOf(stamp, after).stream()
                                .allMatch(record ->
                                        record.getInForceMs() > Agent.MAX_HOLD_MILLIS - HOLD_TOLERANCE_MILLIS),
                "it applied a copy of the command in force");
    }

    static void token(Probe probe) throws InterruptedException {
        List<Integer> marks = probe.marks();
        probe.expectObedience();
        probe.expectRefusal(
                marks, probe.token() - 1, probe.nextEpoch(0), probe.command(), "a command with a lower token");
        probe.send(
                probe.firstHolder(),
                probe.raiseToken(),
                probe.nextEpoch(0),
                probe.command().setApplyByMs(0));
        probe.expectRefusal(
                marks,
                probe.token() - 1,
                probe.nextEpoch(0),
                probe.command(),
                "a command with a lower token than that of one which it had refused");
        probe.expectObedience();
    }

    static void deadline(Probe probe) throws InterruptedException {
        List<Integer> marks = probe.marks();
        probe.expectObedience();
        long passedMillis = probe.nextReport().getClockMs();
        Command.Builder late = probe.command().setApplyByMs(passedMillis);
        probe.expectRefusal(marks, probe.token(), probe.nextEpoch(0), late, "a command after its apply_by_ms");
        probe.expectObedience();
    }

    static void bootId(Probe probe) throws InterruptedException {
        List<Integer> marks = probe.marks();
        probe.expectObedience();
        Command.Builder command = probe.command().setBootId(probe.otherBootId());
        probe.expectRefusal(marks, probe.token(), probe.nextEpoch(0), command, "a command for another boot");
        probe.expectObedience();
    }

    static void hold(Probe probe) throws InterruptedException {
        Report endless = probe.apply(probe.nextEpoch(0), probe.command(60_000));
        require(endless.getHoldLeftMs() <= Agent.MAX_HOLD_MILLIS, "it took a hold of more than 10 s");
        long stamp = probe.applyAfresh(SHORT_HOLD_MILLIS);
        probe.ports.cut();
        Thread.sleep(OUTAGE_MILLIS);
        probe.ports.mend();
        Report back = probe.expect(probe.reconnectMillis(), _ -> true, "it did not reconnect after an outage");
        require(back.getSetpointW() == 0 && back.getHoldLeftMs() == 0, "its setpoint outlasted the hold");
        probe.sendReceipt(stamp - 1);
        DeliveryRecord record = probe.await(
                        probe.answerMillis(),
                        report -> Probe.recordOf(stamp, report).isPresent())
                .flatMap(report -> Probe.recordOf(stamp, report))
                .orElseThrow(() -> Finding.untested("it made no record that shows when the setpoint ended"));
        require(
                Math.abs(record.getInForceMs() - SHORT_HOLD_MILLIS) <= HOLD_TOLERANCE_MILLIS,
                "with its links down, a hold of " + SHORT_HOLD_MILLIS + " ms lasted " + record.getInForceMs() + " ms");
    }

    private static long appliedMillis(Report report) {
        return report.getClockMs() - report.getAppliedAgeMs();
    }
}
