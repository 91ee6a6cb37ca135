package tidewell.planner.slow;

import static tidewell.planner.slow.PossibleLoad.FENCE_SECONDS;
import static tidewell.protocol.Slowness.QUICK_MILLIS;

import org.jspecify.annotations.Nullable;
import tidewell.planner.estimate.Lesson;
import tidewell.planner.estimate.Release;
import tidewell.planner.estimate.SplitCustody;
import tidewell.planner.model.Figures.Trouble;
import tidewell.planner.model.InForce;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Reverts;
import tidewell.protocol.Stamp;
import tidewell.protocol.WriteBudget;
import tidewell.protocol.log.KeptSetpoint;
import tidewell.protocol.log.Unit;

/** All that is known of one slow unit. Its agent answers within seconds, and only its battery is slow. */
final class SlowUnit {
    /** An inverter has followed a setpoint so long after it has it. */
    private static final double RESPONSE_SECONDS = 5;

    /** A report of its agent shows a command, if it was applied, so long after it left. */
    private static final double ACKNOWLEDGED_SECONDS = FENCE_SECONDS + 1;

    private static final double LEAST_PATIENCE_SECONDS = 3;

    /** A unit gets no new load for so long after it has lost a command or its link, or has failed to follow. */
    private static final double DEAF_SECONDS = 60;

    private static final double FAILED_SECONDS = 3_600;

    // A reading may be off by so much of nameplate and of the setpoint, and still bear the setpoint out.
    private static final double NOISE_SHARE = 0.04;
    private static final double GAIN_ERROR = 0.15;

    /** A smaller load shows nothing of a unit's gain, or that it fails. */
    private static final double TELLING_SHARE = 0.15;

    private static final double LEAST_GAIN = 0.5;

    /** The rest of a unit's room is left for its baseline to wander. */
    private static final double LOADED_SHARE = 0.85;

    /** A load is given only if the charge keeps it up for so long after it has landed. */
    private static final double LASTS_SECONDS = 600;

    final SlowPower power = new SlowPower();
    final PossibleLoad possible = new PossibleLoad();
    final SlowCharge charge = new SlowCharge();
    private final Release release = new Release();
    final SlowQuota quota = new SlowQuota();

    private Unit enrolled;
    private WriteBudget writes;
    private int revertMillis;
    private int commandDelayMillis;

    private double heardSeconds = Double.NEGATIVE_INFINITY;
    private double patienceSeconds;
    private long bootId;
    private boolean closed;
    private boolean heardElsewhere;

    /** Its lesson has all commands and reports from before this time. */
    private double taughtSeconds = Double.NEGATIVE_INFINITY;

    private double sentSeconds = Double.NEGATIVE_INFINITY;
    private double holdEndSeconds = Double.NEGATIVE_INFINITY;
    private double reckonedSeconds = Double.NaN;

    /** The last command that changed its setpoint, until a report has shown what became of it. */
    private long awaitedStamp = Stamp.NONE;

    /** The last of those that it fell silent under. */
    private long doubtedStamp = Stamp.NONE;

    private double gapEndSeconds = Double.NEGATIVE_INFINITY;
    private double deafUntilSeconds = Double.NEGATIVE_INFINITY;
    private double failedUntilSeconds = Double.NEGATIVE_INFINITY;

    private double readWatts = Double.NaN;
    private double doubtWatts;

    /** Its last reading, if no known setpoint explains that. */
    private double strayWatts;

    private boolean meterWrong;

    /** Its last reading, if that was of a time at rest. */
    private double restWatts;

    /** Another planner has had it, under this log. */
    boolean steeredElsewhere;

    /** Its load is this log's to count: no heir has it, and the desk has not released it. */
    private boolean isOwn = true;

    /** No split has taken its slot, or is about to. */
    private boolean isOwnSlot;

    private boolean silent;

    /** A lesson has just said that it has no load. An heir goes by that, and logs it. */
    private boolean taughtUnloaded;

    private boolean inheritedUnloaded;

    /** No other log has had it, so a row has preceded any load. */
    private boolean hasOnlyOwnLoads;

