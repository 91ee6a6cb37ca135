package tidewell.planner.model;

import java.nio.FloatBuffer;
import java.util.Arrays;

/**
 * What the meters prove of some units' summed power over the last seconds: at each tick a least and a most, and the
 * variance of both. All are sums, so the proofs of a pool's shards add up to the pool's.
 */
public final class Proof {
    public static final int TICK_MILLIS = 250;

    /** Proves nothing. */
    public static final Proof NONE = atRest(0, 0);

    /** A normal error is beyond this once in 4,000. */
    public static final double SURE_DEVIATIONS = 3.5;

    /** A tick mixes readings from this long before and after it, and a data sheet's lag may be off by as much. */
    public static final int BLUR_MILLIS = 500;

    private static final int READING_MILLIS = 500;
    private static final int[] TICKS_AVERAGED = {1, 4, 8};
    /** The readings of idle units sum to less than this share of their nameplates. */
    private static final double IDLE_SHARE = 0.001;

    private static final int COUNTED = 4;
    private static final int UNHEARD = 5;
    private static final int UNSURE_ABOVE = 6;
    private static final int UNSURE_BELOW = 7;
    private static final int COLUMNS = 8;

    private final long startMillis;
    private final long readMillis;
    private final double[] leastWatts;
    private final double[] mostWatts;
    private final double[] noise;
    private final double[] variance;

    /** The best guess, by the units' energy counters. It proves nothing, and is not finite where it is unknown. */
    private final double[] countedWatts;

    /** The nameplates of the units that no reading covers. It is not finite where it is unknown. */
    private final double[] unheardWatts;

    // How much of each bound is only there in case readings that have come do not show the power.
    private final double[] unsureAboveWatts;
    private final double[] unsureBelowWatts;

    /** How high power has been, and how low. */
    public record Extremes(double highWatts, double lowWatts) {}

    /**
     * Takes over the arrays, which have a value for each tick from a time on.
     *
     * @param noise the part of the variance that is drawn anew with each reading, and so averages out
     * @param variance the rest
     */
    public Proof(long startMillis, double[] leastWatts, double[] mostWatts, double[] noise, double[] variance) {
        this(startMillis, new double[][] {
            leastWatts,
            mostWatts,
            noise,
            variance,
            unknown(leastWatts.length),
            new double[leastWatts.length],
            new double[leastWatts.length],
            new double[leastWatts.length]
        });
    }

    private Proof(long startMillis, double[][] columns) {
        this(startMillis, columns, startMillis + (long) columns[0].length * TICK_MILLIS);
    }

    private Proof(long startMillis, double[][] columns, long readMillis) {
        this.startMillis = startMillis;
        this.readMillis = readMillis;
        leastWatts = columns[0];
        mostWatts = columns[1];
        noise = columns[2];
        variance = columns[3];
        countedWatts = columns[COUNTED];
        unheardWatts = columns[UNHEARD];
        unsureAboveWatts = columns[UNSURE_ABOVE];
        unsureBelowWatts = columns[UNSURE_BELOW];
    }

    private static double[] unknown(int ticks) {
        double[] watts = new double[ticks];
        Arrays.fill(watts, Double.POSITIVE_INFINITY);
        return watts;
    }

    /** With the counted power from its first tick on, unless that has too few ticks. */
    public Proof withCounted(double[] watts) {
        return with(COUNTED, watts);
    }

    /** The same for the nameplates of the units that no reading covers. */
    public Proof withUnheard(double[] watts) {
        return with(UNHEARD, watts);
    }

    public double[] unheardWatts() {
        return unheardWatts.clone();
    }

    /** With the parts of its bounds that only doubt the readings. Ticks that they lack have none. */
    public Proof withUnsure(double[] aboveWatts, double[] belowWatts) {
        return with(UNSURE_ABOVE, Arrays.copyOf(aboveWatts, ticks()))
                .with(UNSURE_BELOW, Arrays.copyOf(belowWatts, ticks()));
    }

    /** That part in the direction of the sign. */
    public double[] unsureWatts(int sign) {
        return (sign > 0 ? unsureAboveWatts : unsureBelowWatts).clone();
    }

    private Proof with(int column, double[] watts) {
        double[][] columns = columns();
        columns[column] = watts.length < ticks() ? unknown(ticks()) : Arrays.copyOf(watts, ticks());
        return new Proof(startMillis, columns, readMillis);
    }

    /** Of units that are known to have had no power. */
    public static Proof atRest(long startMillis, int ticks) {
        return new Proof(startMillis, new double[COLUMNS][ticks]);
    }

    /** The same, if this much may flow besides. */
    public Proof with(StrayPower stray) {
        double[][] columns = columns();
        columns[0] = Arrays.stream(leastWatts)
                .map(watts -> watts - stray.downWatts())
                .toArray();
        columns[1] =
                Arrays.stream(mostWatts).map(watts -> watts + stray.upWatts()).toArray();
        return new Proof(startMillis, columns, readMillis);
    }

