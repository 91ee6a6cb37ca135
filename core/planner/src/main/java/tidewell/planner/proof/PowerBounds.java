package tidewell.planner.proof;

import java.util.Arrays;
import tidewell.planner.control.UnitTable;
import tidewell.planner.estimate.Evidence;
import tidewell.planner.estimate.SentCommands;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.UnitLink;

/**
 * What the meters prove of the pool's power over the last seconds, as a least and a most at each tick. Nothing here
 * rests on a presumption: a unit that has not reported since a tick may have tripped, or obeyed any command.
 */
public final class PowerBounds implements Evidence {
    private static final double TICK_SECONDS = 0.25;
    private static final int TICKS = 64;
    private static final double SURE_DEVIATIONS = 3.5;

    /**
     * How far power strays from a straight line between two readings, as a share of the ground that it covers. A unit
     * that settles at once strays by the whole of this, and one with this time constant by half.
     */
    private static final double CURVE_SHARE = 0.45;

    private static final double CURVE_TAU_SECONDS = 0.17;

    private static final int[] TICKS_AVERAGED = {1, 4, 8};

    public final KnownCommands commands = new KnownCommands();

    private final double[] least = new double[TICKS];
    private final double[] most = new double[TICKS];
    private final double[] variance = new double[TICKS];

    private final Envelope envelope = new Envelope();

    // As of the last reckoning: the same with the units that had not reported since each tick, and the steps in their
    // part.
    private final double[] leastReckoned = new double[TICKS];
    private final double[] mostReckoned = new double[TICKS];
    private final double[] leastFrom = new double[TICKS];
    private final double[] mostFrom = new double[TICKS];

    private long newestTick = Long.MIN_VALUE / 2;
    private long reckonedTick = Long.MIN_VALUE / 2;

    /** The highest that power has surely been, and the lowest. */
    record Extremes(double highWatts, double lowWatts) {}

    public void advanceTo(double nowSeconds) {
        commands.listening(nowSeconds);
        long tick = tickBefore(nowSeconds);
        for (long fresh = Math.max(newestTick, tick - TICKS) + 1; fresh <= tick; fresh++) {
            least[index(fresh)] = most[index(fresh)] = variance[index(fresh)] = 0;
        }
        newestTick = Math.max(newestTick, tick);
    }

    @Override
    public boolean knowsCommands(TrackedUnit unit, long stamp, double appliedSeconds) {
        return commands.applied(stamp, appliedSeconds)
                && (unit.link.isTimed() || commands.isCurrent(unit.link.heardSeconds()));
    }

    @Override
    public void seen(
            TrackedUnit unit, double fromSeconds, double fromLeastWatts, double fromMostWatts, double turnedWatts) {
        if (fromLeastWatts == 0
                && fromMostWatts == 0
                && turnedWatts == 0
                && unit.leastWatts() == 0
                && unit.mostWatts() == 0) {
            return;
        }
        double toSeconds = unit.link.reportSeconds();
        double movedWatts =
                Math.max(Math.abs(unit.leastWatts() - fromLeastWatts), Math.abs(unit.mostWatts() - fromMostWatts));
        double curveWatts = (movedWatts + turnedWatts)
                * CURVE_SHARE
                / (1 + Math.min(2, unit.response.leastTauSeconds() * (1 / CURVE_TAU_SECONDS)));
        double perSecond = 1 / (toSeconds - fromSeconds);
        for (long tick = tickAfter(fromSeconds), last = lastTick(toSeconds); tick <= last; tick++) {
            double share = (tick * TICK_SECONDS - fromSeconds) * perSecond;
            least[index(tick)] += fromLeastWatts + share * (unit.leastWatts() - fromLeastWatts);
            most[index(tick)] += fromMostWatts + share * (unit.mostWatts() - fromMostWatts);
            variance[index(tick)] += 0.7 * unit.noiseWatts() * unit.noiseWatts() + curveWatts * curveWatts;
        }
    }

    @Override
    public void unseen(TrackedUnit unit, boolean commandsKnown, double fromSeconds, double toSeconds) {
        envelope.of(unit, fromSeconds, commandsKnown ? unknownUntilSeconds(unit, fromSeconds) : toSeconds);
        if (!envelope.isEmpty()) {
            long lastInFull = lastTick(Math.min(toSeconds, envelope.endSeconds()));
            for (long tick = tickAfter(fromSeconds); tick <= lastInFull; tick++) {
                least[index(tick)] += envelope.leastWatts();
                most[index(tick)] += envelope.mostWatts();
            }
            fade(toSeconds, least, most);
        }
    }

