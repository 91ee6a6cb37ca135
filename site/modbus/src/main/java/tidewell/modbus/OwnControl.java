package tidewell.modbus;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import tidewell.modbus.Options.Control;
import tidewell.modbus.driver.Standing;

/**
 * What an inverter would be doing without its setpoint. None of its own registers shows that. Its rests and a site meter
 * give the best guess, which is sure only with the installer's {@link Word}.
 *
 * <p>"Steered" power is what a setpoint holds: that of the AC terminals, or else the battery's. The "house" is all that
 * this power and the import serve together.
 */
final class OwnControl {
    /** Of the rating. Less is noise, or what an inverter draws for itself. */
    private static final double SLACK_SHARE = 0.02;

    private static final double LEAST_SLACK_WATTS = 100;
    private static final int NUDGES_OF_A_SLACK = 4;
    private static final int SLACKS_OF_A_STEP = 3;

    private record Seen(double watts, long millis) {}

    /** Readings with no setpoint in them, which give the house once the meter's sign is known. */
    private record Rest(double steeredWatts, double meterWatts) {
        double houseWatts(int importSign) {
            return steeredWatts + importSign * meterWatts;
        }
    }

    private final long windowMillis;
    private final MeterTrial trial;
    private final Habit habit;
    private final Word word;
    private final Median latest = new Median(3);
    private final Median atRest = new Median(Delivery.BASELINE_READINGS);
    private final Median steeredAtRest = new Median(Delivery.BASELINE_READINGS);
    private final HouseUnderLoad underLoad = new HouseUnderLoad();
    private final boolean mayHaveSurplusLoads;
    private final Standing register = new Standing();
    /** The steered power that was read or asked for, as far back as the meter may lag. */
    private final Deque<Seen> lately = new ArrayDeque<>();

    /** The least and the most that the house can have been by each reading, as far back as a wrong one lasts. */
    private final Deque<Seen> houseLately = new ArrayDeque<>();

    private boolean sawAHouse;
    private double slackWatts = LEAST_SLACK_WATTS;
    private double meterWatts = Double.NaN;
    private double restMeterWatts = Double.NaN;
    private double steeredWatts;
    private long seenMillis;
    private long shownSinceMillis;

    private Rest newestRest = new Rest(0, Double.NaN);
    private Rest usualRest = newestRest;
    private double houseWatts = Double.NaN;

    /** The house, as far as it has shown for longer than one wrong reading does. Only this steers. */
    private double lastingHouseWatts = Double.NaN;

    OwnControl(Options options, Word word) {
        this.word = word;
        mayHaveSurplusLoads = !options.noSurplusLoads();
        windowMillis = options.settleMillis() + Delivery.FRESH_MILLIS;
        trial = new MeterTrial(windowMillis);
        habit = new Habit(options.settleMillis());
    }

    void rated(double ratedWatts) {
        slackWatts = Math.max(LEAST_SLACK_WATTS, SLACK_SHARE * ratedWatts);
    }

    void charged(double percent, long nowMillis) {
        habit.charged(percent, nowMillis);
    }