    /** The same beside units of this nameplate that no reading covers, and whose sum is between these two. */
    public Proof besideUnread(double least, double most, double nameplateWatts) {
        double[][] columns = columns();
        columns[0] = plus(leastWatts, least);
        columns[1] = plus(mostWatts, most);
        columns[UNHEARD] = plus(unheardWatts, nameplateWatts);
        // No counter speaks for them, so there is no hindsight while they may have a load.
        columns[COUNTED] =
                plus(countedWatts, most - least > IDLE_SHARE * nameplateWatts ? Double.POSITIVE_INFINITY : 0);
        return new Proof(startMillis, columns, readMillis);
    }

    private static double[] plus(double[] values, double each) {
        return Arrays.stream(values).map(value -> value + each).toArray();
    }

    public static Proof fromFloats(long startMillis, float[] floats) {
        int ticks = floats.length / UNHEARD;
        double[][] columns = new double[COLUMNS][ticks];
        for (int i = 0; i < UNHEARD * ticks; i++) {
            columns[i / ticks][i % ticks] = floats[i];
        }
        return new Proof(startMillis, columns);
    }

    /** For {@link #fromFloats}: all columns before {@link #unheardWatts}. */
    public float[] toFloats() {
        var floats = FloatBuffer.allocate(UNHEARD * ticks());
        Arrays.stream(columns(), 0, UNHEARD)
                .flatMapToDouble(Arrays::stream)
                .forEach(value -> floats.put((float) value));
        return floats.array();
    }

    private double[][] columns() {
        return new double[][] {
            leastWatts, mostWatts, noise, variance, countedWatts, unheardWatts, unsureAboveWatts, unsureBelowWatts
        };
    }

    public long startMillis() {
        return startMillis;
    }

    /** The units that answer have been read up to this time. Later bounds take it that none has begun to give power of its own. */
    public long readMillis() {
        return readMillis;
    }

    public Proof readUntil(long millis) {
        return new Proof(startMillis, columns(), millis);
    }

    public int ticks() {
        return leastWatts.length;
    }

    public long endMillis() {
        return startMillis + (ticks() - 1L) * TICK_MILLIS;
    }

    /** A deadline can be far longer than a proof. */
    public boolean reachesBackTo(long millis) {
        return startMillis <= millis;
    }

    /** The same on a clock that is ahead of this one's by something between these two. */
    public Proof shifted(long leastMillis, long mostMillis) {
        return leastMillis == mostMillis
                ? new Proof(startMillis + leastMillis, columns(), readMillis + leastMillis)
                : new Proof(
                        startMillis + mostMillis,
                        worst(startMillis, endMillis() - (mostMillis - leastMillis), mostMillis - leastMillis),
                        readMillis + leastMillis);
    }

    /** The proof of both groups of units together, for the time that both cover. */
    public Proof plus(Proof other) {
        long skippedTicks = Math.max(0, Math.ceilDiv(other.startMillis - startMillis, TICK_MILLIS));
        long fromMillis = startMillis + skippedTicks * TICK_MILLIS;
        long toMillis = Math.min(endMillis(), other.endMillis());
        double[][] sums = worst(fromMillis, toMillis, 0);
        double[][] others = other.worst(fromMillis, toMillis, 0);
        for (int column = 0; column < COLUMNS; column++) {
            for (int tick = 0; tick < sums[column].length; tick++) {
                sums[column][tick] += others[column][tick];
            }
        }
        return new Proof(fromMillis, sums, Math.min(readMillis, other.readMillis));
    }

    /** For ticks between two times, the least least and the greatest of the rest, from each tick to so much after it. */
    private double[][] worst(long fromMillis, long toMillis, long widthMillis) {
        int ticks = (int) Math.clamp(Math.floorDiv(toMillis - fromMillis, TICK_MILLIS) + 1, 0, ticks());
        double[][] columns = columns();
        double[][] worst = new double[COLUMNS][ticks];
        for (int column = 0; column < COLUMNS; column++) {
            double sign = column == 0 ? -1 : 1;
            for (int tick = 0; tick < ticks; tick++) {
                double first = (double) (fromMillis - startMillis) / TICK_MILLIS + tick;
                double last = first + (double) widthMillis / TICK_MILLIS;
                double most = Math.max(sign * at(columns[column], first), sign * at(columns[column], last));
                for (int between = (int) first + 1; between < last; between++) {
                    most = Math.max(most, sign * columns[column][between]);
                }
                worst[column][tick] = sign * most;
            }
        }
        return worst;
    }

    private static double at(double[] values, double tick) {
        int before = Math.min((int) tick, values.length - 1);
        int after = Math.min(before + 1, values.length - 1);
        return values[before] + (tick - before) * (values[after] - values[before]);
    }

    /** What is proved of a span of time. A mean over ticks proves an instant among them. */
    public Extremes extremes(long fromMillis, long toMillis) {
        double highWatts = Double.NEGATIVE_INFINITY;
        double lowWatts = Double.POSITIVE_INFINITY;
        long first = firstWithin(fromMillis);
        long last = lastWithin(toMillis);
        for (int ticks : TICKS_AVERAGED) {
            double readings = Math.max(1, (double) ticks * TICK_MILLIS / READING_MILLIS);
            for (long start = first; start + ticks - 1 <= last; start++) {
                double doubtWatts = SURE_DEVIATIONS
                        * Math.sqrt(Math.max(0, mean(noise, start, ticks) / readings + mean(variance, start, ticks)));
                highWatts = Math.max(highWatts, mean(leastWatts, start, ticks) - doubtWatts);
                lowWatts = Math.min(lowWatts, mean(mostWatts, start, ticks) + doubtWatts);
            }
        }
        return new Extremes(highWatts, lowWatts);
    }

