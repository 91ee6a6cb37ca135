package tidewell.agent;

import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * A running total of delivery. It follows the energy counter, and the power readings wherever that counter resets,
 * jumps, stands still, is late or cannot be read. A reading counts only from zero to a recent setpoint, since it may be wrong too.
 * Whatever the counter does not bear out is in doubt.
 */
final class EnergyTally {
    /** One watt-hour, the last digit of a usual counter. */
    static final double STEP_JOULES = 3_600;

    static final double COARSEST_JOULES = 10 * STEP_JOULES;
    private static final double FINE_JOULES = STEP_JOULES / 2;
    /** Of a digit. A counter may have been scaled, or be kept as a float. */
    private static final double DIGIT_SLACK = 0.02;
    /** Meters err, and inverters overshoot. */
    static final double MARGIN = 1.25;
    /** The share by which a counter that stood still may then differ from the readings, and be taken for only slow. */
    private static final double AGREEMENT = 0.1;
    /** Calibrated: the share in doubt where a coarse or late counter bears out the sum, and the readings give its shape. */
    private static final double SHAPE_DOUBT = 0.03;
    /** An older count would move more than a moment's energy from one record to the next. */
    private static final int USABLE_COUNT_MILLIS = 1_000;

    /** Until the next report is overdue. */
    private static final int FRESH_MILLIS = Agent.REPORT_PERIOD_MILLIS + Agent.LOOK_PERIOD_MILLIS;

    /** A counter that stood still may only be coarse, and its next step is then no more to be believed. */
    private static final int SUSPECT_MILLIS = 600_000;

    /** Any period that is paid may begin and end within a digit, so that is stated this often. */
    private static final int ROUNDED_MILLIS = 300_000;

    /** Each turn of a counter is off by up to a digit. Beyond so many, their errors cancel enough for half of one. */
    private static final int FEW_TURNS = 8;

    /** For so long a setpoint that was replaced may still show, and twice as long in readings that have not frozen. */
    private static final int FADING_MILLIS = 5_000;

    /** The furthest setpoint of one direction that has lately been replaced. It has no sign. */
    private static final class Fading {
        private double watts;
        private long untilMillis = Long.MIN_VALUE;

        double watts(long changedMillis, long nowMillis) {
            return nowMillis < Math.clamp(changedMillis + FADING_MILLIS, untilMillis, untilMillis + FADING_MILLIS)
                    ? watts
                    : 0;
        }

        void add(double replacedWatts, long changedMillis, long nowMillis) {
            if (replacedWatts >= watts(changedMillis, nowMillis)) {
                watts = replacedWatts;
                untilMillis = nowMillis + FADING_MILLIS;
            }
        }
    }

    private final Warnings warnings = new Warnings();
    private final LateCounter late = new LateCounter();
    private final Arrears arrears = new Arrears();
    private final RestCheck restCheck = new RestCheck();
    private final Fading fadingUp = new Fading();
    private final Fading fadingDown = new Fading();
    private int setpointWatts;
    private double steeredSpanWatts;
    private double ratedSpanWatts;
    private int watts;
    private long wattsMillis;
    private long changedMillis;
    private long unreadUntilMillis = Long.MIN_VALUE;
    private long freshUntilMillis;
    private long summedMillis;

    /** The counter as it last moved, or NaN, and the total at that time. */
    private double count = Double.NaN;

    private double joules;
    private long movedMillis;
    private long countedMillis;
    private long suspectUntilMillis = Long.MIN_VALUE;

    /** What the readings have shown since then, and whether that is part of the total. */
    private double readJoules;

    /** The part of it that the setpoint in force explains. Late readings go on after a sound counter has stopped. */
    private double missedJoules;

    /** The most that the setpoints explain of that time. It has no sign. */
    private double askedJoules;

    /** What the readings show of it, asked for or not, as of a battery that rests after a reboot. It has no sign. */
    private double seenJoules;
    /** What the total has and the counter has not shown, as far as a counter that is only late may still show it. */
    private double aheadJoules;

