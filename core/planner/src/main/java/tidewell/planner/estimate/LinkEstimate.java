package tidewell.planner.estimate;

import static tidewell.protocol.Commanding.CLOCK_DRIFT;

import tidewell.protocol.ReportRow;

/** What is known of the way to and from one unit: its delays, whether it works, and how far it can be trusted. */
public final class LinkEstimate {
    /** The shortest time between a unit's reports. */
    public static final double REPORT_PERIOD_SECONDS = 0.5;

    private static final double LONGEST_PERIOD_SECONDS = 11;

    /** Two reports more periods apart than this, on the unit's clock, have a silence between them. */
    private static final double GAP_PERIODS = 2.5;

    /** Two gaps between reports that are as near as this are the same period. */
    private static final double SAME_PERIOD_SHARE = 0.2;

    /** A report reaches a replica that does not hold the unit's link up to this much later. */
    private static final double RELAY_SECONDS = 0.2;

    /** A report that is this much later than its period says is missing, however the link has jittered. */
    private static final double LONGEST_WAIT_SECONDS = 1.1;

    /** A command that was held up this long would have missed its fence window. */
    private static final double DATABLE_SECONDS = 1.6;

    /** A unit whose reports are this old is silent, however steadily they come. */
    static final double STALE_SECONDS = 4;

    /** It stays so until they are this young, or jitter would take it in and out of reach with every report. */
    private static final double FRESH_AGAIN_SECONDS = 3.5;

    private static final double LONGEST_LATENCY_SECONDS = CommandDelays.WIDEST_FENCE_MILLIS / 1e3;

    private static final double SKEW_SHARE = 0.35;
    private static final double TIMED_SECONDS = 1;
    private static final double FIRST_PROBATION_SECONDS = 3;
    private static final double LONGEST_PROBATION_SECONDS = 48;
    private static final double FORGIVEN_SECONDS = 60;

    /** Longer than a pool that is being steered leaves a deaf unit without a command. */
    private static final double UNTRIED_SECONDS = 15;

    /** Five commands at once and 1.4 a second stay under 20 in any 10 s, with room for jitter on the way. */
    public static final int BURST_COMMANDS = 5;

    public static final double SECONDS_PER_COMMAND = 1 / 1.4;

    private final CommandDelays delays;

    /** Where its {@link Maker} has counted its next report. */
    long dueBin = Long.MIN_VALUE;

    private long bootId;
    private long clockMillis;

    /** Our clock less the unit's, by the quickest report so far. It dates a report however long that was held up. */
    private double offsetSeconds;

    private double heardSeconds = Double.NEGATIVE_INFINITY;
    private double reportSeconds = Double.NEGATIVE_INFINITY;
    private float periodSeconds = (float) REPORT_PERIOD_SECONDS;
    private float lastGapSeconds;
    private float jitterSeconds = 0.06f;
    private float latencySeconds = 0.1f;
    private int commandsTimed;

    // How late the report before the newest was, and how late reports were as the last timed command travelled.
    private float formerAgeSeconds;
    private float timedAgeSeconds;

    /** The quickest round trip of this boot. No report is older than it looks by more than this. */
    private float quickestSeconds = Float.POSITIVE_INFINITY;

    private boolean statedQuickest;
    private boolean heardByTeacher;
    private boolean closed;
    private boolean stale;
    /** The newest report ended a silence, or a reboot, throughout which other units were heard. */
    private boolean wasAwayAlone;

    private boolean deaf;
    private boolean deafByAFailover;
    /** Every command that it has lost was sent before its last silence ended. */
    private boolean deafByASilence;

    private double backSeconds = Double.NEGATIVE_INFINITY;
    private float probationSeconds;
    private double trustedFromSeconds = Double.NEGATIVE_INFINITY;
    private double sentSeconds = Double.NEGATIVE_INFINITY;
    private double paidUntilSeconds = Double.NEGATIVE_INFINITY;
    private double blindUntilSeconds = Double.NEGATIVE_INFINITY;

    LinkEstimate(CommandDelays delays) {
        this.delays = delays;
    }

    public boolean isNewBoot(ReportRow report) {
        return report.getBootId() != bootId;
    }

    long bootId() {
        return bootId;
    }

    /** Whether the report's clock is behind the last one's: it is a straggler, or the clock has started again. */
    boolean isFromBefore(ReportRow report) {
        return everHeard() && !isNewBoot(report) && report.getClockMs() < clockMillis;
    }