    /** The most that was unheard at the ticks which {@link #extremes} goes by. It is not finite if that is unknown. */
    public double unheardWatts(long fromMillis, long toMillis) {
        double watts = 0;
        for (long tick = firstWithin(fromMillis); tick <= lastWithin(toMillis); tick++) {
            watts = Math.max(watts, unheardWatts[(int) tick]);
        }
        return watts;
    }

    private long firstWithin(long fromMillis) {
        return Math.max(0, Math.floorDiv(fromMillis + BLUR_MILLIS - startMillis, TICK_MILLIS) + 1);
    }

    private long lastWithin(long toMillis) {
        return Math.min(ticks() - 1, Math.floorDiv(toMillis - BLUR_MILLIS - startMillis, TICK_MILLIS));
    }

    /** The highest and lowest that power may have been in a span of time. It is anything, if the span is not covered. */
    public Extremes possible(long fromMillis, long toMillis) {
        long first = Math.ceilDiv(fromMillis - startMillis, TICK_MILLIS);
        long last = Math.floorDiv(toMillis - startMillis, TICK_MILLIS);
        if (first < 0 || first > last || last >= ticks()) {
            return new Extremes(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);
        }
        double highWatts = Double.NEGATIVE_INFINITY;
        double lowWatts = Double.POSITIVE_INFINITY;
        for (int tick = (int) first; tick <= last; tick++) {
            double doubtWatts = SURE_DEVIATIONS * Math.sqrt(Math.max(0, noise[tick] + variance[tick]));
            highWatts = Math.max(highWatts, mostWatts[tick] + doubtWatts);
            lowWatts = Math.min(lowWatts, leastWatts[tick] - doubtWatts);
        }
        return new Extremes(highWatts, lowWatts);
    }

    /**
     * How far the readings of a span stay from a target, taken at their word: by the middle of the bounds that they would have if
     * none were doubted, but for units that are silent or yet to be read. It is 0 if the span is not covered.
     */
    public double readGapWatts(double targetWatts, long fromMillis, long toMillis) {
        return gapWatts(targetWatts, fromMillis, toMillis, true);
    }

    /** The same, if those units too are at the middle of their bounds. */
    public double middleGapWatts(double targetWatts, long fromMillis, long toMillis) {
        return gapWatts(targetWatts, fromMillis, toMillis, false);
    }

    private double gapWatts(double targetWatts, long fromMillis, long toMillis, boolean unreadMayHelp) {
        long first = Math.ceilDiv(fromMillis - startMillis, TICK_MILLIS);
        long last = Math.floorDiv(toMillis - startMillis, TICK_MILLIS);
        if (first < 0 || first > last || last >= ticks()) {
            return 0;
        }
        double highWatts = Double.NEGATIVE_INFINITY;
        double lowWatts = Double.POSITIVE_INFINITY;
        for (int tick = (int) first; tick <= last; tick++) {
            double readMostWatts = mostWatts[tick] - unsureAboveWatts[tick];
            double middleWatts = (leastWatts[tick] + unsureBelowWatts[tick] + readMostWatts) / 2;
            double openWatts = unreadMayHelp ? Math.max(0, readMostWatts - middleWatts) : 0;
            if (startMillis + (long) tick * TICK_MILLIS <= readMillis) {
                // A silent unit has given between nothing and what it was told.
                openWatts = Math.min(openWatts, unheardWatts[tick] / 2);
            }
            highWatts = Math.max(highWatts, middleWatts + openWatts);
            lowWatts = Math.min(lowWatts, middleWatts - openWatts);
        }
        return Math.max(0, targetWatts - highWatts) + Math.min(0, targetWatts - lowWatts);
    }

    /** It is not finite if it is not known. */
    public double countedAt(long millis) {
        return millis < startMillis || millis > endMillis()
                ? Double.NaN
                : at(countedWatts, (double) (millis - startMillis) / TICK_MILLIS);
    }

    /** How high and low the counted power was within a span. Low is above high if that is not known. */
    public Extremes counted(long fromMillis, long toMillis) {
        int first = Math.clamp(Math.ceilDiv(fromMillis - startMillis, TICK_MILLIS), 0, ticks());
        int end = Math.clamp(Math.floorDiv(toMillis - startMillis, TICK_MILLIS) + 1, first, ticks());
        var counted =
                Arrays.stream(countedWatts, first, end).filter(Double::isFinite).summaryStatistics();
        return new Extremes(counted.getMax(), counted.getMin());
    }

    private static double mean(double[] values, long start, int ticks) {
        double sum = 0;
        for (int tick = (int) start; tick < start + ticks; tick++) {
            sum += values[tick];
        }
        return sum / ticks;
    }
}
