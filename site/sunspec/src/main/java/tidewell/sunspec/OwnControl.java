package tidewell.sunspec;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * What an inverter would be doing without its setpoint. None of its own registers shows that, so it is known only from
 * a site meter, or because the inverter has no control of its own.
 *
 * <p>"Steered" power is what a setpoint holds: that of the AC terminals, or else the battery's. The "house" is all that
 * this power and the import serve together.
 */
final class OwnControl {
    /** Of the rating. Less is noise, or what an inverter draws for itself. */
    private static final double SLACK_SHARE = 0.02;

    private static final double LEAST_SLACK_WATTS = 100;
    private static final int SLACKS_OF_A_STEP = 3;

    private record Seen(double watts, long millis) {}

    private final long windowMillis;
    private final MeterTrial trial;
    private final Habit habit;
    private final Median latest = new Median(3);
    private final Median atRest = new Median(Delivery.BASELINE_READINGS);
    private final Standing register = new Standing();
    /** The steered power that was read or asked for, as far back as the meter may lag. */
    private final Deque<Seen> lately = new ArrayDeque<>();

    private boolean hasNone;
    private boolean belied;
    private boolean sawAHouse;
    private double slackWatts = LEAST_SLACK_WATTS;
    private double meterWatts = Double.NaN;
    private double restMeterWatts = Double.NaN;
    private double steeredWatts;
    private long seenMillis;

    // The last readings at rest, which give the house once the meter's sign is known.
    private double fromWatts;
    private double fromMeterWatts = Double.NaN;
    private double houseWatts = Double.NaN;

    OwnControl(Options options) {
        hasNone = !options.hasOwnControl();
        windowMillis = options.settleMillis() + Delivery.FRESH_MILLIS;
        trial = new MeterTrial(windowMillis);
        habit = new Habit(options.settleMillis());
    }

    void rated(double ratedWatts) {
        slackWatts = Math.max(LEAST_SLACK_WATTS, SLACK_SHARE * ratedWatts);
    }

    /** @param shownWatts by the site meter, or NaN */
    void metered(double shownWatts, boolean resting, long nowMillis) {
        seenMillis = nowMillis;
        if (Double.isNaN(shownWatts) || !resting) {
            atRest.clear();
        }
        if (Double.isNaN(shownWatts)) {
            latest.clear();
            meterWatts = restMeterWatts = Double.NaN;
            return;
        }
        register.see(shownWatts, nowMillis);
        meterWatts = latest.with(shownWatts).orElse(Double.NaN);
        restMeterWatts = resting ? atRest.with(shownWatts).orElse(Double.NaN) : Double.NaN;
    }

    /** These are the medians of which a baseline is taken. */
    void rested(double acWatts, double batteryWatts, long nowMillis) {
        belied |= hasNone && Math.abs(batteryWatts) > 2 * slackWatts;
        hasNone &= !belied;
        // A meter at the inverter's own terminals shows its steps too.
        sawAHouse |= Math.abs(Math.abs(acWatts) - Math.abs(restMeterWatts)) > slackWatts + Math.abs(acWatts) / 20;
        habit.rested(batteryWatts, restMeterWatts, slackWatts, nowMillis);
    }

    /**
     * The meter and the inverter are late by different times, so a step of the battery passes for one of the house for
     * a moment. Steering by that would swing. So the house moves only as far as no recent steered power explains.
     */
    void steered(double watts, double askedWatts, boolean resting, long nowMillis) {
        steeredWatts = watts;
        lately.removeIf(seen -> resting || seen.millis() < nowMillis - windowMillis);
        lately.add(new Seen(watts, nowMillis));
        lately.add(new Seen(resting ? watts : askedWatts, nowMillis));
        if (Double.isNaN(meterWatts)) {
            return;
        }
        int signBefore = trial.importSign();
        trial.see(watts, meterWatts, SLACKS_OF_A_STEP * slackWatts, resting, nowMillis);
        if (resting) {
            fromWatts = watts;
            fromMeterWatts = meterWatts;
        }
        if (resting || signBefore != trial.importSign()) {
            houseWatts = fromWatts + trial.importSign() * fromMeterWatts;
        } else if (isMetered()) {
            var range = lately.stream().mapToDouble(Seen::watts).summaryStatistics();
            houseWatts = Math.clamp(houseWatts, range.getMin() + importWatts(), range.getMax() + importWatts());
        }
    }

    private double importWatts() {
        return trial.importSign() * meterWatts;
    }

    private boolean isBelieved() {
        return !hasNone && trial.importSign() != 0 && sawAHouse && habit.isMetered() && !Double.isNaN(houseWatts);
    }

    /** A meter that is believed shows the house now. */
    boolean isMetered() {
        return isBelieved() && !Double.isNaN(meterWatts) && !register.isStill(seenMillis);
    }

    boolean meterIsStill() {
        return isBelieved() && register.isStill(seenMillis);
    }

    /** The rest has been long enough to show what it does about its house. */
    boolean isClear() {
        return hasNone || habit.isClear();
    }

    boolean followsItsHouse() {
        return isBelieved() && habit.follows();
    }

    /** The steered power of one that does. */
    double followingWatts() {
        return houseWatts - trial.importSign() * habit.zeroWatts();
    }

    /** What the site of such a one gives the grid beyond that. */
    double exportedWatts() {
        return trial.importSign() * habit.zeroWatts() - importWatts();
    }

    /** How far this baseline may be off, given the delivery beside it. */
    double doubtWatts(double baselineWatts, double deliveredWatts) {
        if (hasNone) {
            return 0;
        }
        return isMetered() ? unseenWatts(baselineWatts, importWatts() + deliveredWatts) : Double.POSITIVE_INFINITY;
    }

    /** The most that a battery which waits to reverse keeps from its house: this baseline, or what the house wants now. */
    double mayOweWatts(double baselineWatts) {
        if (hasNone) {
            return Math.abs(baselineWatts);
        }
        return isMetered()
                ? Math.max(Math.abs(baselineWatts), Math.signum(baselineWatts) * importWatts())
                : Double.POSITIVE_INFINITY;
    }

    /** The house has gone where the inverter was never seen, so a rest must show what it does there. */
    boolean hasOutdated(double baselineWatts, double deliveredWatts) {
        return isMetered()
                && unseenWatts(baselineWatts, houseWatts - steeredWatts + deliveredWatts)
                        > SLACKS_OF_A_STEP * slackWatts;
    }

    private double unseenWatts(double baselineWatts, double wouldImportWatts) {
        return habit.follows()
                ? habit.unfollowedWatts(baselineWatts)
                : habit.mayMoveWatts(trial.importSign() * wouldImportWatts);
    }

    /** Why its baseline cannot be borne out, for the log. */
    Optional<String> lack() {
        if (hasNone || isBelieved()) {
            return Optional.empty();
        }
        return Optional.of((belied ? "its battery works without a setpoint, in spite of --no-own-control, and " : "")
                + (!habit.isMetered()
                        ? "no site meter is read (see --site-meter and --no-own-control)"
                        : "its site meter has yet to show both a house and a step of the battery"));
    }
}
