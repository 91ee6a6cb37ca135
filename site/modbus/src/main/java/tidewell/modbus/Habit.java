package tidewell.modbus;

import java.util.DoubleSummaryStatistics;
import java.util.stream.DoubleStream;

/**
 * What an inverter's own control has been seen to do about its house, from the medians of its rests. It is believed
 * only between what was seen, since a reserve, a limit or a threshold may lie just beyond. The meter has its own sign.
 */
final class Habit {
    private final long settleMillis;

    /** The battery's powers with which it has held the meter at zero, since it last let that stay elsewhere. */
    private FollowedPowers followed = new FollowedPowers();

    /** What it has let the meter show, since its battery last changed. */
    private DoubleSummaryStatistics ignored = new DoubleSummaryStatistics();

    /** The battery's powers since then, which differ by little. */
    private DoubleSummaryStatistics steady = new DoubleSummaryStatistics();

    private double meterWatts = Double.NaN;
    private double batteryWatts;
    private final ZeroPoint zero = new ZeroPoint();
    private double chargePercent = Double.NaN;
    private boolean follows;
    private long restedMillis;
    /** For how long the meter has shown what the inverter may still be about to answer. */
    private long newMillis;

    private boolean clear = true;

    Habit(long settleMillis) {
        this.settleMillis = settleMillis;
    }

    /** @param percent NaN if it is not known */
    void charged(double percent, long nowMillis) {
        chargePercent = percent;
        followed.age(percent, nowMillis);
    }

    /** @param slackWatts less is noise */
    void rested(double batteryWatts, double meterNowWatts, double slackWatts, long nowMillis) {
        long millis = nowMillis - restedMillis;
        restedMillis = nowMillis;
        meterWatts = meterNowWatts;
        this.batteryWatts = batteryWatts;
        steady.accept(batteryWatts);
        if (spread(steady) > slackWatts) {
            steady = DoubleStream.of(batteryWatts).summaryStatistics();
            ignored = new DoubleSummaryStatistics();
        }
        boolean atZero = Math.abs(meterWatts) <= slackWatts;
        boolean isNew = !atZero && beyond(ignored, meterWatts) > slackWatts;
        newMillis = isNew && millis <= Delivery.FRESH_MILLIS ? newMillis + millis : 0;
        clear = !isNew || newMillis >= settleMillis;
        if (atZero) {
            zero.add(meterWatts);
            followed.add(batteryWatts, chargePercent, nowMillis);
            ignored.accept(meterWatts);
        } else if (isNew && clear) {
            followed = new FollowedPowers();
            ignored.accept(meterWatts);
            newMillis = 0;
        }
        follows = spread(followed.ever()) > 2 * slackWatts;
    }

    /** Its charging may taper, whatever its limits say. An unknown charge counts as such. */
    boolean isNearlyFull() {
        return Double.isNaN(chargePercent) || chargePercent > 100 - FollowedPowers.TAPER_PERCENT;
    }

    /** The meter was read at the last rest. */
    boolean isMetered() {
        return !Double.isNaN(meterWatts);
    }

    /** False while the meter shows something new, which the inverter may be about to answer. */
    boolean isClear() {
        return clear;
    }

    /** It has held the meter at zero through a change of the house. */
    boolean follows() {
        return follows;
    }

    /** What it holds the meter at. */
    ZeroPoint zero() {
        return zero;
    }

    /** How far this power of the battery is from any with which it has lately followed. */
    double unfollowedWatts(double batteryWatts) {
        return beyond(followed.believed(), batteryWatts);
    }

    /** By how much it might leave the power of its last rest, if the meter would show this with that power. */
    double mayMoveWatts(double wouldShowWatts) {
        return ignored.getCount() > 0
                ? beyond(ignored, wouldShowWatts) + spread(steady)
                : Math.max(Math.abs(wouldShowWatts), Math.abs(wouldShowWatts - meterWatts));
    }

    /** The battery's power at the last rest. */
    double batteryWatts() {
        return batteryWatts;
    }

    private static double spread(DoubleSummaryStatistics seen) {
        return seen.getMax() - seen.getMin();
    }

    /** Infinite if nothing was seen. */
    private static double beyond(DoubleSummaryStatistics seen, double watts) {
        return Math.max(0, Math.max(seen.getMin() - watts, watts - seen.getMax()));
    }
}