    /** The largest amount of which all its steps were multiples. */
    private double digitJoules = COARSEST_JOULES;

    /** A counter that is refreshed seldom is as coarse as this in time, however fine its digit. */
    private double leastStepJoules = COARSEST_JOULES;

    /** Only where readings are watched. */
    private @Nullable CounterLead lead;

    private boolean watched;
    private double lastStepJoules;
    private long roundedUntilMillis = Long.MIN_VALUE;
    private int turns;

    /** From when the counter first stood still. */
    private @Nullable CounterFit fit;

    /** It is fine, and last moved under a setpoint at two counts in a row. A pause then shows no coarse, slow or late counter: its battery may have stopped. */
    private boolean wasRunning;

    private boolean bridging;
    private boolean readingsUsed;

    /** What the readings have shown since the counter last moved, without a sign, and how much of that is in doubt. */
    private double unborneJoules;

    private double doubtedJoules;
    /** What they have shown beyond the setpoints, as of a very slow battery, and is not in doubt yet. It has no sign. */
    private double unclaimedJoules;

    /** All that they have shown since the last count, or NaN if they were not watched throughout. */
    private double watchedJoules = Double.NaN;

    /** The smaller side of each reversal of the setpoint since then. */
    private double reversedWatts;
    /** Since the total was last passed on. */
    private double doubtJoules;

    private double unpassedReadJoules;
    private double lastReadJoules;
    private double passedJoules;

    void steered(int nextWatts, long nowMillis) {
        sum(nowMillis);
        fadingUp.add(setpointWatts, changedMillis, nowMillis);
        fadingDown.add(-(double) setpointWatts, changedMillis, nowMillis);
        if ((long) setpointWatts * nextWatts < 0) {
            reversedWatts += Math.min(Math.abs((double) setpointWatts), Math.abs((double) nextWatts));
        }
        late.steered(setpointWatts, nextWatts, watts, nowMillis);
        restCheck.steered(setpointWatts, nextWatts, nowMillis);
        setpointWatts = nextWatts;
        steeredSpanWatts = Math.max(steeredSpanWatts, 2 * Math.abs((double) nextWatts));
    }

    double spanWatts() {
        return Math.max(ratedSpanWatts, steeredSpanWatts);
    }

    /** @param spanWatts from full charge to full discharge */
    void rated(double spanWatts) {
        ratedSpanWatts = spanWatts;
    }

    /**
     * @param readingWatts 0 if it is not known, since energy that was not metered is not claimed
     * @param watched the next change of the reading will be seen, even if no report is made
     */
    void metered(int readingWatts, boolean watched, long nowMillis) {
        sum(nowMillis);
        freshUntilMillis = nowMillis + (watched ? Agent.MAX_PERIOD_MILLIS : FRESH_MILLIS);
        changedMillis = readingWatts == watts ? changedMillis : nowMillis;
        watts = readingWatts;
        this.watched = watched;
        wattsMillis = nowMillis;
    }

    /** @param counter NaN if it could not be read */
    void counted(double counter, long nowMillis) {
        sum(nowMillis);
        if (!Double.isFinite(counter)) {
            bridging = true;
            watchedJoules = Double.NaN;
            return;
        }
        compare(counter - count, nowMillis);
        if (counter != count) {
            take(counter - count, nowMillis);
            wasRunning = setpointWatts != 0 && digitJoules < FINE_JOULES && movedMillis == countedMillis;
            count = counter;
            movedMillis = nowMillis;
            readJoules = missedJoules = askedJoules = seenJoules = unborneJoules = doubtedJoules = reversedWatts = 0;
            bridging = false;
        } else if (Math.abs(missedJoules) > STEP_JOULES) {
            bridging = true;
            if (!wasRunning) {
                suspect(nowMillis);
            }
            warnings.failed("follow the energy counter", "it stands still, so the power readings are used");
        }
        countedMillis = nowMillis;
    }

