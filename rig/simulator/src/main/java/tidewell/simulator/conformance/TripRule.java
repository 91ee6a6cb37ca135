package tidewell.simulator.conformance;

import tidewell.agent.Agent;
import tidewell.protocol.unit.Report;

/** An agent that outlives its inverter says at once that the power is gone. */
final class TripRule {
    /** For the bench to trip the inverter, and the agent to see it. It is well short of the slowest pace. */
    private static final long AT_ONCE_MILLIS = 3_000;

    private TripRule() {}

    static void trip(Probe probe) throws InterruptedException {
        probe.subject.trip(false);
        if (isOut(probe.nextReport())) {
            throw Finding.untested("its inverter was out before the trip");
        }
        try {
            probe.apply(probe.nextEpoch(0), probe.command().setPaceMs(Agent.MAX_PERIOD_MILLIS));
            long bootId = probe.expect(
                            Agent.MAX_PERIOD_MILLIS + probe.answerMillis(), _ -> true, "it has stopped reporting")
                    .getBootId();
            probe.subject.trip(true);
            Report told = probe.expect(
                    AT_ONCE_MILLIS, TripRule::isOut, "it did not report limits of 0, or withdrawn, at once");
            Finding.require(told.getBootId() == bootId, "it rebooted with its inverter");
        } finally {
            probe.subject.trip(false);
            // The other rules count on the shortest period.
            probe.apply(probe.nextEpoch(0), probe.commandNow(1).setSetpointW(0));
        }
        probe.expect(probe.subject.returnMillis(), report -> !isOut(report), "it stays out after the trip has ended");
    }

    /** With a charge of 0 as well, the zeros would stand for "unknown". */
    private static boolean isOut(Report report) {
        return report.getWithdrawn()
                || (report.hasDischargeLimitW()
                        && report.hasChargeLimitW()
                        && report.getDischargeLimitW() == 0
                        && report.getChargeLimitW() == 0
                        && report.getChargePct() != 0);
    }
}
