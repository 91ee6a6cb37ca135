package tidewell.planner.estimate;

import static tidewell.planner.tuning.EstimateTuning.FROZEN_BEATS;

import tidewell.protocol.RecordRow;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;

/**
 * Dates one unit's meter readings, so that each is used once and for the time that it describes. What the agent does not
 * say is learned from when the value changes.
 *
 * <p>A repeated value is no news from a meter that shows its noise. A coarse or quiet meter repeats itself rightly, and
 * is believed for as long as the rest of the report shows that it is not a recording.
 */
final class MeterRegister {
    enum News {
        /** The report has a reading that was not used before. */
        FRESH,
        /** It repeats the last, as it does when no other is due yet, and now and then by chance. */
        NONE,
        /** It has repeated the last for longer than chance explains. */
        FROZEN,
        /** It has no reading at all. */
        MISSING;

        /** Whether the time has come to move on, with or without a value to believe. */
        boolean isReading() {
            return this != NONE;
        }
    }

    /** A unit with a setpoint closes a delivery record at least once in its longest hold. */
    private static final double LONGEST_STILL_SECONDS = 10.5;

    /** An agent with no energy counter may move a still value every few seconds, which looks like slow noise. */
    private static final double NUDGED_STILL_SECONDS = 5;

    /** An agent looks at its meter about this often. */
    private static final double LOOK_SECONDS = 0.1;

    private static final double LONGEST_REFRESH_SECONDS = 10;
    private static final double FIRST_REFRESH_SECONDS = 3;

    /** A meter with a lag is a register. If its refreshes cannot be seen between reports, this is the commonest. */
    private static final double USUAL_REFRESH_SECONDS = 1;

    /** A meter's steps are no larger than this many times the usual noise, which is 6% of nameplate. */
    private static final int COARSEST_NOISES = 20;

    /** For so long after a new setpoint, a small change may be the unit's and not its meter's. */
    private static final double SETTLING_SECONDS = 3;

    /** An undated meter has shown its noise within this time of its first report, if it has any. */
    private static final double LISTENING_SECONDS = 15;

    /** A record bears a value out if it is within this share of it, besides the meter's step and noise. */
    private static final double BORNE_OUT_SHARE = 0.03;

    private static final int TELLING_WIGGLES = 2;
    private static final int TELLING_AGREEMENTS = 2;
    private static final int TELLING_CHANGES = 4;

    private float lagSeconds;
    private float noiseWatts;

    private int watts;
    private int changes;
    private boolean dated;
    private boolean repeated;

    /** Whether it has changed long after its setpoint did. */
    private boolean drifts;

    /** The greatest common divisor of its changes. */
    private int stepWatts;

    private int lastChangeWatts;

    /** How often it has turned back by no more than noise, which a meter without noise never does. */
    private int wiggles;

    private int setpointWatts;
    private double settledSeconds = Double.NEGATIVE_INFINITY;
    private double frozenSeconds = Double.NEGATIVE_INFINITY;
    private double firstSeconds;
    private int baselineWatts;
    private long newestRecord;
    private int agreements;
    private float refreshSeconds = (float) FIRST_REFRESH_SECONDS;
    private float spanSeconds;

    // On our clock: when the value first showed, when the last one used did, and when anything else last changed.
    private double changedSeconds = Double.NEGATIVE_INFINITY;
    private double usedSeconds = Double.NEGATIVE_INFINITY;
    private double contradictedSeconds = Double.NEGATIVE_INFINITY;
    private double aliveSeconds = Double.NEGATIVE_INFINITY;

    /** Up to when the newest delivery record bears the value out. A fault may have struck near its end. */
    private double agreedSeconds = Double.NEGATIVE_INFINITY;

    /** Whether the newest closed record bore the value out, so that the open one may go on from there. */
    private boolean borneOut;

    /** When a record from within the time of a value last differed from it, having agreed before. */
    private double disputedSeconds = Double.NEGATIVE_INFINITY;

    MeterRegister(double lagSeconds, double noiseWatts) {
        amend(lagSeconds, noiseWatts);
    }

    void amend(double lagSeconds, double noiseWatts) {
        this.lagSeconds = (float) lagSeconds;
        this.noiseWatts = (float) noiseWatts;
    }

