package tidewell.simulator.conformance;

import tidewell.common.RevertTimes;
import tidewell.protocol.Reverts;
import tidewell.protocol.unit.Report;

/** A dead agent's setpoint ends when its reports said that it would. Only a meter on the bench can show that. */
final class RevertRule {
    /** For an inverter to reach a setpoint, or its baseline. */
    private static final int SETTLE_MILLIS = 5_000;

    private static final int HOLD_MILLIS = 8_000;
    private static final int LOOK_MILLIS = 100;

    private RevertRule() {}

    static void revert(Probe probe) throws InterruptedException {
        Report report = probe.nextReport();
        String stated = "it states revert_ms %s and command_delay_ms %s"
                .formatted(
                        RevertTimes.shown(report.getRevertMs()), Integer.toUnsignedString(report.getCommandDelayMs()));
        if (report.getRevertMs() == Reverts.NEVER) {
            throw Finding.skipped(stated + ", so it gets load only within its pool's unfenced_kw");
        }
        if (probe.subject.trueWatts().isEmpty()) {
            throw Finding.skipped(stated + ", which nothing checks: see --power");
        }
        long delayMillis = Integer.toUnsignedLong(report.getCommandDelayMs());
        probe.apply(probe.nextEpoch(0), probe.command(HOLD_MILLIS));
        long holdEndsNanos = System.nanoTime() + HOLD_MILLIS * 1_000_000L;
        if (!awaitLoad(true, probe, Math.min(delayMillis + SETTLE_MILLIS, HOLD_MILLIS))) {
            throw Finding.untested("the file of --power does not show the setpoint");
        }
        probe.subject.powerOff();
        long leftMillis = (holdEndsNanos - System.nanoTime()) / 1_000_000
                + Reverts.outlastMillis(report.getRevertMs(), report.getCommandDelayMs());
        boolean ended = awaitLoad(false, probe, leftMillis + SETTLE_MILLIS);
        probe.bootAgain();
        Finding.require(ended, stated + ", and its inverter kept a setpoint for longer once the agent was dead");
    }

    private static boolean awaitLoad(boolean loaded, Probe probe, long millis) throws InterruptedException {
        long endNanos = System.nanoTime() + millis * 1_000_000;
        while ((probe.subject.trueWatts().orElseThrow() > probe.watts / 2.0) != loaded) {
            if (System.nanoTime() - endNanos > 0) {
                return false;
            }
            Thread.sleep(LOOK_MILLIS);
        }
        return true;
    }
}