    /** Says whether the report follows the last with no silence or reboot between them. */
    public boolean heard(ReportRow report, double atSeconds) {
        double clockSeconds = report.getClockMs() / 1e3;
        double offset = atSeconds - clockSeconds;
        if (!isNewBoot(report) && everHeard()) {
            offset = Math.min(offset, offsetSeconds + CLOCK_DRIFT * (atSeconds - heardSeconds));
            double swingSeconds = (atSeconds - clockSeconds - offsetSeconds) - (heardSeconds - reportSeconds);
            jitterSeconds += (float) (0.1 * (Math.min(Math.abs(swingSeconds), 0.3) - jitterSeconds));
        } else if (!everHeard()) {
            offset -= report.heldUpMillis() / 1e3;
        }
        double madeSeconds = Math.max(reportSeconds, clockSeconds + offset);
        double gapSeconds = isNewBoot(report) ? Double.POSITIVE_INFINITY : madeSeconds - reportSeconds;
        double expectedSeconds = periodSeconds;
        boolean learned = takePeriod(report, gapSeconds);
        boolean unbroken = gapSeconds <= GAP_PERIODS * (learned ? periodSeconds : expectedSeconds);
        boolean wasAway = everHeard() && !unbroken;
        backSeconds = answering(atSeconds) ? backSeconds : atSeconds;
        // Only a command shows that a unit hears again, and a pool at rest sends none.
        deaf &= !deafByASilence || atSeconds < Math.max(backSeconds, sentSeconds) + UNTRIED_SECONDS;
        delays.heard(atSeconds, periodSeconds);
        wasAwayAlone = wasAway && !delays.allWereSilentAfter(heardSeconds);
        quickestSeconds = isNewBoot(report) ? Float.POSITIVE_INFINITY : quickestSeconds;
        formerAgeSeconds = everHeard() ? (float) ageSeconds() : 0;
        bootId = report.getBootId();
        clockMillis = report.getClockMs();
        offsetSeconds = offset;
        reportSeconds = madeSeconds;
        heardSeconds = atSeconds;
        closed = false;
        stale = ageSeconds() > (stale ? FRESH_AGAIN_SECONDS : STALE_SECONDS);
        if (wasAway) {
            startProbation();
        } else if (mayMissFence(Math.max(latencySeconds, slowBothWaysSeconds()))) {
            trustedFromSeconds = Math.max(trustedFromSeconds, atSeconds + FIRST_PROBATION_SECONDS);
        }
        return unbroken;
    }

    /** An agent that states no period is taken at its first gap, and then at any that it keeps twice running. */
    private boolean takePeriod(ReportRow report, double gapSeconds) {
        if (report.getPeriodMs() != 0 || report.getLeastPeriodMs() != 0) {
            double statedSeconds = Integer.toUnsignedLong(report.getPeriodMs()) * 1e-3;
            periodSeconds = (float) Math.clamp(statedSeconds, REPORT_PERIOD_SECONDS, LONGEST_PERIOD_SECONDS);
            statedQuickest |= periodSeconds == REPORT_PERIOD_SECONDS;
            return false;
        }
        if (gapSeconds > LONGEST_PERIOD_SECONDS) {
            return false;
        }
        boolean kept = lastGapSeconds == 0 || Math.abs(gapSeconds - lastGapSeconds) < SAME_PERIOD_SHARE * gapSeconds;
        if (kept) {
            periodSeconds = (float) Math.max(REPORT_PERIOD_SECONDS, Math.max(gapSeconds, lastGapSeconds));
        }
        lastGapSeconds = (float) gapSeconds;
        return kept;
    }

    /** Each failure soon after the last doubles the time that the link must stay up before it is given load again. */
    private void startProbation() {
        boolean forgiven = reportSeconds > trustedFromSeconds + FORGIVEN_SECONDS;
        probationSeconds = (float)
                (forgiven ? FIRST_PROBATION_SECONDS : Math.min(2 * probationSeconds, LONGEST_PROBATION_SECONDS));
        trustedFromSeconds = reportSeconds + probationSeconds;
    }

    public void closed() {
        closed = true;
    }

    /** A replica that catches up is told of past commands, which a charge for unknown ones may have covered already. */
    public void commandSent(double atSeconds) {
        sentSeconds = atSeconds;
        charge(1, atSeconds);
    }

    /** Counts commands that had left by a time. However many they were, their sender kept to the budget. */
    public void charge(int commands, double bySeconds) {
        double untilSeconds = Math.max(paidUntilSeconds, bySeconds) + commands * SECONDS_PER_COMMAND;
        paidUntilSeconds =
                Math.max(paidUntilSeconds, Math.min(untilSeconds, bySeconds + BURST_COMMANDS * SECONDS_PER_COMMAND));
    }

    /** A unit that is tracked afresh has still had its commands. */
    void inheritBudget(LinkEstimate former) {
        paidUntilSeconds = former.paidUntilSeconds;
    }