    News read(ReportRow report, LinkEstimate link, Kind kind) {
        double atSeconds = link.reportSeconds();
        if (!report.hasDeliveredW()) {
            usedSeconds = atSeconds;
            return News.MISSING;
        }
        dated = report.hasMeterAgeMs();
        if (!dated
                && spanSeconds == 0
                && report.getDeliveredW() != watts
                && showsNoise()
                && !repeated
                && !isSlowerThan(link.periodSeconds())) {
            // The short way for a meter that is always current.
            watts = report.getDeliveredW();
            refreshSeconds = (float) LinkEstimate.REPORT_PERIOD_SECONDS;
            usedSeconds = changedSeconds = atSeconds;
            return News.FRESH;
        }
        double ageSeconds = Integer.toUnsignedLong(report.getMeterAgeMs()) * 1e-3;
        // The first reading after a checkpoint shows nothing of how often the value changes.
        boolean resumed = changes > 0 && usedSeconds == Double.NEGATIVE_INFINITY;
        boolean changed = report.getDeliveredW() != watts
                || changedSeconds == Double.NEGATIVE_INFINITY
                || (dated && atSeconds - ageSeconds > changedSeconds + 2 * LOOK_SECONDS);
        if (report.getSetpointW() != setpointWatts) {
            setpointWatts = report.getSetpointW();
            settledSeconds = atSeconds + SETTLING_SECONDS + lagSeconds + spanSeconds;
        }
        if (changes == 0) {
            firstSeconds = atSeconds;
        }
        if (changed) {
            count(report.getDeliveredW(), atSeconds, kind);
        }
        if (dated) {
            takeSpan(report, kind);
        } else if (changed && !resumed) {
            // A value that changes with every report shows nothing of the refresh, however slow the pace.
            learnRefresh(
                    repeated ? atSeconds - changedSeconds : LinkEstimate.REPORT_PERIOD_SECONDS,
                    link.periodSeconds(),
                    kind);
        }
        if (!dated && !showsNoise() && !drifts && isFine() && atSeconds > firstSeconds + LISTENING_SECONDS) {
            // A fine meter that changes only with its setpoint shows nothing of a refresh, so it is taken at its word.
            refreshSeconds = (float) LinkEstimate.REPORT_PERIOD_SECONDS;
            spanSeconds = 0;
        }
        repeated = !changed;
        watchForLife(report, atSeconds, link.periodSeconds());
        if (changed) {
            changedSeconds = dated ? atSeconds - ageSeconds : atSeconds;
        }
        double beatSeconds =
                Math.max(refreshSeconds, dated ? LinkEstimate.REPORT_PERIOD_SECONDS : link.periodSeconds());
        // Many meters show one small value, or zero, for as long as the inverter is off.
        boolean telling = Math.abs((double) watts) > 4 * noiseWatts;
        double mayRestSeconds = report.getRecordsFromReadings() ? NUDGED_STILL_SECONDS : 0;
        if (telling && isFrozen(atSeconds, Math.max(FROZEN_BEATS * beatSeconds, mayRestSeconds))) {
            frozenSeconds = frozenSeconds > changedSeconds ? frozenSeconds : atSeconds;
            usedSeconds = atSeconds;
            return News.FROZEN;
        }
        if (!changed && telling && showsNoise()) {
            return News.NONE;
        }
        double shownSeconds = shownSeconds(atSeconds, link.periodSeconds());
        if (!changed && shownSeconds < usedSeconds + Math.max(LOOK_SECONDS, refreshSeconds / 2)) {
            return News.NONE;
        }
        usedSeconds = shownSeconds;
        return News.FRESH;
    }

    private void count(int newWatts, double atSeconds, Kind kind) {
        int changeWatts = Math.clamp((long) newWatts - watts, -Integer.MAX_VALUE, Integer.MAX_VALUE);
        if (showsNoise() && atSeconds < frozenSeconds + SETTLING_SECONDS && Math.abs(changeWatts) > 4 * noiseWatts) {
            // It followed as soon as its load was taken off, so it was only quiet.
            wiggles = -2 * TELLING_WIGGLES;
        }
        if (changes > 0 && !showsNoise()) {
            for (int rest = Math.abs(changeWatts); rest != 0; ) {
                int divisor = rest;
                rest = stepWatts % rest;
                stepWatts = divisor;
            }
            boolean turned =
                    atSeconds > settledSeconds && Integer.signum(changeWatts) * Integer.signum(lastChangeWatts) < 0;
            wiggles += turned && Math.max(Math.abs(changeWatts), Math.abs(lastChangeWatts)) < 4 * noiseWatts ? 1 : 0;
            drifts |= atSeconds > settledSeconds + SETTLING_SECONDS;
            lastChangeWatts = changeWatts;
            if (showsNoise()) {
                kind.meterShowedNoise();
            } else if (wiggles >= 0 && kind.metersShowNoise()) {
                wiggles = TELLING_WIGGLES;
            }
        }
        changes = Math.min(changes + 1, TELLING_CHANGES);
        watts = newWatts;
    }

