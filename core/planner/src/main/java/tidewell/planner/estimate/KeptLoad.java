package tidewell.planner.estimate;

import org.jspecify.annotations.Nullable;
import tidewell.protocol.Reverts;
import tidewell.protocol.Slowness;
import tidewell.protocol.log.KeptSetpoint;
import tidewell.protocol.log.Unit;

/**
 * What a unit whose setpoint can outlive its agent may go on giving unseen: its last reading, and any load that it has been
 * sent since, until its inverter's timer has run out. See journal/decisions/kept-setpoints.md.
 *
 * <p>The log says that the unit may have a load before it is sent one. So a planner that lacks some of its commands still has
 * a bound: the log's.
 */
public final class KeptLoad {
    /** Stands for ever, and can still be counted in ticks. */
    private static final double FOR_EVER_SECONDS = 1e9;

    /** Logged bounds stand while they are too wide by no more than this share of nameplate. */
    private static final double LOGGED_SLACK = 0.02;

    /** The log keeps a load that has ended for as long as a proof reaches back, and a slow unit falls. */
    private static final double LOGGED_AFTER_SECONDS = 30;

    /** An heir's sums count only a little after it has taken over, so its parent goes on counting for so long. */
    private static final double OVERLAP_SECONDS = 4;

    private final KeptLoads all;
    private TrackedUnit unit;
    final Release release = new Release();

    private int revertMillis;
    private int commandDelayMillis;

    // The furthest setpoints that are known here to have been sent since its last reading, and when their holds end.
    private float upWatts;
    private float downWatts;
    private double holdsEndSeconds = Double.NEGATIVE_INFINITY;

    private float readWatts;

    /** No command that left before this time can show later than its last reading. */
    private double readPastSeconds = Double.NEGATIVE_INFINITY;

    /** Up to this time another planner may have steered it, or it was sent commands that its list has lost. */
    private double unlistedSeconds = Double.NEGATIVE_INFINITY;

    private boolean steeredElsewhere;
    private double leavingSeconds = Double.NEGATIVE_INFINITY;

    /** It comes from a parent log, which has yet to say what it may keep. */
    private boolean untaught;

    /** Its pool was restored, and the lost log may have loaded it. */
    private boolean restored;

    private @Nullable KeptSetpoint logged;

    /** An entry may be on its way after which the log allows no load. */
    private boolean closing;

    // The furthest setpoints that it may be sent: for what the log says, and for the pool's unfenced power.
    private float loggedUpWatts;
    private float loggedDownWatts;
    private float unfencedUpWatts = Float.POSITIVE_INFINITY;
    private float unfencedDownWatts = Float.POSITIVE_INFINITY;

    KeptLoad(TrackedUnit unit, KeptLoads all) {
        this.all = all;
        this.unit = unit;
        takeOrders();
        readWatts = (float) unit.delivery.watts();
        holdsEndSeconds = unit.commands.allEndedSeconds(0);
    }

    /** Its unit is tracked afresh. */
    void passTo(TrackedUnit fresh) {
        unit = fresh;
        lostOrders();
        state(revertMillis, commandDelayMillis);
    }

    void state(int revert, int commandDelay) {
        revertMillis = revert;
        commandDelayMillis = commandDelay;
        unit.commands.delay(commandDelaySeconds());
    }

    int revertMillis() {
        return revertMillis;
    }

    int commandDelayMillis() {
        return commandDelayMillis;
    }

    private double commandDelaySeconds() {
        return Integer.toUnsignedLong(commandDelayMillis) * 1e-3;
    }

    /** How long past its hold a setpoint may last. */
    public double outlastSeconds() {
        return Math.min(FOR_EVER_SECONDS, (double) Reverts.outlastMillis(revertMillis, commandDelayMillis) * 1e-3);
    }

    /** Its inverter has no timer. */
    public boolean isUnfenced() {
        return revertMillis == Reverts.NEVER;
    }