    private void compare(double movedJoules, long nowMillis) {
        double mostJoules = MARGIN * ratedSpanWatts * Agent.MAX_PERIOD_MILLIS / 1_000;
        if (Math.abs(movedJoules) + Math.abs(watchedJoules) < mostJoules) {
            lead = lead == null ? new CounterLead() : lead;
            lead.see(movedJoules, watchedJoules, nowMillis - countedMillis, ratedSpanWatts);
        }
        watchedJoules = 0;
    }

    /** How much sooner the counter shows a change than the readings. Empty until loads have shown that. */
    OptionalInt counterLeadMillis() {
        return lead == null ? OptionalInt.empty() : lead.millis();
    }

    /** A counter that was believed until now may have been a digit ahead, and late readings may show again what it had. */
    private void suspect(long nowMillis) {
        if (nowMillis >= suspectUntilMillis && lastStepJoules != 0) {
            doubtJoules += digitJoules + Math.abs(readJoules);
        }
        suspectUntilMillis = nowMillis + SUSPECT_MILLIS;
        fit = fit == null ? new CounterFit(readJoules, movedMillis, nowMillis) : fit;
    }

    /** One record ends here, or begins. */
    void atBorder(long nowMillis) {
        if (nowMillis - countedMillis > USABLE_COUNT_MILLIS) {
            count = Double.NaN;
        }
    }

    /** Gives the total as it is now. */
    void passTo(RecordMeter records, long nowMillis) {
        boolean byReadings = bridging || nowMillis < suspectUntilMillis;
        if (byReadings) {
            doubtReadings(
                    nowMillis < suspectUntilMillis && Math.abs(readJoules) <= digitJoules + mostAheadJoules()
                            ? shapeDoubt()
                            : 1);
        }
        boolean mayBeCoarse = digitJoules > MARGIN * STEP_JOULES && seenJoules > STEP_JOULES;
        if (byReadings || readingsUsed || mayBeCoarse) {
            doubtJoules += unclaimedJoules;
            unclaimedJoules = 0;
        } else if (movedMillis == nowMillis || !records.isCounting(nowMillis)) {
            unclaimedJoules = 0;
        }
        if (mayBeCoarse && !byReadings) {
            doubtReadings(1);
        }
        restCheck.stated(doubtJoules);
        double totalJoules = (byReadings ? joules + readJoules : joules) - arrears.joules();
        if (byReadings || readingsUsed) {
            doubtTakenBack(totalJoules - passedJoules);
        }
        records.count(totalJoules, byReadings || readingsUsed, doubtJoules, nowMillis);
        records.doubtLate(
                restCheck.takeUnstatedJoules(aheadJoules + (byReadings ? readJoules : 0), digitJoules, nowMillis),
                nowMillis);
        passedJoules = totalJoules;
        unpassedReadJoules = 0;
        readingsUsed = false;
        doubtJoules = 0;
    }

    /**
     * A correction that turns the total against the readings takes back what they had shown too much. That has then counted in
     * both directions, and was given in neither.
     */
    private void doubtTakenBack(double movedJoules) {
        if (movedJoules * lastReadJoules < 0 && movedJoules * unpassedReadJoules <= 0) {
            doubtJoules += 2 * Math.abs(movedJoules);
        }
    }

    /** So much of what they have shown since the counter last moved: all, unless that may only be coarse or late. */
    private void doubtReadings(double share) {
        doubtJoules += Math.max(0, share * unborneJoules - doubtedJoules);
        doubtedJoules = Math.max(doubtedJoules, share * unborneJoules);
    }

    /** A gain that is fitted with a wrong delay is wrong too, so the plain readings stay within the doubt. */
    private double shapeDoubt() {
        return Math.max(SHAPE_DOUBT, fit == null ? 0 : Math.abs(fit.gain() - 1));
    }

