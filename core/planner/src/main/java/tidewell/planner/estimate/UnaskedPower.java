package tidewell.planner.estimate;

import static tidewell.planner.tuning.EstimateTuning.LONGEST_STILL_SECONDS;
import static tidewell.planner.tuning.EstimateTuning.NOISE_DEVIATIONS;
import static tidewell.planner.tuning.EstimateTuning.WILD_SHARE;

import org.jspecify.annotations.Nullable;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Reverts;
import tidewell.protocol.Slowness;
import tidewell.protocol.log.UnreadUnit;

/**
 * The power that one unit gives, or may give, whatever it is told: a standby draw, a reading that no command explains, or a
 * load whose end nothing has shown. Only a reading, a stated stop or a stated timer shows that. See
 * journal/decisions/unasked-power.md.
 */
public final class UnaskedPower {
    /** Readings at rest are averaged over about this long. */
    private static final double REST_SMOOTHING_SECONDS = 1.5;

    /** A unit that is known to have been set aside so lately has had no load since but those that a successor knows of. */
    private static final double SET_ASIDE_SECONDS = 30;

    /** Noise hardly ever goes this far, even among the readings of a large pool. */
    private static final double DRAW_DEVIATIONS = 5;

    /** The slowest units have run down by then. */
    private static final double AWAITS_COUNTER_SECONDS = 15;
    /** Logged bounds stand while they are too wide by no more than this share of nameplate, so that noise makes few entries. */
    private static final double LOGGED_SLACK = 0.02;

    private final TrackedUnit unit;
    private SplitCustody custody = SplitCustody.SETTLED;
    private @Nullable UnreadUnit logged;
    /** This planner has had a reading itself, so it knows at least as much as the log. */
    private boolean readHere;

    private boolean wasSteeredElsewhere;

    // What it may go on giving once all its holds have ended. Zero lies between them.
    private float leastWatts;
    private float mostWatts;

    private boolean everRead;
    private boolean unread;

    /** This planner has sent it a load since its last reading. */
    private boolean sentUnseen;

    private double setAsideSeconds = Double.NEGATIVE_INFINITY;

    // Since when its orders have not explained its readings, and where those have come no nearer to zero than.
    private double beyondSeconds = Double.POSITIVE_INFINITY;
    private float beyondWatts;
    private float lastWatts;
    private boolean lasting;
    /** For longer than noise does, where a unit that was at rest counts as lasting at once. */
    private boolean stood;

    private boolean resting;
    private float restWatts;
    private float restVariance;

    UnaskedPower(TrackedUnit unit) {
        this.unit = unit;
    }

    /**
     * A report shows nothing of its power. So the inverter may have stayed at its last reading, or at any order since.
     *
     * @param mayLackOrders whether some of those orders may be unknown here
     */
    void unread(ReportRow report, boolean mayLackOrders) {
        boolean ordersUnknown = mayLackOrders || (wasSteeredElsewhere && !readHere);
        wasSteeredElsewhere = false;
        unread = true;
        resting = false;
        double atSeconds = unit.link.reportSeconds();
        if (!(unit.kept == null ? report.getEndsHolds() : unit.kept.hasTimer(report.getEndsHolds()))) {
            double sinceSeconds = unit.delivery.seconds() - unit.response.deadSeconds();
            double upWatts = unit.commands.furthestWatts(1, sinceSeconds);
            double downWatts = unit.commands.furthestWatts(-1, sinceSeconds);
            sentUnseen |= upWatts + downWatts > 0;
            allow(unit.delivery.watts());
            allow(upWatts);
            allow(-downWatts);
            if (ordersUnknown && logged != null && logged.getNoReading()) {
                allow(logged.getLeastW());
                allow(logged.getMostW());
            } else if (ordersUnknown
                    && (everRead || report.getEpoch() != 0)
                    && atSeconds > setAsideSeconds + SET_ASIDE_SECONDS) {
                allow(unit.nameplateWatts);
                allow(-unit.nameplateWatts);
            }
        }
        if (unit.meter.health() != Meter.Health.SOUND) {
            setAsideSeconds = atSeconds;
        }
    }

    /** Its agent says that it follows no setpoint. That does not overrule a reading. */
    void stopped() {
        if (unread) {
            mayKeep(0);
        }
    }

    /** Its energy counter has been read, which may show what its meter does not. */
    void counted() {
        if (unread && unit.counter.showsEndOf(mostWatts - leastWatts)) {
            mayKeep(0);
        }
    }

    /** Its meter has just frozen under a load. Its counter may show the end of that, but only while a command is in force. */
    public boolean awaitsCounter() {
        return mayGoOnUnread()
                && unit.meter.health() == Meter.Health.STUCK
                && unit.link.reportSeconds() < unit.register.frozenSeconds() + AWAITS_COUNTER_SECONDS;
    }

    /** A reading is not believed, and may be true all the same. */
    void doubted(int reading) {
        explained();
        mayKeep(reading);
    }