    /** The value that it shows. */
    int watts() {
        return watts;
    }

    /** Whether the newest report repeats the value of the one before. */
    boolean isRepeated() {
        return repeated;
    }

    boolean showsNoise() {
        return wiggles >= TELLING_WIGGLES && isFine();
    }

    private boolean isFine() {
        return stepWatts <= 1 || stepWatts <= noiseWatts / 4;
    }

    private void takeSpan(ReportRow report, Kind kind) {
        double statedSeconds =
                Math.min(Integer.toUnsignedLong(report.getMeterSpanMs()) * 1e-3, LONGEST_REFRESH_SECONDS);
        if (statedSeconds > 0 && statedSeconds != spanSeconds) {
            kind.spanStated(statedSeconds);
        }
        boolean guessed = !showsNoise() && (!report.hasMeterSpanMs() || statedSeconds > 1.5 * kind.spanSeconds());
        refreshSeconds = spanSeconds = (float) (guessed ? kind.spanSeconds() : statedSeconds);
    }

    /** A meter without noise may skip any number of refreshes, so only its shortest gaps tell. */
    private void learnRefresh(double gapSeconds, double periodSeconds, Kind kind) {
        if (showsNoise()) {
            double nearSeconds = Math.clamp(gapSeconds, refreshSeconds / 2, 2 * refreshSeconds);
            refreshSeconds = (float) Math.min(0.75 * refreshSeconds + 0.25 * nearSeconds, LONGEST_REFRESH_SECONDS);
        } else if (changes > 2 || gapSeconds > 1.5 * periodSeconds) {
            // The first gap began at the first report, and not at a change.
            refreshSeconds = (float) Math.max(LOOK_SECONDS, Math.min(gapSeconds, refreshSeconds));
        }
        if (changes > 2 && isSlowerThan(periodSeconds)) {
            spanSeconds = kind.holdsSamples() ? 0 : refreshSeconds;
        } else {
            spanSeconds =
                    lagSeconds > 0 && periodSeconds > USUAL_REFRESH_SECONDS / 1.6 ? (float) USUAL_REFRESH_SECONDS : 0;
        }
    }

    private boolean isSlowerThan(double periodSeconds) {
        return refreshSeconds > 1.6 * periodSeconds;
    }

    private void watchForLife(ReportRow report, double atSeconds, double periodSeconds) {
        if (report.getBaselineW() != baselineWatts) {
            baselineWatts = report.getBaselineW();
            aliveSeconds = atSeconds;
        }
        if (report.getRecordsFromReadings()) {
            return;
        }
        if (report.getRecordsCount() > 0 && !showsNoise()) {
            RecordRow record = report.getRecords(report.getRecordsCount() - 1);
            long stamp = Stamp.of(record.getEpoch(), record.getRevision());
            if (stamp != newestRecord) {
                newestRecord = stamp;
                compareWith(record, atSeconds, periodSeconds);
            }
        }
        if (borneOut && report.hasOpenRecord() && !showsNoise()) {
            bearOut(report.getOpenRecord(), atSeconds - periodSeconds);
        }
    }

    /** A coarse energy counter agrees only now and then. One that has agreed every time may contradict the register. */
    private void compareWith(RecordRow record, double atSeconds, double periodSeconds) {
        boolean agrees = Math.abs((double) record.getDeliveredW() - watts) < Math.abs(watts / 2.0);
        double fromSeconds = atSeconds - record.getInForceMs() * 1e-3;
        borneOut = bearOut(record, atSeconds - periodSeconds);
        if (agrees) {
            aliveSeconds = atSeconds;
        }
        if (changedSeconds < fromSeconds) {
            disputedSeconds = borneOut || agreements < TELLING_AGREEMENTS ? disputedSeconds : atSeconds;
            if (!agrees && agreements >= TELLING_AGREEMENTS) {
                contradictedSeconds = atSeconds;
            }
            agreements = agrees ? Math.min(agreements + 1, TELLING_AGREEMENTS) : 0;
        }
    }