    private double fadesUntilSeconds = Double.NEGATIVE_INFINITY;

    /** The setpoint that it is to have, while that has not been sent. */
    private @Nullable Integer nextWatts;

    /** It could be given a new load in time for a target that came now. */
    private boolean ready = true;

    /** A setpoint that it has stated, and that this log cannot have sent. It counts, but is never renewed. */
    private int disownedWatts;

    /** How many times its setpoint it has last been read to give, but at least 1. It is NaN until a reading tells. */
    private double strength = Double.NaN;

    SlowUnit(Unit unit) {
        enrolled = unit;
        writes = new WriteBudget(unit.getWritesPerDay());
        state(unit.getRevertMs(), unit.getCommandDelayMs());
    }

    void amend(Unit unit) {
        if (unit.getWritesPerDay() != enrolled.getWritesPerDay()) {
            writes = new WriteBudget(unit.getWritesPerDay());
        }
        if (isRetired() && unit.getStanding() != Unit.Standing.RETIRED) {
            possible.fellBehind();
            charge.forgetBaseline();
        }
        if (heardSeconds == Double.NEGATIVE_INFINITY && !unit.getStated().equals(enrolled.getStated())) {
            possible.fellBehind();
        }
        int sign = Integer.signum(wantedWatts());
        int formerRatingWatts = ratingWatts(sign);
        enrolled = unit;
        state(unit.getRevertMs(), unit.getCommandDelayMs());
        if (heardSeconds == Double.NEGATIVE_INFINITY) {
            state(unit.getStated().getRevertMs(), unit.getStated().getCommandDelayMs());
        }
        if (ratingWatts(sign) < formerRatingWatts && Math.abs(wantedWatts()) > ratedRoomWatts(sign)) {
            want(0);
        }
    }

    private void state(int revert, int commandDelay) {
        revertMillis = Reverts.longer(revertMillis, revert);
        commandDelayMillis = Reverts.longer(commandDelayMillis, commandDelay);
    }

    Unit enrolled() {
        return enrolled;
    }

    int slot() {
        return enrolled.getSlot();
    }

    boolean isRetired() {
        return enrolled.getStanding() == Unit.Standing.RETIRED;
    }

    int ratingWatts(int sign) {
        return sign > 0 ? enrolled.getDischargeW() : enrolled.getChargeW();
    }

    /** From its baseline to its rating. */
    private double ratedRoomWatts(int sign) {
        return Math.max(0, ratingWatts(sign) - sign * charge.baselineWatts());
    }

    int nameplateWatts() {
        return Math.max(ratingWatts(1), ratingWatts(-1));
    }

    /** From a command until the battery follows it, at most. */
    double landingSeconds() {
        return Integer.toUnsignedLong(commandDelayMillis) / 1e3 + RESPONSE_SECONDS;
    }

    /** How long ago the oldest power that a reading shows may have flowed. A value may be a mean, and stands until the next. */
    private double latenessSeconds() {
        return (2.0 * enrolled.getReadingEveryMs() + enrolled.getMeterLagMs()) / 1e3;
    }

    /** How long past its hold a setpoint may last. */
    double outlastSeconds() {
        return (double) Reverts.outlastMillis(revertMillis, commandDelayMillis) / 1e3;
    }

    boolean isUnfenced() {
        return revertMillis == Reverts.NEVER;
    }

    private double timerSeconds() {
        return (double) Reverts.outlastMillis(revertMillis, 0) / 1e3;
    }

    // ---- What it is told ----