    /** @param shownWatts by the site meter, or NaN */
    void metered(double shownWatts, boolean resting, long nowMillis) {
        seenMillis = nowMillis;
        if (Double.isNaN(shownWatts) || !resting) {
            atRest.clear();
            steeredAtRest.clear();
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

    /**
     * These are the medians of which a baseline is taken.
     *
     * @param withinLimits gives the nearest power that the battery can have now
     */
    void rested(double acWatts, double batteryWatts, DoubleUnaryOperator withinLimits, long nowMillis) {
        boolean surprises = word.is(Control.NONE)
                ? Math.abs(batteryWatts) > 2 * slackWatts
                : isMetered() && surpriseWatts(batteryWatts, withinLimits) > 2 * slackWatts;
        // A meter at the inverter's own terminals shows its steps too.
        sawAHouse |= Math.abs(Math.abs(acWatts) - Math.abs(restMeterWatts)) > slackWatts + Math.abs(acWatts) / 20;
        habit.rested(batteryWatts, restMeterWatts, slackWatts, nowMillis);
        // One that is still held to follow may be about to answer its house.
        if (surprises && !followsItsHouse()) {
            word.belied(nowMillis);
        } else if (isClear()) {
            word.borneOut();
        }
    }

    /** How far the battery is from the baseline that a load would have had now, beyond that baseline's doubt. */
    private double surpriseWatts(double batteryWatts, DoubleUnaryOperator withinLimits) {
        double wantedWatts = batteryWatts + trial.importSign() * restMeterWatts;
        double baselineWatts = withinLimits.applyAsDouble(habit.follows() ? wantedWatts : habit.batteryWatts());
        return Math.abs(batteryWatts - baselineWatts) - unseenWatts(baselineWatts, wantedWatts - baselineWatts);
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
        houseLately.removeIf(seen -> seen.millis() < nowMillis - Delivery.ASTRAY_MILLIS);
        int signBefore = trial.importSign();
        trial.see(watts, meterWatts, stepWatts(), resting, nowMillis);
        if (resting) {
            newestRest = new Rest(watts, meterWatts);
            double usualWatts = steeredAtRest.with(watts).orElse(watts);
            usualRest = Double.isNaN(restMeterWatts) ? usualRest : new Rest(usualWatts, restMeterWatts);
            // That needs no sign, which only the first load will show.
            if (Math.abs(restMeterWatts) <= slackWatts) {
                underLoad.hasDrawn(usualWatts);
            }
        }
        if (signBefore != trial.importSign() || Double.isNaN(lastingHouseWatts)) {
            lastingHouseWatts = usualRest.houseWatts(trial.importSign());
            houseWatts = Double.isNaN(lastingHouseWatts) ? Double.NaN : newestRest.houseWatts(trial.importSign());
            houseLately.clear();
        }
        if (resting || showsItsHouse()) {
            followTheHouse(nowMillis);
        }
    }

    /** After {@link #steered}. */
    void watchTheHouse(int setpointWatts, boolean resting) {
        underLoad.loaded(setpointWatts);
        if (trial.importSign() != 0 && !Double.isNaN(lastingHouseWatts + meterWatts)) {
            underLoad.see(lastingHouseWatts, steeredWatts + importWatts(), resting);
        }
    }

    private void followTheHouse(long nowMillis) {
        var range = lately.stream().mapToDouble(Seen::watts).summaryStatistics();
        double leastWatts = range.getMin() + importWatts();
        double mostWatts = range.getMax() + importWatts();
        houseWatts = Math.clamp(houseWatts, leastWatts, mostWatts);
        shownSinceMillis = houseLately.isEmpty() ? nowMillis : shownSinceMillis;
        houseLately.add(new Seen(leastWatts, nowMillis));
        houseLately.add(new Seen(mostWatts, nowMillis));
        if (nowMillis - shownSinceMillis >= Delivery.ASTRAY_MILLIS) {
            var possible = houseLately.stream().mapToDouble(Seen::watts).summaryStatistics();
            double agreedWatts = Math.clamp(lastingHouseWatts, possible.getMin(), possible.getMax());
            if (agreedWatts != lastingHouseWatts) {
                // The nearest of a dozen readings falls short by any nudge among them.
                double nudgeWatts = slackWatts / NUDGES_OF_A_SLACK;
                lastingHouseWatts = Math.clamp(houseWatts, agreedWatts - nudgeWatts, agreedWatts + nudgeWatts);
            }
        }
    }

    /** Empty unless the meter shows the house. */
    Optional<Headroom.Export> export() {
        return showsItsHouse()
                ? Optional.of(new Headroom.Export(
                        -importWatts(), steeredWatts - houseWatts, -trial.importSign() * usualRest.meterWatts()))
                : Optional.empty();
    }

    private double importWatts() {
        return trial.importSign() * meterWatts;
    }

    double slackWatts() {
        return slackWatts;
    }

    int importSign() {
        return trial.importSign();
    }

    /** A second step has shown the same sign. */
    boolean signIsSure() {
        return trial.isSure();
    }

    void questionSign() {
        trial.question(steeredWatts, meterWatts, seenMillis);
    }

    /** The least change of power that tells anything. */
    double stepWatts() {
        return SLACKS_OF_A_STEP * slackWatts;
    }

    /** With the meter's own sign, or NaN while it is silent or stands still. */
    double liveMeterWatts() {
        return register.isStill(seenMillis) ? Double.NaN : meterWatts;
    }

    private boolean meterIsAtTheGrid() {
        return trial.importSign() != 0 && sawAHouse && !Double.isNaN(houseWatts);
    }

    boolean showsItsHouse() {
        return meterIsAtTheGrid() && !Double.isNaN(liveMeterWatts());
    }

    double houseWatts() {
        return houseWatts;
    }

    private boolean isBelieved() {
        return !word.is(Control.NONE) && meterIsAtTheGrid() && habit.isMetered();
    }

    /** A meter that is believed shows the house now. */
    boolean isMetered() {
        return isBelieved() && showsItsHouse();
    }

    private boolean isSure() {
        return word.is(Control.STEADY) && isMetered();
    }

    /** Its battery may serve a house that no meter shows. */
    boolean isUnseen() {
        return !word.is(Control.NONE) && Double.isNaN(liveMeterWatts());
    }

    boolean isNearlyFull() {
        return habit.isNearlyFull();
    }

    boolean meterIsStill() {
        return isBelieved() && register.isStill(seenMillis);
    }

    /** The rest has been long enough to show what it does about its house. */
    boolean isClear() {
        return word.is(Control.NONE) || habit.isClear();
    }

    boolean followsItsHouse() {
        return isBelieved() && habit.follows();
    }

    /** The steered power of one that does. */
    double followingWatts() {
        return houseWatts - trial.importSign() * habit.zero().watts();
    }

    /** The part of that which may still be one wrong reading. */
    double fleetingWatts() {
        return houseWatts - lastingHouseWatts;
    }

    /** What the site of such a one gives the grid beyond that. */
    double exportedWatts() {
        return trial.importSign() * habit.zero().watts() - importWatts();
    }

    /** How far this baseline may be off, given the delivery beside it. */
    double doubtWatts(double baselineWatts, double deliveredWatts) {
        if (word.is(Control.NONE)) {
            return 0;
        }
        double heaterWatts = mayHaveSurplusLoads ? underLoad.doubtWatts() : 0;
        double followingWatts = habit.follows() ? habit.zero().doubtWatts() + heaterWatts : 0;
        return isSure()
                ? unseenWatts(baselineWatts, importWatts() + deliveredWatts) + followingWatts
                : Double.POSITIVE_INFINITY;
    }

    /** The most that a battery which waits to reverse keeps from its house: this baseline, or what the house wants now. */
    double mayOweWatts(double baselineWatts) {
        if (word.is(Control.NONE)) {
            return Math.abs(baselineWatts);
        }
        return isSure()
                ? Math.max(Math.abs(baselineWatts), Math.signum(baselineWatts) * importWatts())
                : Double.POSITIVE_INFINITY;
    }

    /** The house has gone where the inverter was never seen, so a rest must show what it does there. */
    boolean hasOutdated(double baselineWatts, double deliveredWatts) {
        return isMetered() && unseenWatts(baselineWatts, houseWatts - steeredWatts + deliveredWatts) > stepWatts();
    }

    private double unseenWatts(double baselineWatts, double wouldImportWatts) {
        return habit.follows()
                ? habit.unfollowedWatts(baselineWatts)
                : habit.mayMoveWatts(trial.importSign() * wouldImportWatts);
    }

    /** Why its baseline cannot be borne out, for the log. */
    Optional<String> lack() {
        if (isSure() && followsItsHouse() && mayHaveSurplusLoads && underLoad.lastingWatts() > stepWatts()) {
            return Optional.of("its house has moved under load, as a heater on surplus would (see --no-surplus-loads)");
        }
        if (!word.is(Control.STEADY) || isBelieved()) {
            return word.lack();
        }
        return Optional.of(
                habit.isMetered()
                        ? "its site meter has yet to show both a house and a step of the battery"
                        : "no site meter is read (see --site-meter)");
    }
}