    /** Says whether a record that ends no sooner than this bears the value out. One that was made of readings cannot. */
    private boolean bearOut(RecordRow record, double endSeconds) {
        double offWatts = Math.abs((double) record.getDeliveredW() - watts);
        double blurWatts = Math.min(stepWatts, COARSEST_NOISES * noiseWatts) / 2 + 2 * noiseWatts;
        if (record.getBridged() || offWatts > BORNE_OUT_SHARE * Math.abs((double) watts) + 2 * blurWatts) {
            return false;
        }
        // A loss of half its power for this last share of the record would have left the mean as near.
        double hiddenShare = Math.min(1, 2 * (offWatts + blurWatts) / Math.max(1, Math.abs((double) watts)));
        agreedSeconds = Math.max(agreedSeconds, endSeconds - hiddenShare * record.getInForceMs() * 1e-3);
        return true;
    }

    private boolean isFrozen(double atSeconds, double mayRepeatSeconds) {
        if (atSeconds <= changedSeconds + mayRepeatSeconds) {
            return false;
        }
        boolean contradicted =
                contradictedSeconds > changedSeconds && atSeconds > contradictedSeconds + lagSeconds + 2 * spanSeconds;
        return showsNoise()
                || contradicted
                || atSeconds > Math.max(changedSeconds, aliveSeconds) + LONGEST_STILL_SECONDS;
    }

    /** When its present value was found to be frozen, if it is. */
    double frozenSeconds() {
        return frozenSeconds;
    }

    /** When the register was last refreshed. */
    private double shownSeconds(double atSeconds, double periodSeconds) {
        if (dated ? refreshSeconds == 0 : !isSlowerThan(periodSeconds)) {
            return atSeconds - spanSeconds / 2;
        }
        double waitedSeconds = dated ? LOOK_SECONDS / 2 : changes > 2 ? periodSeconds / 2 : 0;
        double refreshes = Math.floor((atSeconds - changedSeconds - LOOK_SECONDS) / refreshSeconds);
        return changedSeconds - waitedSeconds + Math.max(0, refreshes) * refreshSeconds;
    }

    /** The end of the time that the newest reading describes. */
    double readingSeconds() {
        return usedSeconds - lagSeconds;
    }

    /** Its start. */
    double spanFromSeconds() {
        return readingSeconds() - spanSeconds;
    }

    /** Up to this time the value is known to be no recording, since it changed or the energy counter bore it out. */
    double vouchedSeconds() {
        return repeated ? Math.max(changedSeconds - lagSeconds, agreedSeconds) : Double.POSITIVE_INFINITY;
    }

    /** Whether the newest report brought a record that is at odds with the repeated value. */
    boolean isDisputedAt(double reportSeconds) {
        return disputedSeconds == reportSeconds;
    }

    /** Whether the energy counter has agreed with the present value, as far as a time that is no earlier than this. */
    boolean isBorneOutSince(double seconds) {
        return agreedSeconds > Math.max(changedSeconds, seconds);
    }

    /** The length of the time that the newest reading describes. */
    double spanSeconds() {
        return spanSeconds;
    }

    /** Whether it is only assumed to show means, since its agent does not say. */
    boolean isSpanAssumed() {
        return !dated && spanSeconds > 0;
    }

    /** Whether its readings are older than the reports that bring them. */
    boolean isLate() {
        return lagSeconds + spanSeconds > 0;
    }

    /** The resolution of a coarse meter, once enough changes have shown it. */
    double stepWatts() {
        return changes < TELLING_CHANGES ? 0 : Math.min(stepWatts, COARSEST_NOISES * noiseWatts);
    }

    double lagSeconds() {
        return lagSeconds;
    }

    double touch() {
        return settledSeconds + agreedSeconds + spanSeconds;
    }

    void recall(Lesson lesson) {
        watts = (int) lesson.wide(watts);
        stepWatts = (int) lesson.wide(stepWatts);
        changes = lesson.count(changes);
        wiggles = lesson.count(wiggles);
        agreements = lesson.count(agreements);
        drifts = lesson.flag(drifts);
        refreshSeconds = lesson.real(refreshSeconds);
        spanSeconds = lesson.real(spanSeconds);
        firstSeconds = lesson.time(firstSeconds);
        if (lesson.flag(frozenSeconds > changedSeconds)) {
            frozenSeconds = lesson.time(frozenSeconds);
            changedSeconds = lesson.time(changedSeconds);
            aliveSeconds = lesson.time(aliveSeconds);
        }
    }
}