    /** Whether a load that no reading shows is known to end. A {@code revert_ms} of 0 may only rest on the agent. */
    boolean hasTimer(boolean endsHolds) {
        return !isUnfenced() && (revertMillis != 0 || endsHolds);
    }

    void commanded(long stamp, int setpointWatts, double holdSeconds, double atSeconds) {
        if (setpointWatts != 0) {
            release.loaded(stamp);
            upWatts = Math.max(upWatts, (float) setpointWatts);
            downWatts = Math.max(downWatts, (float) -setpointWatts);
            holdsEndSeconds = Math.max(holdsEndSeconds, atSeconds + unit.link.latencySeconds() + holdSeconds);
        }
    }

    /** Its list of commands is wiped, while a write may still be on its way to the inverter. */
    void lostOrders() {
        unlistedSeconds = Math.max(unlistedSeconds, all.nowSeconds());
    }

    /** Its newest reading is believed, and so takes the place of all that came before. */
    void read() {
        double pastSeconds = unit.delivery.seconds() - commandDelaySeconds() - unit.link.fenceSeconds();
        if (pastSeconds > unlistedSeconds && !unit.commands.mayLackLateOrders()) {
            readPastSeconds = pastSeconds;
            steeredElsewhere = untaught = false;
            takeOrders();
        }
        readWatts = (float) unit.delivery.watts();
    }

    private void takeOrders() {
        double sinceSeconds = unit.delivery.seconds()
                - unit.meterSpanSeconds()
                - unit.response.deadSeconds()
                - unit.response.deadDoubtSeconds();
        upWatts = (float) unit.commands.furthestWatts(1, sinceSeconds);
        downWatts = (float) unit.commands.furthestWatts(-1, sinceSeconds);
    }

    /** Another planner has steered it until now. */
    void returned() {
        steeredElsewhere = true;
        unlistedSeconds = Double.POSITIVE_INFINITY;
    }

    void awaitsHeritage() {
        untaught = true;
        returned();
    }

    void restored() {
        restored = true;
    }

    /** It has no known time, and may have any load until then. */
    void presumeUntil(double seconds) {
        upWatts = (float) unit.ratingWatts(1);
        downWatts = (float) unit.ratingWatts(-1);
        holdsEndSeconds = seconds;
    }

    /** No row says so, since each planner can tell that from the leap. */
    boolean isOnlyPresumed() {
        return outlastSeconds() == 0;
    }

    /** An enrolment has no time, so what it brought is dated by the next question. */
    void date(double nowSeconds) {
        unlistedSeconds = Math.min(unlistedSeconds, nowSeconds);
        leavingSeconds = isLeaving() ? nowSeconds : leavingSeconds;
        if (isReleased()) {
            upWatts = downWatts = readWatts = 0;
            untaught = restored = false;
        }
    }

    /** Whether commands that are unknown here may have left since its last reading. */
    private boolean lacksOrders() {
        return steeredElsewhere || Math.max(readPastSeconds, unit.readBeforeKeptSeconds) <= all.missedSeconds();
    }

    /** The furthest setpoint in the direction of the sign that its inverter may have. */
    public double setpointWatts(int sign) {
        double knownWatts = sign > 0 ? upWatts : downWatts;
        if (untaught || (lacksOrders() && (logged == null ? restored : mayHaveAnyLoad(logged)))) {
            return Math.max(knownWatts, unit.ratingWatts(sign));
        }
        return lacksOrders() && logged != null
                ? Math.max(knownWatts, sign > 0 ? logged.getMostW() : -logged.getLeastW())
                : knownWatts;
    }

    /** The load that a test's planner may give it is none of this planner's. */
    private boolean mayHaveAnyLoad(KeptSetpoint row) {
        return row.getLoadable() && !unit.enrolled().getUnderTest();
    }

    /** The most that it may give in the direction of the sign, from its last reading until {@link #untilSeconds}. */
    public double watts(int sign) {
        return isCounted() ? Math.max(setpointWatts(sign), sign * readWatts) : 0;
    }