    /** A reading shows no more than the unit was told. */
    void explained() {
        everRead = readHere = true;
        unread = resting = lasting = stood = false;
        beyondSeconds = Double.POSITIVE_INFINITY;
        mayKeep(0);
    }

    /** It has gone unseen up to this reading. No hold's end bounds one that no order explains, so that may be as old. */
    void mayHaveGiven(double reading, double atSeconds) {
        if (!isWithinOrders(reading, atSeconds)) {
            allow(reading);
        }
    }

    private boolean isWithinOrders(double reading, double atSeconds) {
        double nearWatts = NOISE_DEVIATIONS * unit.response.noiseWatts() + unit.register.stepWatts();
        return Math.abs(reading) <= UnitResponse.MOST_GAIN * askedWatts(reading > 0 ? 1 : -1, atSeconds) + nearWatts;
    }

    /** The furthest order that a reading of this time can show. */
    private double askedWatts(int sign, double atSeconds) {
        return unit.commands.furthestWatts(
                sign, atSeconds - unit.register.spanSeconds() - unit.response.deadSeconds() - Delivery.MEMORY_SECONDS);
    }

    /** Takes a reading that is believed, and says whether it shows a unit with no load that has come to a stand. */
    boolean believed(int reading, double atSeconds) {
        int sign = reading > 0 ? 1 : -1;
        boolean unloaded = askedWatts(1, atSeconds) == 0 && askedWatts(-1, atSeconds) == 0;
        double nearWatts = NOISE_DEVIATIONS * unit.response.noiseWatts();
        if (!unloaded && isWithinOrders(reading, atSeconds)) {
            explained();
            return false;
        }
        boolean stands = beyondSeconds < atSeconds && Math.abs(reading - lastWatts) < nearWatts;
        lastWatts = reading;
        if (beyondSeconds > atSeconds || sign * reading < beyondWatts - nearWatts) {
            beyondSeconds = atSeconds;
            beyondWatts = sign * (float) reading;
        }
        stood |= atSeconds > beyondSeconds + LONGEST_STILL_SECONDS;
        lasting |= (resting && unloaded) || stood;
        everRead = readHere = true;
        unread = resting = false;
        mayKeep(lasting ? reading : 0);
        return lasting && unloaded && stands;
    }

    /** A reading shows the unit at rest, so long after the one before. */
    void rested(int reading, double sinceSeconds) {
        explained();
        resting = true;
        mayKeep(reading);
        double share = Math.min(1, sinceSeconds * (1 / REST_SMOOTHING_SECONDS));
        double noiseWatts = reading == 0 ? 0 : share * UnitResponse.METER_NOISE * unit.nameplateWatts;
        restWatts += (float) (share * (reading - restWatts));
        restVariance = (float) ((1 - share) * (1 - share) * restVariance + noiseWatts * noiseWatts);
    }

    /** Whether a reading is zero, or what the unit last drew at rest, but for its noise. */
    boolean looksAtRest(int reading) {
        return Math.min(Math.abs((double) reading), Math.abs(reading - drawWatts(NOISE_DEVIATIONS)))
                < NOISE_DEVIATIONS * unit.response.noiseWatts();
    }

    /** That draw, if it was surely more than noise. */
    double drawWatts() {
        return drawWatts(DRAW_DEVIATIONS);
    }

    private double drawWatts(double deviations) {
        return restWatts * restWatts > deviations * deviations * restVariance ? restWatts : 0;
    }

    /** Less may be noise. More may be a fault of the meter, or a load that the unit does not give up. */
    boolean mayBeADraw(int reading) {
        return Math.abs(reading) > DRAW_DEVIATIONS * unit.response.noiseWatts() && passesForADraw(reading);
    }

    private boolean passesForADraw(double watts) {
        return Math.abs(watts) < WILD_SHARE * unit.nameplateWatts;
    }

    /** A coarse meter shows a small draw as 0. Such units may draw as the others do, up to as much again in all. */
    public static double hiddenWatts(double shownWatts, double tellingUnits, double blankUnits) {
        return shownWatts * Math.min(1, blankUnits / Math.max(1, tellingUnits));
    }

    private void mayKeep(int watts) {
        sentUnseen = false;
        leastWatts = Math.min(0, watts);
        mostWatts = Math.max(0, watts);
    }

    private void allow(double watts) {
        leastWatts = Math.min(leastWatts, (float) watts);
        mostWatts = Math.max(mostWatts, (float) watts);
    }

    /** How far its power may stay in the direction of the sign, for as long as no reading shows otherwise. */
    public double lastingWatts(int sign) {
        return !isCounted() ? 0 : Math.max(sign > 0 ? mostWatts : -leastWatts, sign * drawWatts());
    }

    /** The same, but for what it is known to give at rest. */
    public double doubtfulWatts(int sign) {
        return resting || !isCounted() ? 0 : sign > 0 ? mostWatts : -leastWatts;
    }

