package tidewell.dispatch.overload;

/** Whether a node's ticks stay later than a limit, and do not just wait for a burst of work or a stall. */
final class LastingLateness {
    /** It begins once under the first share of ticks is punctual, and lasts until the second is. */
    private static final double STARVED_SHARE = 1 / 3.0;

    private static final double RECOVERED_SHARE = 2 / 3.0;

    /** It begins at once on a node that ticks for this long and does not catch up. A share would take seconds to show that. */
    private static final int SWAMPED_MILLIS = 600;

    private static final int LONGEST_STEP_MILLIS = 100;

    private final int limitMillis;
    private final PunctualShare punctual;
    private final Shedding shedding =
            new Shedding(CpuStrain.FIRST_DEEP_RELIEF_MILLIS, CpuStrain.LONGEST_DEEP_RELIEF_MILLIS);
    private long behindMillis;
    private long tickedMillis;

    LastingLateness(int limitMillis) {
        this.limitMillis = limitMillis;
        punctual = new PunctualShare(limitMillis);
    }

    /** @param lateOnAverage more than one round of ticks has been late */
    void ticked(long plannedMillis, long nowMillis, boolean lateOnAverage) {
        long lateMillis = nowMillis - plannedMillis;
        boolean behind = lateMillis >= Math.max(limitMillis, CpuStrain.MOST_LATE_MILLIS);
        // A tick that was planned after the last one ran did not wait in the same stall.
        int stepMillis = behindMillis > 0 && plannedMillis > tickedMillis && lateMillis > SWAMPED_MILLIS
                ? SWAMPED_MILLIS / 2
                : LONGEST_STEP_MILLIS;
        behindMillis = behind ? behindMillis + Math.clamp(nowMillis - tickedMillis, 0, stepMillis) : 0;
        tickedMillis = nowMillis;
        punctual.ticked(lateMillis, nowMillis);
        boolean mostAreLate =
                holds(nowMillis) ? punctual.get() < RECOVERED_SHARE : lateOnAverage && punctual.get() < STARVED_SHARE;
        if (lateMillis >= limitMillis && (mostAreLate || isSwamped())) {
            shedding.prolong(lateMillis, nowMillis);
        }
    }

    void prolong(long lateMillis, long nowMillis) {
        shedding.prolong(lateMillis, nowMillis);
    }

    /** What is shed for it outlasts this. */
    boolean goesOn(long nowMillis) {
        return holds(nowMillis) && punctual.get() < RECOVERED_SHARE;
    }

    boolean isSwamped() {
        return behindMillis >= SWAMPED_MILLIS;
    }

    /** Any thread may ask. */
    boolean holds(long nowMillis) {
        return shedding.lasts(nowMillis);
    }
}