    /** Allows for what each unit may have done since its newest report. {@link #extremes} rests on this. */
    public void reckon(UnitTable table, double nowSeconds, double listenedSeconds) {
        advanceTo(nowSeconds);
        for (double[] sums : new double[][] {leastReckoned, mostReckoned, leastFrom, mostFrom}) {
            Arrays.fill(sums, 0);
        }
        for (int slot = 0; slot < table.rows(); slot++) {
            if (table.isAnswering(slot, listenedSeconds)
                    && table.is(slot, UnitTable.TIMED)
                    && !table.is(slot, UnitTable.DEAF)) {
                step(
                        table.seconds(slot, UnitTable.REPORTED),
                        table.value(slot, UnitTable.LEAST_WATTS),
                        table.value(slot, UnitTable.MOST_WATTS));
            } else {
                missed(table.unit(slot));
            }
        }
        double leastWatts = 0;
        double mostWatts = 0;
        for (long tick = newestTick - TICKS + 1; tick <= newestTick; tick++) {
            leastWatts += leastFrom[index(tick)];
            mostWatts += mostFrom[index(tick)];
            leastReckoned[index(tick)] += leastWatts + least[index(tick)];
            mostReckoned[index(tick)] += mostWatts + most[index(tick)];
        }
        reckonedTick = lastTick(commands.completeUntilSeconds());
    }

    /** Moves the bounds of every tick after a time. */
    private void step(double afterSeconds, double leastWatts, double mostWatts) {
        long tick = tickAfter(afterSeconds);
        if (tick <= newestTick) {
            leastFrom[index(tick)] += leastWatts;
            mostFrom[index(tick)] += mostWatts;
        }
    }

    private void missed(TrackedUnit unit) {
        double fromSeconds = unit.link.reportSeconds();
        envelope.of(unit, fromSeconds, unknownUntilSeconds(unit, fromSeconds));
        if (!envelope.isEmpty()) {
            step(fromSeconds, envelope.leastWatts(), envelope.mostWatts());
            step(envelope.endSeconds(), -envelope.leastWatts(), -envelope.mostWatts());
            fade(newestTick * TICK_SECONDS, leastReckoned, mostReckoned);
        }
    }

    /** Adds what is left of the envelope after its end. */
    private void fade(double toSeconds, double[] leastSums, double[] mostSums) {
        if (envelope.endSeconds() < toSeconds) {
            long last = lastTick(Math.min(toSeconds, envelope.restSeconds()));
            for (long tick = tickAfter(envelope.endSeconds()); tick <= last; tick++) {
                double share = envelope.share(tick * TICK_SECONDS);
                leastSums[index(tick)] += share * envelope.leastWatts();
                mostSums[index(tick)] += share * envelope.mostWatts();
            }
        }
    }

    /** Until when a unit may be under a command that was never known here, or that a seeming reboot made it forget. */
    private double unknownUntilSeconds(TrackedUnit unit, double reportSeconds) {
        double fenceSeconds = unit.link.fenceSeconds();
        double missedUntilSeconds =
                commands.missedSeconds() + fenceSeconds + SentCommands.LONGEST_RENEWAL_SECONDS + fenceSeconds;
        if (!unit.link.isTimed()) {
            return Math.max(missedUntilSeconds, unit.commands.forgottenUntilSeconds());
        }
        return reportSeconds < commands.missedSeconds() + unit.link.latencySeconds()
                ? missedUntilSeconds
                : Double.NEGATIVE_INFINITY;
    }

    /** What is proved of a span of time, as of the last reckoning. A mean over ticks proves an instant among them. */
    Extremes extremes(double fromSeconds, double toSeconds) {
        double highWatts = Double.NEGATIVE_INFINITY;
        double lowWatts = Double.POSITIVE_INFINITY;
        // A tick mixes readings from a report period either side of it.
        long first = tickAfter(fromSeconds + UnitLink.REPORT_PERIOD_SECONDS);
        long last = Math.min(tickBefore(toSeconds - UnitLink.REPORT_PERIOD_SECONDS), reckonedTick);
        for (int ticks : TICKS_AVERAGED) {
            for (long start = first; start + ticks - 1 <= last; start++) {
                double readings = Math.max(1, ticks * TICK_SECONDS / UnitLink.REPORT_PERIOD_SECONDS);
                double doubtWatts = SURE_DEVIATIONS * Math.sqrt(mean(variance, start, ticks) / readings);
                highWatts = Math.max(highWatts, mean(leastReckoned, start, ticks) - doubtWatts);
                lowWatts = Math.min(lowWatts, mean(mostReckoned, start, ticks) + doubtWatts);
            }
        }
        return new Extremes(highWatts, lowWatts);
    }

    private static double mean(double[] values, long start, int ticks) {
        double sum = 0;
        for (long tick = start; tick < start + ticks; tick++) {
            sum += values[index(tick)];
        }
        return sum / ticks;
    }

    private long tickAfter(double seconds) {
        return Math.max(tickBefore(seconds), newestTick - TICKS) + 1;
    }

    private long lastTick(double seconds) {
        return Math.min(tickBefore(seconds), newestTick);
    }

    private static long tickBefore(double seconds) {
        return (long) Math.floor(seconds * (1 / TICK_SECONDS));
    }

    private static int index(long tick) {
        return (int) (tick & (TICKS - 1));
    }
}