    /** When its inverter is expected to give up the last load, if the agent has died. */
    public double endSeconds() {
        return Math.min(FOR_EVER_SECONDS, lastHoldEndSeconds() + outlastSeconds());
    }

    private double lastHoldEndSeconds() {
        double unknownSeconds =
                Math.max(all.missedSeconds(), steeredElsewhere ? unlistedSeconds : Double.NEGATIVE_INFINITY);
        return lacksOrders() && (untaught || restored || logged != null)
                ? Math.max(holdsEndSeconds, unknownSeconds + SentCommands.LONGEST_HOLD_SECONDS)
                : holdsEndSeconds;
    }

    /** When it has surely done so, however late the command came. */
    public double untilSeconds() {
        return endSeconds() + unit.link.fenceSeconds();
    }

    /** When its power has fallen too, and no proof reaches back to it. */
    public double forgottenSeconds() {
        return untilSeconds() + LOGGED_AFTER_SECONDS;
    }

    /** A load is this log's until it has ended or an heir has it, whatever becomes of its slot. */
    public boolean isCounted() {
        return !unit.isRetired()
                || outlastsItsSlot()
                || unit.unasked.custody() == SplitCustody.ARRIVING
                || isLeaving()
                || all.nowSeconds() < leavingSeconds + OVERLAP_SECONDS;
    }

    /** Nothing is presumed of a retired slot that has no row and was never heard, once its unit has left: most have been empty for long. */
    public boolean outlastsItsSlot() {
        return unit.unasked.custody() == SplitCustody.SETTLED
                && !Slowness.isSlow(unit.enrolled())
                && !isReleased()
                && (unit.link.everHeard() || logged != null || unit.enrolled().getMoving())
                && setpointWatts(1) + setpointWatts(-1) > 0
                && all.nowSeconds() < forgottenSeconds();
    }

    /** By the desk's word or its agent's. */
    private boolean isReleased() {
        Unit enrolled = unit.enrolled();
        return Reverts.hasLeft(enrolled)
                && unit.unasked.custody() != SplitCustody.ARRIVING
                && ((isUnfenced() && Reverts.isReleased(enrolled))
                        || release.isOver(commandDelaySeconds(), all.nowSeconds()));
    }

    private boolean isLeaving() {
        return unit.unasked.custody() == SplitCustody.LEAVING
                && (unit.isHandedOver() || (logged != null && !isReleased()));
    }

    /** No reading shows what it gives, and it may still have a load. */
    public boolean mayGoOn(double nowSeconds, double listenedSeconds) {
        return (!unit.isAnswering(listenedSeconds) || isUnread()) && mayHaveALoad(nowSeconds);
    }

    public boolean isUnread() {
        return unit.unasked.isUnread();
    }

    private boolean mayHaveALoad(double nowSeconds) {
        return nowSeconds < untilSeconds() && watts(1) + watts(-1) > 0;
    }

    /** The furthest setpoint that it may be sent in the direction of the sign. */
    public double allowedWatts(int sign) {
        return Math.min(unfencedWatts(sign), sign > 0 ? loggedUpWatts : loggedDownWatts);
    }

    /** The same, once the log has caught up. It is infinite unless its inverter has no timer. */
    public double unfencedWatts(int sign) {
        return sign > 0 ? unfencedUpWatts : unfencedDownWatts;
    }

    /** Says whether that is a change, like the next. */
    boolean allowUnfenced(int sign, double setpointWatts) {
        float formerWatts = (float) unfencedWatts(sign);
        if (sign > 0) {
            unfencedUpWatts = (float) setpointWatts;
        } else {
            unfencedDownWatts = (float) setpointWatts;
        }
        if (setpointWatts < formerWatts && sign * unit.commands.newestWatts(all.nowSeconds()) > setpointWatts) {
            unit.overrate();
        }
        return formerWatts != (float) setpointWatts;
    }