    private double mostAheadJoules() {
        return steeredSpanWatts / 2 * CounterFit.LONGEST_SECONDS;
    }

    private void take(double movedJoules, long nowMillis) {
        if (!isPossible(movedJoules, nowMillis)) {
            joules += readJoules;
            readingsUsed = true;
            doubtReadings(1);
            return;
        }
        learnDigit(Math.abs(movedJoules));
        if (digitJoules > MARGIN * Math.max(askedJoules, seenJoules) + STEP_JOULES) {
            // A coarse counter can step after any part of a digit, before it was seen to stand still.
            suspect(nowMillis);
        }
        double unseenJoules = late.judge(movedJoules, readJoules, digitJoules, ratedSpanWatts);
        if (late.isLate()) {
            if (nowMillis >= suspectUntilMillis) {
                arrears.add(unseenJoules + (bridging ? 0 : readJoules));
                readJoules += unseenJoules;
            }
            suspect(nowMillis);
        }
        double caughtUpJoules =
                Math.clamp(movedJoules - readJoules, Math.min(0, aheadJoules), Math.max(0, aheadJoules));
        double newJoules = movedJoules - caughtUpJoules;
        boolean suspect = nowMillis < suspectUntilMillis || (bridging && readJoules != 0);
        if (suspect && Math.abs(newJoules - readJoules) > STEP_JOULES + AGREEMENT * Math.abs(readJoules)) {
            newJoules = readJoules;
            readingsUsed = true;
        }
        // Following a counter's rounding or its lateness would move energy between the directions.
        double offJoules =
                aheadJoules + readJoules - movedJoules - (fit == null ? 0 : fit.leadAfter(movedJoules, digitJoules));
        if (suspect && (nowMillis < unreadUntilMillis || readJoules != 0 || Math.abs(offJoules) <= digitJoules)) {
            double mostJoules = mostCorrectionJoules(nowMillis);
            double beyondJoules = offJoules - Math.clamp(offJoules, -leastStepJoules, leastStepJoules);
            newJoules = readJoules - Math.clamp(beyondJoules, -mostJoules, mostJoules);
            // What a correction adds beyond the readings' error mends an earlier one, and was not given in this time.
            double errorShare = digitJoules > MARGIN * STEP_JOULES ? SHAPE_DOUBT : AGREEMENT;
            doubtJoules += Math.max(0, Math.signum(readJoules) * (newJoules - readJoules * (1 + errorShare)));
            doubtJoules += late.doubtOf(beyondJoules, newJoules - readJoules, steeredSpanWatts / 2);
        }
        joules += newJoules;
        double nextAheadJoules = aheadJoules + newJoules - movedJoules;
        aheadJoules = Math.clamp(nextAheadJoules, -mostAheadJoules(), mostAheadJoules());
        // No lateness of the counter explains what is cut off here.
        doubtJoules += Math.abs(nextAheadJoules - aheadJoules);
        doubtJoules += suspect ? 0 : rounded(movedJoules, nowMillis);
        lastStepJoules = movedJoules;
        if (suspect) {
            doubtReadings(shapeDoubt());
        } else if (countedMillis > movedMillis) {
            // A counter that is refreshed seldom shows only the net of a reversal.
            doubtJoules += reversedWatts * (double) Math.min(nowMillis - movedMillis, Agent.MAX_HOLD_MILLIS) / 2_000;
        }
    }

    /** Rounding cancels along one direction, but not at a period's ends, or where the counter turns. One step shows no digit. */
    private double rounded(double movedJoules, long nowMillis) {
        if (digitJoules < FINE_JOULES || lastStepJoules == 0) {
            return 0;
        }
        double digits = 0;
        if (nowMillis >= roundedUntilMillis) {
            roundedUntilMillis = nowMillis + ROUNDED_MILLIS;
            turns = 0;
            digits = 1;
        }
        if (movedJoules * lastStepJoules < 0) {
            digits += ++turns <= FEW_TURNS ? 1 : 0.5;
        }
        return digits * digitJoules;
    }