    void heard(ReportRow report, double atSeconds) {
        double madeSeconds = atSeconds - report.heldUpMillis() / 1e3;
        boolean rebooted = bootId != 0 && bootId != report.getBootId();
        bootId = report.getBootId();
        heardSeconds = Math.max(heardSeconds, madeSeconds);
        closed = false;
        patienceSeconds =
                Math.max(LEAST_PATIENCE_SECONDS, 1 + 2 * Math.clamp(report.getPeriodMs(), 0, QUICK_MILLIS) / 1e3);
        if (possible.watts(1) + possible.watts(-1) == 0) {
            revertMillis = enrolled.getRevertMs();
            commandDelayMillis = enrolled.getCommandDelayMs();
        }
        if (!Release.saysItHasStopped(report)) {
            state(report.getRevertMs(), report.getCommandDelayMs());
        }
        gapEndSeconds = report.getGapLeftMs() > 0 ? atSeconds + report.getGapLeftMs() / 1e3 : gapEndSeconds;
        if (isPresumed()) {
            firstKnown(
                    Math.clamp(report.getSetpointW(), -2 * nameplateWatts(), 2 * nameplateWatts()),
                    report.hasDeliveredW() ? possible.withinLogged(report.getDeliveredW()) : possible.loggedWatts(),
                    madeSeconds);
        }
        power.watchedFrom(atSeconds);
        charge.heardBaseline(report, enrolled, readSinceSeconds(report, madeSeconds));
        if (atSeconds >= taughtSeconds) {
            charge.heard(report, enrolled);
            followAgent(report, rebooted, madeSeconds);
            read(report, madeSeconds);
            release.heard(report, strayWatts != 0, madeSeconds);
        }
    }

    /**
     * The first setpoint that is known of it has stood all along.
     *
     * @param formerWatts if that is none, this load may only just have ended
     */
    private void firstKnown(int watts, int formerWatts, double atSeconds) {
        power.presume(watts != 0 ? watts : formerWatts);
        if (watts != power.setpointWatts()) {
            power.change(0, atSeconds);
            possible.changed(atSeconds);
            fadesUntilSeconds = atSeconds + landingSeconds();
        }
    }

    /** Its guess is of a load that may long have ended, so nothing is to cancel that. */
    boolean isFading(double nowSeconds) {
        return nowSeconds < fadesUntilSeconds && power.setpointWatts() == 0;
    }

    private void followAgent(ReportRow report, boolean rebooted, double atSeconds) {
        int watts = Math.clamp(report.getSetpointW(), -2 * nameplateWatts(), 2 * nameplateWatts());
        double endSeconds = atSeconds + Math.clamp(report.getHoldLeftMs(), 0, QUICK_MILLIS) / 1e3;
        if (watts != power.setpointWatts() && possible.isLogged() && !possible.allows(watts)) {
            disownedWatts = watts;
        }
        if (watts != 0 && watts == disownedWatts) {
            deafUntilSeconds = atSeconds + DEAF_SECONDS;
        }
        possible.told(watts, endSeconds);
        if (report.stamp() < awaitedStamp) {
            if (atSeconds < power.changedSeconds() + ACKNOWLEDGED_SECONDS) {
                return;
            }
            deafUntilSeconds = report.getGapLeftMs() > 0 ? deafUntilSeconds : atSeconds + DEAF_SECONDS;
        }
        awaitedStamp = Stamp.NONE;
        if (watts != power.setpointWatts()) {
            // An agent that lived through a silence ended its setpoint with the hold.
            change(watts, watts == 0 && !rebooted ? Math.min(atSeconds, holdEndSeconds) : atSeconds);
            possible.changed(atSeconds);
        }
        holdEndSeconds = watts == 0 ? holdEndSeconds : Math.max(holdEndSeconds, endSeconds);
    }

    private void change(int watts, double atSeconds) {
        power.change(watts, atSeconds);
        writes.spend(atSeconds);
        restWatts = 0;
        if (watts != 0) {
            gapEndSeconds = Math.max(gapEndSeconds, atSeconds + enrolled.getCommandGapMs() / 1e3);
        }
    }

    /** When the oldest power flowed that the readings of a report from this time may show. */
    private double readSinceSeconds(ReportRow report, double atSeconds) {
        double everySeconds = enrolled.getReadingEveryMs() / 1e3;
        double ageSeconds =
                report.hasMeterAgeMs() ? Integer.toUnsignedLong(report.getMeterAgeMs()) / 1e3 : everySeconds;
        return atSeconds - latenessSeconds() + Math.max(0, everySeconds - ageSeconds);
    }

