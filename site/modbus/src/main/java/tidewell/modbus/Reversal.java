package tidewell.modbus;

import java.util.OptionalDouble;

/** Some batteries stand still for a while before their power changes sign. That says nothing of their own control. */
final class Reversal {
    static final long LONGEST_MILLIS = 30_000;

    /** Of the baseline. Less power is standstill. */
    private static final double MOVING_SHARE = 0.1;

    /** An inverter that stands still may show this much of its own draw and noise. */
    private static final double STANDBY_WATTS = 200;

    private long untilMillis = Long.MIN_VALUE;
    private boolean standing;

    /** It may be steered against its baseline now, by too little to show or by an earlier agent. */
    void mayBeAgainst(long nowMillis) {
        untilMillis = nowMillis + LONGEST_MILLIS;
    }

    /** @param steered a setpoint can show in this reading */
    void see(double totalWatts, OptionalDouble baselineWatts, boolean steered, long nowMillis) {
        standing = Math.abs(totalWatts) < leastMovingWatts(baselineWatts);
        if (!standing) {
            boolean against = steered && totalWatts * baselineWatts.orElse(-totalWatts) < 0;
            untilMillis = against ? nowMillis + LONGEST_MILLIS : Long.MIN_VALUE;
        }
    }

    private static double leastMovingWatts(OptionalDouble baselineWatts) {
        if (baselineWatts.isEmpty()) {
            return STANDBY_WATTS;
        }
        double watts = Math.abs(baselineWatts.getAsDouble());
        return Math.max(MOVING_SHARE * watts, Math.min(watts / 2, STANDBY_WATTS));
    }

    /** It was last steered against its baseline, and may be waiting to return. */
    boolean mayBeWaiting(long nowMillis) {
        return standing && nowMillis < untilMillis;
    }
}