    /** Until the log says that it may have a load, it gets none beyond what it has. */
    boolean allowAsLogged() {
        float formerWatts = loggedUpWatts + loggedDownWatts;
        boolean open = logged != null && logged.getLoadable() && !closing && isLoggedAsStated(logged);
        loggedUpWatts = open ? Float.POSITIVE_INFINITY : upWatts;
        loggedDownWatts = open ? Float.POSITIVE_INFINITY : downWatts;
        return formerWatts != loggedUpWatts + loggedDownWatts;
    }

    private boolean isLoggedAsStated(KeptSetpoint row) {
        return row.getRevertMs() == revertMillis && row.getCommandDelayMs() == commandDelayMillis;
    }

    void logged(@Nullable KeptSetpoint row) {
        logged = row;
    }

    /** What the log should have of it. It is asked only while no such entry is on its way. */
    @Nullable
    KeptSetpoint toLog(double listenedSeconds) {
        KeptSetpoint wanted = wanted(listenedSeconds);
        closing = wanted == null || !wanted.getLoadable();
        return wanted;
    }

    private @Nullable KeptSetpoint wanted(double listenedSeconds) {
        if (!isCounted()
                && logged != null
                && Reverts.isPresumedUntilLogged(unit.enrolled())
                && unit.unasked.custody() == SplitCustody.SETTLED) {
            return logged.toBuilder().clearLoadable().clearLeastW().clearMostW().build();
        }
        if (!isCounted() || isOnlyPresumed() || (untaught && unit.unasked.custody() == SplitCustody.ARRIVING)) {
            return null;
        }
        boolean loadable = all.mayBeLoaded(unit, listenedSeconds)
                && (unit.link.everHeard() || (logged != null && logged.getLoadable()));
        boolean bounded = !loadable && listenedSeconds < forgottenSeconds();
        int mostWatts = bounded ? (int) Math.ceil(watts(1)) : 0;
        int leastWatts = bounded ? (int) Math.floor(-watts(-1)) : 0;
        if (logged == null && !unit.link.everHeard() && mostWatts == leastWatts) {
            return null;
        }
        boolean stands = logged != null
                && isLoggedAsStated(logged)
                && logged.getLoadable() == loadable
                && Math.min(leastWatts - logged.getLeastW(), logged.getMostW() - mostWatts) >= 0
                && Math.max(leastWatts - logged.getLeastW(), logged.getMostW() - mostWatts)
                        <= (mostWatts == leastWatts ? 0 : LOGGED_SLACK * unit.nameplateWatts);
        return stands
                ? logged
                : KeptSetpoint.newBuilder()
                        .setRevertMs(revertMillis)
                        .setCommandDelayMs(commandDelayMillis)
                        .setLoadable(loadable)
                        .setLeastW(leastWatts)
                        .setMostW(mostWatts)
                        .build();
    }

    /** Whether the log allows it a load, or it may have one. */
    boolean isInUse(double nowSeconds) {
        return isCounted() && ((logged != null && logged.getLoadable()) || mayHaveALoad(nowSeconds));
    }

    /** An heir has nothing else to go by, since its log begins empty. */
    void recall(Lesson lesson) {
        int revert = lesson.whole(revertMillis);
        int commandDelay = lesson.whole(commandDelayMillis);
        boolean teacherUntaught = lesson.flag(untaught);
        float taughtUpWatts = lesson.real(watts(1));
        float taughtDownWatts = lesson.real(watts(-1));
        double taughtEndSeconds = lesson.time(Math.min(FOR_EVER_SECONDS, lastHoldEndSeconds()));
        if (lesson.isRead() && unit.unasked.custody() == SplitCustody.ARRIVING && !teacherUntaught) {
            state(Reverts.longer(revertMillis, revert), Reverts.longer(commandDelayMillis, commandDelay));
            upWatts = taughtUpWatts;
            downWatts = taughtDownWatts;
            holdsEndSeconds = taughtEndSeconds;
            steeredElsewhere = untaught = false;
        }
    }
}