    private void read(ReportRow report, double atSeconds) {
        readWatts = report.hasDeliveredW() ? report.getDeliveredW() : Double.NaN;
        doubtWatts = Math.min((double) Integer.toUnsignedLong(report.getDoubtW()), 2.0 * nameplateWatts());
        if (!report.hasDeliveredW()) {
            return;
        }
        double writtenSinceSeconds = readSinceSeconds(report, atSeconds) - landingSeconds();
        SlowPower.Span told = power.setpointsSince(writtenSinceSeconds);
        double slackWatts = NOISE_SHARE * nameplateWatts() + doubtWatts;
        boolean explained = readWatts <= (1 + GAIN_ERROR) * Math.max(0, told.highWatts()) + slackWatts
                && readWatts >= (1 + GAIN_ERROR) * Math.min(0, told.lowWatts()) - slackWatts;
        strayWatts = explained ? 0 : Math.clamp(readWatts, -2.0 * nameplateWatts(), 2.0 * nameplateWatts());
        boolean known = power.isListedFrom(writtenSinceSeconds);
        meterWrong = known && !explained;
        if (explained && told.lowWatts() == told.highWatts()) {
            possible.read(told.lowWatts(), writtenSinceSeconds, landingSeconds(), atSeconds);
            restWatts = told.lowWatts() == 0 ? readWatts : 0;
        }
        if (known && told.lowWatts() == told.highWatts()) {
            learnStrength(told.lowWatts());
        }
        if (explained && known && (double) told.lowWatts() * told.highWatts() > 0) {
            readUnderLoad(told, atSeconds);
        }
    }

    private void learnStrength(int setpointWatts) {
        if (Math.abs(setpointWatts) >= TELLING_SHARE * nameplateWatts()) {
            double leastWatts = Integer.signum(setpointWatts) * readWatts - doubtWatts;
            strength = Math.clamp(leastWatts / Math.abs(setpointWatts), 1, 1 / LEAST_GAIN);
        }
    }

    /** A stated doubt makes the reading a range, and the unit has the benefit of it. */
    private void readUnderLoad(SlowPower.Span told, double atSeconds) {
        int sign = Integer.signum(told.lowWatts());
        double leastWatts = Math.min(Math.abs(sign > 0 ? told.lowWatts() : told.highWatts()), charge.roomWatts(sign));
        boolean telling = leastWatts >= TELLING_SHARE * nameplateWatts();
        double mostWatts = sign * readWatts + doubtWatts;
        if (telling && mostWatts < LEAST_GAIN * leastWatts) {
            failedUntilSeconds = atSeconds + FAILED_SECONDS;
            power.read(readWatts);
        } else if (told.lowWatts() == told.highWatts()) {
            power.read(Math.clamp(power.settledWatts(), readWatts - doubtWatts, readWatts + doubtWatts));
            if (telling && leastWatts == Math.abs(told.lowWatts())) {
                power.learnGain(Math.min(1, mostWatts / leastWatts));
            }
        }
    }

    void linkClosed() {
        closed = true;
    }

    void commanded(long stamp, int watts, double holdSeconds, double atSeconds) {
        possible.told(watts, atSeconds + holdSeconds);
        if (watts != 0) {
            release.loaded(stamp);
        }
        if (isPresumed()) {
            firstKnown(watts, possible.loggedWatts(), atSeconds);
        }
        sentSeconds = atSeconds;
        disownedWatts = watts == disownedWatts ? 0 : disownedWatts;
        nextWatts = nextWatts != null && nextWatts == watts ? null : nextWatts;
        if (atSeconds < taughtSeconds) {
            return;
        }
        if (watts != power.setpointWatts()) {
            change(watts, atSeconds);
            possible.changed(atSeconds);
            awaitedStamp = stamp;
        }
        holdEndSeconds = atSeconds + holdSeconds;
    }

    void logged(@Nullable KeptSetpoint row) {
        if (row != null && heardSeconds == Double.NEGATIVE_INFINITY) {
            state(row.getRevertMs(), row.getCommandDelayMs());
            heardElsewhere = true;
        }
        possible.logged(row);
    }