    /** Says whether the way down has changed, so that what was expected of later commands no longer holds. */
    boolean commandApplied(double afterSeconds) {
        double seconds = Math.clamp(afterSeconds, 0, LONGEST_LATENCY_SECONDS);
        boolean late = seconds > usualLimitSeconds();
        delays.count(late);
        delays.took(seconds);
        boolean changed = late || seconds < latencySeconds / 3 - 0.1;
        commandsTimed = changed ? 1 : Math.min(commandsTimed + 1, 6);
        latencySeconds += (float) ((seconds - latencySeconds) / commandsTimed);
        quickestSeconds = Math.min(quickestSeconds, (float) seconds);
        timedAgeSeconds = formerAgeSeconds;
        // A command that was only late has made the unit a slower one, and not an unreliable one.
        if (deaf && !deafByAFailover && !changed && trusted(reportSeconds)) {
            startProbation();
        }
        deaf = false;
        return changed;
    }

    /**
     * A command is overdue. If reports have just become late too, the link is most likely slow both ways, and the
     * command is still on its way. Says whether that can be so, and then expects as much of every command.
     */
    boolean presumeSlowBothWays(double waitedSeconds) {
        double seconds = slowBothWaysSeconds();
        if (deaf || seconds > fenceSeconds() || seconds < Math.max(waitedSeconds, 2 * latencySeconds)) {
            return false;
        }
        latencySeconds = (float) seconds;
        commandsTimed = 1;
        timedAgeSeconds = (float) ageSeconds();
        return true;
    }

    /** How long a command takes, if the way down is held up as much as the way up. */
    private double slowBothWaysSeconds() {
        return Math.min(quickestSeconds, latencySeconds) + ageSeconds();
    }

    /** How much longer than the quickest the newest report took to come. */
    double ageSeconds() {
        return heardSeconds - reportSeconds;
    }

    /** The unit applied a command that this planner has not been told of. */
    void unknownCommandApplied() {
        deaf = false;
    }

    void commandLost(double leftSeconds) {
        deafByASilence = (deafByASilence || !deaf) && leftSeconds <= backSeconds;
        if (wasAwayAlone) {
            delays.lostInASilence();
        } else {
            delays.took(Double.POSITIVE_INFINITY);
        }
        // A unit that is deaf already, and is being probed, says nothing new of the pool.
        if (!deaf) {
            delays.count(true);
            deafByAFailover = delays.mayBeMoving(heardSeconds);
        }
        deaf = true;
    }

    /** From this time on, a unit may be sent so many commands. */
    public static double sparesFromSeconds(double paidUntilSeconds, int commands) {
        return paidUntilSeconds - (BURST_COMMANDS - commands) * SECONDS_PER_COMMAND;
    }

    /** When the commands sent so far will have been earned, at the steady rate. */
    public double paidUntilSeconds() {
        return paidUntilSeconds;
    }

    public double trustedFromSeconds() {
        return trustedFromSeconds;
    }

    /** The unit is silent after this time, unless another report comes. */
    public double answersUntilSeconds() {
        return closed || stale ? Double.NEGATIVE_INFINITY : heardSeconds + patienceSeconds();
    }

    /** Its reports come, but are too old to steer it by. A clock that runs far too slowly looks the same. */
    public boolean isHeardTooLate(double nowSeconds) {
        return stale && nowSeconds <= heardSeconds + GAP_PERIODS * patienceSeconds();
    }

    public boolean answering(double nowSeconds) {
        return nowSeconds <= answersUntilSeconds();
    }

    public double patienceSeconds() {
        return periodSeconds + graceSeconds();
    }

    /** How much later than it is due a report may be heard. */
    public double graceSeconds() {
        return Math.min(RELAY_SECONDS + 5 * jitterSeconds, LONGEST_WAIT_SECONDS);
    }

    /** The time from the newest report to the next. */
    public double periodSeconds() {
        return periodSeconds;
    }

    /** It has reported at the quickest pace before, and now is paced. */
    boolean isSlowedDown() {
        return statedQuickest && periodSeconds > REPORT_PERIOD_SECONDS;
    }

    /** When the next report will be made. */
    public double dueSeconds() {
        return reportSeconds + periodSeconds;
    }

    /**
     * The last moment at which a command reached the unit, if its silence began at this time. Its events are dated late
     * by its quickest way up, which is a part of the round trip.
     */
    public double cutSeconds(double silentFromSeconds) {
        return isDatable() ? silentFromSeconds + SKEW_SHARE * latencySeconds : Double.NEGATIVE_INFINITY;
    }

    /** The same, if the silence began just before its next report. */
    public double latestCutSeconds() {
        return cutSeconds(heardSeconds() + periodSeconds());
    }

    /** A command that leaves by this time is counted on, even if the unit is out of reach. */
    public void steeredBlind(double leavesSeconds) {
        blindUntilSeconds = leavesSeconds + 2 * latencySeconds;
    }

