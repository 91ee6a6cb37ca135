package tidewell.dispatch;

import tidewell.protocol.log.Setpoints;

/**
 * Relieves a replica whose machine is full, which shows as ticks that run late. Units are asked for half as many
 * reports, and a shard's corrections leave time to read them. Dropping reports instead saves only their last step, and makes units look absent, which brings more work.
 */
final class Strain {
    static final int FIRST_RELIEF_MILLIS = 30_000;

    private static final int LONGEST_RELIEF_MILLIS = 480_000;

    private static final double STRAINED_LATE_MILLIS = 40;

    /** One stall, however long, is not a full machine. */
    private static final int MOST_LATE_MILLIS = 150;

    private static final double NEWEST_TICK_WEIGHT = 0.1;

    private static final int QUICKEST_PACE_MILLIS = 500;

    /** Any slower, and a target could not be proved by its deadline. */
    private static final int SLOWEST_PACE_MILLIS = 2_000;

    /** A shard's grants are counted from its news, which must not wait much longer. */
    private static final int LONGEST_REST_MILLIS = 250;

    private double lateMillis;
    private long restEndsMillis = Long.MIN_VALUE;
    private long reliefMillis = FIRST_RELIEF_MILLIS;
    private long reliefEndsMillis = Long.MIN_VALUE;

    /** Strain that comes back soon after a relief was only hidden by it, so the next lasts twice as long. */
    void ticked(long plannedMillis, long nowMillis) {
        lateMillis += NEWEST_TICK_WEIGHT * (Math.clamp(nowMillis - plannedMillis, 0, MOST_LATE_MILLIS) - lateMillis);
        if (lateMillis < STRAINED_LATE_MILLIS) {
            return;
        }
        if (nowMillis >= reliefEndsMillis) {
            boolean back = nowMillis < reliefEndsMillis + FIRST_RELIEF_MILLIS;
            reliefMillis = back ? Math.min(2 * reliefMillis, LONGEST_RELIEF_MILLIS) : FIRST_RELIEF_MILLIS;
        }
        reliefEndsMillis = nowMillis + reliefMillis;
    }

    boolean isFelt(long nowMillis) {
        return nowMillis < reliefEndsMillis;
    }

    /** Work that walks all units is followed by twice as long for reports, or a slow tick would run into the next. */
    void worked(long fromMillis, long toMillis) {
        restEndsMillis =
                Math.max(restEndsMillis, toMillis + Math.min(2 * (toMillis - fromMillis), LONGEST_REST_MILLIS));
    }

    boolean wantsRest(long nowMillis) {
        return isFelt(nowMillis) && nowMillis < restEndsMillis;
    }

    Setpoints paced(Setpoints planned, long nowMillis) {
        if (!isFelt(nowMillis)) {
            return planned;
        }
        var paced = planned.toBuilder();
        for (int i = 0; i < planned.getPaceMsCount(); i++) {
            int paceMillis = Math.max(planned.getPaceMs(i), QUICKEST_PACE_MILLIS);
            paced.setPaceMs(i, Math.max(paceMillis, Math.min(2 * paceMillis, SLOWEST_PACE_MILLIS)));
        }
        return paced.build();
    }
}
