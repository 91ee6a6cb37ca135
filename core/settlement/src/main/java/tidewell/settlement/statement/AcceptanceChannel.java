package tidewell.settlement.statement;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The German operators' settlement of aFRR in one direction, second by second and in whole kilowatts, as in force
 * since October 2021. The other direction is the same with the signs turned.
 *
 * @param acceptedKw the delivery that is paid (zuteilbarer Akzeptanzwert)
 * @param lackingKw the delivery whose lack is penalised (zuteilbare Untererfuellung)
 */
record AcceptanceChannel(long[] lowerKw, long[] upperKw, long[] acceptedKw, long[] lackingKw) {
    private static final int REACTION_SECONDS = 31;
    private static final int RAMP_SECONDS = 270;
    private static final long MIN_RAMP_KW = 1_000;
    private static final double TOLERANCE = 0.05;
    /** A lack is forgiven until it fills more than the tolerated share of this many seconds. */
    private static final int GRACE_SECONDS = 300;

    private static final int TURN_SECONDS = 66;

    /** @param productChange the seconds at which a four-hour product begins */
    static AcceptanceChannel of(long[] setpointKw, long[] measuredKw, IntPredicate productChange) {
        boolean[] handingOver = handingOver(setpointKw, productChange);
        long[] upperKw = upperEdge(setpointKw, handingOver);
        long[] lowerKw = turned(upperEdge(turned(setpointKw), handingOver));
        return new AcceptanceChannel(lowerKw, upperKw, new long[0], new long[0]).settling(setpointKw, measuredKw);
    }

    /** The same channel, for other measurements. */
    AcceptanceChannel settling(long[] setpointKw, long[] measuredKw) {
        var channel = new AcceptanceChannel(lowerKw, upperKw, new long[upperKw.length], new long[upperKw.length]);
        channel.settle(setpointKw, measuredKw);
        return channel;
    }

    static long[] turned(long[] values) {
        return Arrays.stream(values).map(value -> -value).toArray();
    }

    private void settle(long[] setpointKw, long[] measuredKw) {
        // What was asked for and not yet delivered may still be made good while the call lasts.
        long accountKw = 0;
        boolean[] lacks = new boolean[upperKw.length];
        int recentLacks = 0;
        for (int t = 1; t < upperKw.length; t++) {
            long insideKw = Math.max(0, Math.min(measuredKw[t], upperKw[t]));
            long owedKw = Math.max(0, setpointKw[t]) + accountKw;
            acceptedKw[t] = Math.min(owedKw, insideKw);
            accountKw = upperKw[t] > 0 ? Math.max(0, owedKw - Math.max(acceptedKw[t], lowerKw[t])) : 0;
            long lackKw = (long) Math.rint(lowerKw[t] * (1 - TOLERANCE)) - insideKw;
            lacks[t] = lackKw > 0;
            recentLacks += (lacks[t] ? 1 : 0) - (t >= GRACE_SECONDS && lacks[t - GRACE_SECONDS] ? 1 : 0);
            lackingKw[t] = lacks[t] && recentLacks > TOLERANCE * GRACE_SECONDS ? lackKw : 0;
        }
    }

    private static long[] upperEdge(long[] setpointKw, boolean[] handingOver) {
        long[] edgeKw = new long[setpointKw.length];
        for (int t = 0; t < edgeKw.length; t++) {
            long recentKw = highest(setpointKw, t - REACTION_SECONDS, t);
            edgeKw[t] = recentKw;
            if (t >= REACTION_SECONDS) {
                long earlierKw = highest(setpointKw, t - REACTION_SECONDS - RAMP_SECONDS, t - REACTION_SECONDS);
                double stepKw = (double) Math.max(MIN_RAMP_KW, Math.abs(earlierKw - recentKw)) / RAMP_SECONDS;
                edgeKw[t] = Math.max(recentKw, edgeKw[t - 1] - (long) Math.rint(stepKw));
            }
            edgeKw[t] = handingOver[t] ? Math.max(0, edgeKw[t]) : edgeKw[t];
        }
        return edgeKw;
    }

    /** While the call of an ended product is ramped out, the channel reaches to zero. */
    private static boolean[] handingOver(long[] setpointKw, IntPredicate productChange) {
        boolean[] handingOver = new boolean[setpointKw.length];
        for (int start = 1; start < setpointKw.length; start++) {
            if (productChange.test(start)) {
                int end = Math.min(setpointKw.length, start + REACTION_SECONDS + RAMP_SECONDS);
                for (int t = start; t < end && stillFalling(setpointKw, t); t++) {
                    handingOver[t] = t > start;
                }
            }
        }
        return handingOver;
    }

    private static boolean stillFalling(long[] setpointKw, int t) {
        return Long.signum(setpointKw[t]) == Long.signum(setpointKw[t - 1])
                && Arrays.stream(setpointKw, t, Math.min(setpointKw.length, t + TURN_SECONDS + 1))
                        .anyMatch(later -> Math.abs(later) < Math.abs(setpointKw[t]));
    }

    private static long highest(long[] values, int from, int through) {
        long highest = Long.MIN_VALUE;
        for (int t = Math.max(0, from); t <= through; t++) {
            highest = Math.max(highest, values[t]);
        }
        return highest;
    }
}
