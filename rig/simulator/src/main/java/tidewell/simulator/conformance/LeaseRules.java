package tidewell.simulator.conformance;

import static tidewell.simulator.conformance.Finding.require;

import tidewell.agent.Agent;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Report;

/** The rule for an agent that takes keep-alives. */
final class LeaseRules {
    private static final int LEASE_MILLIS = 5_000;
    private static final int TOLERANCE_MILLIS = 500;

    private LeaseRules() {}

    static void keepAlive(Probe probe) throws InterruptedException {
        if (!probe.nextReport().getTakesKeepAlives()) {
            throw Finding.skipped("it does not set takes_keep_alives, so every renewal is a command");
        }
        extendsOnlyWithinTheHold(probe);
        refusesBadOnes(probe);
    }

    private static void extendsOnlyWithinTheHold(Probe probe) throws InterruptedException {
        long command = probe.nextEpoch(0);
        Report leased = probe.apply(command, probe.command().setLeaseMs(LEASE_MILLIS));
        long appliedMillis = leased.getClockMs() - leased.getAppliedAgeMs();
        require(
                Math.abs(endMillis(leased) - appliedMillis - LEASE_MILLIS) <= TOLERANCE_MILLIS,
                "hold_left_ms is not what is left of the lease");

        probe.sendReceipt(command - 1);
        probe.send(command + 1, keeping(probe, command).setLeaseMs(2 * Agent.MAX_HOLD_MILLIS));
        Report kept = probe.expect(
                probe.answerMillis(), report -> Probe.stampOf(report) == command + 1, "it refused a good keep-alive");
        require(Probe.recordOf(command, kept).isEmpty() || kept.getHoldLeftMs() == 0, "a keep-alive closed a record");
        require(
                kept.getHoldLeftMs() == 0
                        || Math.abs(endMillis(kept) - appliedMillis - Agent.MAX_HOLD_MILLIS) <= TOLERANCE_MILLIS,
                "a long keep-alive did not end with its command's hold");
    }

    /** All are sent at once, since any that is applied shows in the next report. */
    private static void refusesBadOnes(Probe probe) throws InterruptedException {
        long command = probe.nextEpoch(0);
        probe.send(command, probe.command().setLeaseMs(LEASE_MILLIS));
        probe.send(command + 1, keeping(probe, command - 1));
        probe.send(command + 2, keeping(probe, command).setApplyByMs(1));
        probe.send(
                command + 3,
                keeping(probe, command).setBootId(probe.nodes.last().report().getBootId() + 1));
        probe.send(probe.firstHolder(), probe.token() - 1, command + 4, keeping(probe, command));
        probe.send(probe.firstHolder(), probe.raiseToken(), command + 5, keeping(probe, command));
        long applied = Probe.stampOf(probe.settledReport());
        require(applied != command + 1, "it applied a keep-alive for another command");
        require(applied != command + 2, "it applied a keep-alive after its deadline");
        require(applied != command + 3, "it applied a keep-alive for another boot");
        require(applied < command + 4, "it applied a keep-alive with another token than its command's");

        long brief = probe.nextEpoch(0);
        probe.send(brief, probe.command().setLeaseMs(1));
        Thread.sleep(TOLERANCE_MILLIS);
        probe.send(brief + 1, keeping(probe, brief));
        Report after = probe.settledReport();
        require(
                Probe.stampOf(after) == brief && after.getSetpointW() == 0,
                "a setpoint outlasted its lease, or was revived");
    }

    private static Command.Builder keeping(Probe probe, long stamp) {
        return probe.commandNow(0)
                .clearSetpointW()
                .setKeepsEpoch(Stamp.epoch(stamp))
                .setKeepsRevision(Stamp.revision(stamp))
                .setLeaseMs(LEASE_MILLIS);
    }

    private static long endMillis(Report report) {
        return report.getClockMs() + report.getHoldLeftMs();
    }
}