    /**
     * Comes before each question.
     *
     * @param inherited a log that is not this one may have loaded it
     */
    void advance(boolean inherited, SplitCustody custody, double nowSeconds, double listenedSeconds) {
        inheritedUnloaded |= taughtUnloaded && custody == SplitCustody.ARRIVING;
        taughtUnloaded = false;
        hasOnlyOwnLoads = !inherited;
        // Nothing is presumed of a slot that its unit has left.
        boolean mayHaveALoad = possible.isLogged() || enrolled.getMoving();
        if (!isRetired() || (mayHaveALoad && !isSteeredByATest() && custody != SplitCustody.LEFT)) {
            possible.catchUp(
                    ratingWatts(1),
                    ratingWatts(-1),
                    (steeredElsewhere && (possible.isLogged() || revertMillis == 0))
                            || (inherited && !inheritedUnloaded && !possible.isLogged()),
                    nowSeconds);
            steeredElsewhere = false;
        }
        // Its readings may be too rare to belie its agent in time, so they alone count while they come.
        boolean isRead = isAnswering(listenedSeconds) && !Double.isNaN(readWatts);
        boolean released = Reverts.hasLeft(enrolled)
                && custody != SplitCustody.ARRIVING
                && ((isUnfenced() && Reverts.isReleased(enrolled))
                        || (!isRead && release.isOver(landingSeconds(), nowSeconds)));
        if (released || (isSteeredByATest() && isPresumed())) {
            possible.released();
        }
        possible.expire(outlastSeconds(), nowSeconds);
        isOwn = custody != SplitCustody.LEFT && !released;
        isOwnSlot = custody == SplitCustody.SETTLED;
        silent = !isAnswering(listenedSeconds);
        if (silent && !isPresumed()) {
            nextWatts = null;
            if (awaitedStamp != Stamp.NONE && awaitedStamp != doubtedStamp) {
                doubtedStamp = awaitedStamp;
                power.doubtLastChange();
            }
            if (isRetired() && isOwn) {
                // An heir has only its lesson for the load of a retired slot.
                possible.told(power.setpointWatts(), holdEndSeconds);
            }
            // Its agent may have died or only lost its link. The pool errs low, and counts on the load until its timer
            // ends.
            double endSeconds = holdEndSeconds + (isOwn ? timerSeconds() : 0);
            if (power.setpointWatts() != 0 && nowSeconds > endSeconds) {
                change(0, endSeconds);
                possible.changed(endSeconds);
            }
        }
        charge.draw(watts(nowSeconds), Double.isNaN(reckonedSeconds) ? 0 : Math.max(0, nowSeconds - reckonedSeconds));
        reckonedSeconds = nowSeconds;
    }

    /** After {@link #advance}, while a timer that only a lost log was told may be running. */
    void mayKeepALoadUntil(double seconds) {
        if (revertMillis == 0 && !wasEverHeard()) {
            possible.mayLastUntil(seconds);
        }
    }

    /** Its row then has the test's load, which is none of this planner's. */
    private boolean isSteeredByATest() {
        return enrolled.getUnderTest() && !possible.isLoggedAsSilent();
    }

    /** No report, command or lesson has shown its setpoint, as after a restart of all nodes or a restore. */
    boolean isPresumed() {
        return !power.isWatched() && sentSeconds == Double.NEGATIVE_INFINITY;
    }

    /** The load that it may then have. */
    int presumableWatts(int sign, double nowSeconds) {
        return isOwn && nowSeconds < possible.endSeconds(outlastSeconds()) ? possible.watts(sign) : 0;
    }

    void addInForce(InForce into, double listenedSeconds) {
        if (isOwn) {
            into.add(
                    slot(),
                    possible.watts(1),
                    possible.watts(-1),
                    Math.round(possible.forgottenSeconds(outlastSeconds()) * 1e3),
                    !isAnswering(listenedSeconds),
                    isUnfenced());
        }
    }

    // ---- What it is asked ----

    boolean isAnswering(double listenedSeconds) {
        return !closed && listenedSeconds <= heardSeconds + patienceSeconds;
    }