    /** By when the last such command has come. */
    public double blindUntilSeconds() {
        return blindUntilSeconds;
    }

    /** A command has come back quickly enough to show that the reports are not all older than they look. */
    public boolean isTimed() {
        return quickestSeconds < TIMED_SECONDS;
    }

    /** Its commands have lately been lost, or far later than they once were. */
    boolean isHeldUp() {
        return deaf || latencySeconds > quickestSeconds + TIMED_SECONDS;
    }

    /** How long after it was sent a command that has not been applied is taken for lost. */
    double overdueSeconds() {
        return delays.isCommon() ? voidSeconds() : Math.min(voidSeconds(), usualLimitSeconds());
    }

    /** The same, for when it can no longer be applied. */
    double voidSeconds() {
        // Reports are dated late by the way up, and a command seems as much later.
        return fenceSeconds() + Math.min(quickestSeconds, LONGEST_LATENCY_SECONDS) / 2;
    }

    /**
     * How long a command may take to end the one before it. The way down may have slowed as much as the way up, since it
     * was last timed. A command that may miss its fence window has done nothing until a report shows it.
     */
    public double slowestSeconds() {
        if (deaf) {
            return fenceSeconds();
        }
        double bothWaysSeconds = latencySeconds + Math.max(0, ageSeconds() - timedAgeSeconds);
        // A command that was later still would be void, which the next reports show.
        double seconds = bothWaysSeconds > voidSeconds() + CommandDelays.FENCE_MARGIN_SECONDS
                ? latencySeconds
                : Math.min(fenceSeconds(), bothWaysSeconds);
        return seconds + (mayMissFence(seconds) ? REPORT_PERIOD_SECONDS : 0);
    }

    private boolean mayMissFence(double seconds) {
        return seconds > fenceSeconds() - CommandDelays.FENCE_MARGIN_SECONDS;
    }

    public double fenceSeconds() {
        return delays.fenceSeconds();
    }

    private double usualLimitSeconds() {
        return commandsTimed == 0 ? 1 : 0.25 + 2.2 * latencySeconds;
    }

    public boolean everHeard() {
        return heardSeconds > Double.NEGATIVE_INFINITY;
    }

    /**
     * Whether commands got through for as long as reports did. Not if the unit is deaf, or if its newest report was held
     * up so long that a command would miss its fence window. A delay through which commands have come is on the way up.
     */
    public boolean isDatable() {
        return !deaf && ageSeconds() - timedAgeSeconds <= DATABLE_SECONDS;
    }

    public boolean isClosed() {
        return closed;
    }

    /** The unit reports, but the last command that it should have applied never got through. */
    public boolean isDeaf() {
        return deaf;
    }

    /** Its command was most likely lost with the former coordinator's node, so the next will get through. */
    public boolean isDeafByAFailover(double nowSeconds) {
        return deaf && deafByAFailover && delays.mayBeMoving(nowSeconds);
    }

    /** It is on probation, or another failure would still double that. */
    public boolean hasFailedLately(double nowSeconds) {
        return nowSeconds < trustedFromSeconds + FORGIVEN_SECONDS;
    }

    public boolean trusted(double nowSeconds) {
        return nowSeconds >= trustedFromSeconds;
    }

    public double heardSeconds() {
        return heardSeconds;
    }

    /** When the newest report was made, on our clock. */
    public double reportSeconds() {
        return reportSeconds;
    }

    /** When the newest report says that its last command was applied, on our clock. */
    double appliedSeconds(ReportRow newest) {
        return reportSeconds - (double) Integer.toUnsignedLong(newest.getAppliedAgeMs()) / 1e3;
    }

    public double latencySeconds() {
        return latencySeconds;
    }

    public double touch() {
        return (double) bootId + paidUntilSeconds + (deaf ? 1 : 0);
    }

    public double sentSeconds() {
        return sentSeconds;
    }

    /** Not the quickest round trip, which vouches only for the offset that was found with it. */
    void recall(Lesson lesson) {
        heardByTeacher = lesson.flag(everHeardByAnyLeader());
        periodSeconds = lesson.real(periodSeconds);
        lastGapSeconds = lesson.real(lastGapSeconds);
        jitterSeconds = lesson.real(jitterSeconds);
        latencySeconds = lesson.real(latencySeconds);
        commandsTimed = lesson.count(commandsTimed);
        statedQuickest = lesson.flag(statedQuickest);
        if (lesson.flag(trustedFromSeconds > Double.NEGATIVE_INFINITY)) {
            probationSeconds = lesson.real(probationSeconds);
            trustedFromSeconds = lesson.time(trustedFromSeconds);
        }
    }

    public boolean everHeardByAnyLeader() {
        return heardByTeacher || everHeard();
    }
}