    /** The same with its sign, but for what may be a draw, or noise that a coarse meter has rounded up. */
    public double ownWatts() {
        double watts = doubtfulWatts(1) - doubtfulWatts(-1);
        return !passesForADraw(watts) || (watts > 0 && stood) ? watts : 0;
    }

    /** Its last report had no reading, and nothing has shown the end of its load. */
    public boolean mayGoOnUnread() {
        return unread && isAstray();
    }

    /** The load that its inverter was seen to have when the readings ended. One that only the log knows of may have ended first, and the inverter behind a frozen meter still follows. */
    public double goingOnWatts(int sign) {
        return readHere && mayGoOnUnread() && unit.meter.health() != Meter.Health.STUCK ? doubtfulWatts(sign) : 0;
    }

    boolean isRead() {
        return !unread;
    }

    /** Its reports have no reading, and not just for once. */
    boolean isUnread() {
        return unread && (isAstray() || unit.meter.health() != Meter.Health.SOUND);
    }

    /** Its last reading showed a load that no command explains. */
    public boolean isShown() {
        return !unread && !resting && mostWatts - leastWatts > Delivery.LOADED_SHARE * unit.nameplateWatts;
    }

    boolean isResting() {
        return resting;
    }

    boolean isAstray() {
        return !resting && leastWatts < mostWatts;
    }

    /** The mean of its latest readings while it is at rest, and otherwise 0. */
    public double restWatts() {
        return resting && !unit.isRetired() ? restWatts : 0;
    }

    /** What its meter's noise leaves in that. */
    public double restVariance() {
        return resting ? restVariance : 0;
    }

    SplitCustody custody() {
        return custody;
    }

    /** Says whether that changes what it may give. */
    public boolean passTo(SplitCustody next) {
        boolean changes = next != custody && isInDoubt();
        custody = next;
        return changes;
    }

    /** Of those that leave, a suspended unit differs from a retired one only by what the log has kept of it. */
    private boolean isCounted() {
        return !unit.isRetired()
                || outlastsItsSlot()
                || custody == SplitCustody.ARRIVING
                || (custody == SplitCustody.LEAVING && isInDoubt() && (unit.isHandedOver() || logged != null));
    }

    /** A move is no word of the desk's that a load has ended. Nothing is presumed of a slot that its unit left unloaded. */
    public boolean outlastsItsSlot() {
        return mayGoOnUnread()
                && custody == SplitCustody.SETTLED
                && (sentUnseen || (logged != null && logged.getNoReading() && logged.getLeastW() < logged.getMostW()))
                && Reverts.hasLeft(unit.enrolled())
                && !Reverts.isReleased(unit.enrolled())
                && !Slowness.isSlow(unit.enrolled());
    }

    boolean isInDoubt() {
        return unread || isAstray();
    }

    /** Another planner has steered it, so what this one has read is out of date. */
    void returned() {
        readHere = false;
        wasSteeredElsewhere = true;
        if (logged != null) {
            logged(logged);
        }
    }

    void logged(@Nullable UnreadUnit row) {
        logged = row;
        if (!readHere) {
            unread = row != null && row.getNoReading();
            leastWatts = row == null ? 0 : row.getLeastW();
            mostWatts = row == null ? 0 : row.getMostW();
        }
    }

    /** What the log should have of it. That is nothing while its next report would tell a successor as much. */
    @Nullable
    UnreadUnit toLog(double listenedSeconds) {
        boolean shows = !unread && unit.meter.health() == Meter.Health.SOUND && unit.isAnswering(listenedSeconds);
        double slackWatts = 1 + LOGGED_SLACK * unit.nameplateWatts;
        boolean mayBeNoise = !unread && mostWatts - leastWatts <= slackWatts + unit.register.stepWatts();
        if (!isInDoubt() || shows || mayBeNoise || !isCounted()) {
            return null;
        }
        boolean stands = logged != null
                && logged.getNoReading() == unread
                && Math.min(leastWatts - logged.getLeastW(), logged.getMostW() - mostWatts) >= 0
                && Math.max(leastWatts - logged.getLeastW(), logged.getMostW() - mostWatts) <= slackWatts;
        return stands
                ? logged
                : UnreadUnit.newBuilder()
                        .setSlot(unit.slot)
                        .setLeastW((int) Math.floor(leastWatts))
                        .setMostW((int) Math.ceil(mostWatts))
                        .setNoReading(unread)
                        .build();
    }

    double touch() {
        return setAsideSeconds + (resting ? 1 : 0);
    }

    void recall(Lesson lesson) {
        everRead = lesson.flag(everRead);
        if (lesson.flag(unread || isAstray())) {
            leastWatts = lesson.real(leastWatts);
            mostWatts = lesson.real(mostWatts);
            setAsideSeconds = lesson.time(setAsideSeconds);
            unread = lesson.flag(unread);
            lasting = lesson.flag(lasting);
        }
    }
}