    /** The best guess has all that it is likely to give: it has answered every change of its setpoint, and only this log has made any. */
    boolean isAccountedFor(double listenedSeconds) {
        return !possible.isForeign() && !isPresumed() && (awaitedStamp == Stamp.NONE || isAnswering(listenedSeconds));
    }

    boolean wasEverHeard() {
        return heardElsewhere || heardSeconds > Double.NEGATIVE_INFINITY;
    }

    double heardSeconds() {
        return heardSeconds;
    }

    /** Its last reading, or NaN. */
    double readWatts() {
        return readWatts;
    }

    double strayWatts() {
        return isRetired() ? 0 : strayWatts;
    }

    double restWatts() {
        return isRetired() ? 0 : restWatts;
    }

    /** By how much its agent says that its delivery may be off. */
    double doubtWatts() {
        return isRetired() ? 0 : doubtWatts;
    }

    /** By the best guess. */
    double watts(double atSeconds) {
        return withinRoom(power.wattsAt(atSeconds, landingSeconds()));
    }

    /** Where that is heading, with a setpoint that is yet to be sent. */
    double headingWatts() {
        return withinRoom(nextWatts == null ? power.settledWatts() : power.gain() * nextWatts);
    }

    private double withinRoom(double watts) {
        return heardSeconds == Double.NEGATIVE_INFINITY
                ? watts
                : Math.clamp(watts, -charge.roomWatts(-1), charge.roomWatts(1));
    }

    int wantedWatts() {
        return nextWatts == null ? power.setpointWatts() : nextWatts;
    }

    void want(int setpointWatts) {
        nextWatts = setpointWatts == power.setpointWatts() ? null : setpointWatts;
    }

    /** It may have a load, unless it is silent. */
    boolean isSound(double nowSeconds) {
        return enrolled.getStanding() == Unit.Standing.ACTIVE
                && !meterWrong
                && !Double.isNaN(readWatts)
                && nowSeconds >= failedUntilSeconds;
    }

    double strength() {
        return strength;
    }

    /** The furthest setpoint that may be in force on it, and is this log's to count. */
    double possibleWatts(int sign) {
        return isOwn ? possible.watts(sign) : 0;
    }

    /** Whether its limits and the unfenced power leave it any load, whatever its charge. */
    boolean isLoadable(int sign) {
        return Math.min(charge.roomWatts(sign), quota.unfencedWatts(sign)) > 0;
    }

    /** The load that it could be given, if the grid had no limits. */
    double offeredWatts(int sign) {
        double roomWatts = Math.min(charge.roomWatts(sign), ratedRoomWatts(sign));
        double watts = Math.min(
                Math.min(LOADED_SHARE * roomWatts, quota.unfencedWatts(sign)),
                charge.sustainedWatts(sign, landingSeconds() + LASTS_SECONDS, enrolled));
        return ready ? watts : Math.clamp(sign * wantedWatts(), 0, watts);
    }

    /** One that can take no new load in time offers only the load that it has. */
    void judgeReadiness(double deadlineSeconds, double nowSeconds) {
        ready = takesANewLoad(nowSeconds + Math.max(0, deadlineSeconds - landingSeconds()));
    }

    /** It has itself said that it takes no new load in time. */
    boolean isRationed(double nowSeconds) {
        return !ready && nowSeconds >= deafUntilSeconds;
    }

    /** The load that it may be given. */
    double usableWatts(int sign) {
        return Math.min(offeredWatts(sign), quota.watts(sign));
    }

    /** Its load must not be sent, would outlast its charge if it were not released now, or its limits leave little of it. */
    boolean isOverloaded() {
        int sign = Integer.signum(wantedWatts());
        double sustainedWatts = charge.sustainedWatts(sign, 2 * landingSeconds(), enrolled);
        return !maySend(wantedWatts())
                || Math.abs(wantedWatts()) > Math.min(charge.roomWatts(sign) / LEAST_GAIN, sustainedWatts)
                || Math.abs(wantedWatts()) > quota.watts(sign);
    }

