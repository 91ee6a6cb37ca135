package tidewell.agent;

import java.util.OptionalInt;

/**
 * Measures how much sooner an energy counter shows a change of power than the readings do: the delay by which its power
 * best explains theirs. Both are smoothed first, since a reading is a mean over its span.
 */
final class CounterLead {
    private static final int TICK_MILLIS = 250;
    private static final float SMOOTHING_SHARE = TICK_MILLIS / 2_000f;

    /** Readings are compared this much later, since the counter may be the later of the two. */
    private static final int WAITED_TICKS = 1_000 / TICK_MILLIS;

    private static final int DELAYS = WAITED_TICKS + CounterFit.LONGEST_SECONDS * 1_000 / TICK_MILLIS + 1;

    /** Of the rated span. Nothing is learned while power changes by less, which noise can do. */
    private static final double TELLING_SHARE = 0.01;

    /** Until the readings show a change, the best delay is the time since the counter did. So it must stand this long. */
    private static final int STANDING_TICKS = 4_000 / TICK_MILLIS;

    private static final float MEMORY = 0.999f;

    /** Smoothed watts by tick, as rings. */
    private final float[] counted = new float[DELAYS];

    private final float[] read = new float[WAITED_TICKS + 1];
    private final float[] misses = new float[DELAYS];
    private int tick;
    private long leftMillis;
    private double countedJoules;
    private double readJoules;
    private int standingDelay;
    private int standingTicks;
    private OptionalInt millis = OptionalInt.empty();

    /** What each has shown of the same time. */
    void see(double moreCountedJoules, double moreReadJoules, long spanMillis, double spanWatts) {
        for (long rest = Math.min(spanMillis, DELAYS * TICK_MILLIS); rest > 0; ) {
            long part = Math.min(rest, TICK_MILLIS - leftMillis);
            countedJoules += moreCountedJoules * (double) part / (double) spanMillis;
            readJoules += moreReadJoules * (double) part / (double) spanMillis;
            rest -= part;
            leftMillis = (leftMillis + part) % TICK_MILLIS;
            if (leftMillis == 0) {
                endTick(spanWatts);
            }
        }
    }

    private void endTick(double spanWatts) {
        tick = (tick + 1) % (counted.length * read.length);
        smooth(counted, countedJoules);
        smooth(read, readJoules);
        countedJoules = readJoules = 0;
        float readWatts = ago(read, WAITED_TICKS);
        double changeWatts =
                Math.max(Math.abs(ago(counted, 0) - readWatts), Math.abs(ago(counted, DELAYS - 1) - readWatts));
        if (changeWatts <= TELLING_SHARE * spanWatts) {
            return;
        }
        int best = 0;
        for (int delay = 0; delay < DELAYS; delay++) {
            float miss = ago(counted, delay) - readWatts;
            misses[delay] = MEMORY * misses[delay] + miss * miss;
            best = misses[delay] < misses[best] ? delay : best;
        }
        if (Math.abs(best - standingDelay) > 1) {
            standingDelay = best;
            standingTicks = 0;
        } else if (++standingTicks >= STANDING_TICKS) {
            // Each change makes records overlap, or leaves a gap between them.
            millis = OptionalInt.of((best - WAITED_TICKS) * TICK_MILLIS);
            standingDelay = best;
            standingTicks = 0;
        }
    }

    private void smooth(float[] ring, double joules) {
        float before = ago(ring, 1);
        ring[tick % ring.length] = before + SMOOTHING_SHARE * ((float) (joules * 1_000 / TICK_MILLIS) - before);
    }

    private float ago(float[] ring, int ticks) {
        return ring[Math.floorMod(tick - ticks, ring.length)];
    }

    OptionalInt millis() {
        return millis;
    }
}