    /** A late counter has yet to show what was given while no reading came. */
    private double mostCorrectionJoules(long nowMillis) {
        double lateWatts = nowMillis < unreadUntilMillis ? steeredSpanWatts : LateCounter.BLUR_SHARE * ratedSpanWatts;
        return AGREEMENT * Math.abs(readJoules)
                + (late.isLate() ? lateWatts * (double) (nowMillis - movedMillis) / 1_000 : 0);
    }

    /** Its energy is then right, and at the wrong time. */
    private boolean hasOnlyALateCounter(long nowMillis) {
        return late.isLate() && nowMillis > freshUntilMillis;
    }

    private void learnDigit(double stepJoules) {
        leastStepJoules = Math.min(leastStepJoules, stepJoules);
        if (digitJoules == COARSEST_JOULES) {
            digitJoules = Math.min(digitJoules, stepJoules);
            return;
        }
        double slackJoules = Math.max(1, DIGIT_SLACK * Math.min(digitJoules, stepJoules));
        for (double rest = stepJoules; rest > slackJoules; ) {
            double divisor = rest;
            rest = Math.abs(Math.fma(-Math.rint(digitJoules / rest), rest, digitJoules));
            digitJoules = divisor;
        }
    }

    private boolean isPossible(double movedJoules, long nowMillis) {
        double seconds = Math.min(nowMillis - movedMillis, Agent.MAX_HOLD_MILLIS) / 1_000.0;
        if (Math.abs(movedJoules) > MARGIN * spanWatts() * seconds + Math.max(STEP_JOULES, digitJoules)) {
            warnings.failed("follow the energy counter", "it jumped, so the power readings are used");
            return false;
        }
        return !Double.isNaN(movedJoules);
    }

    private void sum(long nowMillis) {
        long millis = Math.min(nowMillis, wattsMillis + Agent.MAX_PERIOD_MILLIS) - summedMillis;
        double lowestWatts = Math.min(setpointWatts, -fadingDown.watts(changedMillis, nowMillis));
        double highestWatts = Math.max(setpointWatts, fadingUp.watts(changedMillis, nowMillis));
        double seconds = hasOnlyALateCounter(nowMillis) ? 0 : Math.max(0, millis) / 1_000.0;
        double newJoules = Math.max(lowestWatts, Math.min(watts, highestWatts)) * seconds;
        unclaimedJoules += Math.min(Math.abs(watts * seconds - newJoules), ratedSpanWatts * seconds);
        watchedJoules += watched && nowMillis <= freshUntilMillis ? watts * seconds : Double.NaN;
        missedJoules += Math.clamp(watts, Math.min(0, setpointWatts), Math.max(0, setpointWatts)) * seconds;
        readJoules += fit == null ? newJoules : fit.gain() * newJoules;
        unborneJoules += Math.abs(newJoules);
        unpassedReadJoules += newJoules;
        lastReadJoules = newJoules == 0 ? lastReadJoules : newJoules;
        doubtJoules += seconds > 0 ? arrears.payWith(newJoules) : 0;
        late.read(newJoules, nowMillis > freshUntilMillis ? 0 : seconds, ratedSpanWatts);
        seenJoules += Math.abs((double) watts) * seconds;
        double mostJoules = Math.max(highestWatts, -lowestWatts) * ((nowMillis - summedMillis) / 1_000.0);
        askedJoules += mostJoules;
        if (hasOnlyALateCounter(nowMillis) && mostJoules > 0) {
            doubtJoules += mostJoules;
            unreadUntilMillis = nowMillis + 2_000L * CounterFit.LONGEST_SECONDS;
        }
        if (fit != null) {
            fit.read(newJoules, nowMillis);
        }
        summedMillis = nowMillis;
    }

    long readAhead() {
        return (long) (steeredSpanWatts + missedJoules + doubtJoules) + movedMillis + fadingUp.untilMillis;
    }
}