    /** A baseline that wanders toward the rating costs no write, since the inverter stops there by itself. */
    private boolean maySend(int watts) {
        int sign = Integer.signum(watts);
        return watts == 0
                || (watts != disownedWatts && Math.abs(watts) <= Math.max(ratingWatts(sign), ratedRoomWatts(sign)));
    }

    boolean takesANewLoad(double nowSeconds) {
        return nowSeconds >= Math.max(gapEndSeconds, deafUntilSeconds) && writes.waitSeconds(nowSeconds) == 0;
    }

    /** The later this is, the fewer writes it has to spare. */
    double restedSeconds() {
        return Math.max(writes.fullSeconds(), power.changedSeconds());
    }

    double sentSeconds() {
        return sentSeconds;
    }

    /** What a command that leaves now should say. A new load waits until the log has its bounds. */
    int commandWatts() {
        if (nextWatts != null
                && possible.allows(nextWatts)
                && maySend(nextWatts)
                && Math.abs(nextWatts) <= quota.watts(Integer.signum(nextWatts))) {
            return nextWatts;
        }
        return possible.allows(power.setpointWatts()) && maySend(power.setpointWatts()) ? power.setpointWatts() : 0;
    }

    /** Its last load may still flow, or be on its way into its readings. Only a command gives that energy a record. */
    boolean isTrailing(double nowSeconds) {
        return nowSeconds < power.changedSeconds() + landingSeconds() + latenessSeconds();
    }

    /**
     * What the log should have of it.
     *
     * @param tested it is in the group of a test. Only then does another planner ask whether it is silent
     */
    @Nullable
    KeptSetpoint toLog(boolean tested) {
        boolean loaded = possible.watts(1) + possible.watts(-1) > 0;
        return loaded
                        || (!isRetired() && (wasEverHeard() || inheritedUnloaded))
                        || (isOwnSlot && possible.isLogged() && Reverts.isPresumedUntilLogged(enrolled))
                ? possible.propose(wantedWatts(), revertMillis, commandDelayMillis, tested && loaded && silent)
                : null;
    }

    @Nullable
    Trouble trouble(double nowSeconds, double listenedSeconds) {
        if (!isAnswering(listenedSeconds)) {
            return power.setpointWatts() != 0 && revertMillis != 0
                    ? Trouble.SETPOINT_KEPT
                    : wasEverHeard() ? Trouble.SILENT : Trouble.NEVER_HEARD;
        } else if (meterWrong || Double.isNaN(readWatts)) {
            return Trouble.METER_WRONG;
        } else if (nowSeconds < failedUntilSeconds) {
            return Trouble.NOT_FOLLOWING;
        } else if (nowSeconds < deafUntilSeconds) {
            return Trouble.COMMANDS_LOST;
        } else if (enrolled.getStanding() == Unit.Standing.SUSPENDED) {
            return Trouble.SUSPENDED;
        }
        return ready && quota.unfencedWatts(1) + quota.unfencedWatts(-1) == 0 ? Trouble.NEVER_REVERTS : null;
    }

    /** An heir's log begins empty, so it has only this for the times that a dead agent had stated. The rest only steers. */
    void recall(Lesson lesson, double takenSeconds) {
        state(lesson.whole(revertMillis), lesson.whole(commandDelayMillis));
        taughtUnloaded |= lesson.flag(possible.isNone()
                        || (hasOnlyOwnLoads && !possible.isLogged() && possible.watts(1) + possible.watts(-1) == 0))
                && lesson.isRead();
        if (lesson.isRead() && takenSeconds < Math.max(taughtSeconds, Math.max(heardSeconds, sentSeconds))) {
            return;
        }
        power.recall(lesson);
        charge.recall(lesson);
        writes.fullAt(lesson.time(writes.fullSeconds()));
        holdEndSeconds = lesson.time(holdEndSeconds);
        gapEndSeconds = lesson.time(gapEndSeconds);
        failedUntilSeconds = lesson.time(failedUntilSeconds);
        taughtSeconds = lesson.isRead() ? takenSeconds : taughtSeconds;
    }
}
