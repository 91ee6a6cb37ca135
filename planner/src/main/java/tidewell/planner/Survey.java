package tidewell.planner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The whole pool at one instant: who can be steered, and where power goes if nothing new is asked of them. */
final class Survey {
    /** From a plan to its commands leaving. */
    static final double COMMIT_SECONDS = 0.02;

    /** A held setpoint counts in a plan if it lasts until the plan's own commands take effect. */
    static final double TAKES_EFFECT_SECONDS = 0.4;

    /** A unit that has been silent this long, with nothing in force, has come to rest. */
    private static final double AT_REST_SECONDS = 30;

    /** After this long a silent unit's charge, and our reading of its clock, are too old to command it by. */
    private static final double LONGEST_BLIND_SECONDS = 300;

    final Tier[] tiers = new Tier[2 * Tier.CLASSES];

    /** The units that are silent, or that do not hear their commands. */
    final List<TrackedUnit> outOfReach = new ArrayList<>();

    final Sheet sheet;

    private final Substitution substitution;
    private final Witness witness;
    private final Stretch stretch = new Stretch();
    private final Forecast certain = new Forecast();
    private final Forecast doubtful = new Forecast();
    private final Silences silences = new Silences();
    private final Blindness blindness = new Blindness();

    private double nowSeconds = Double.NEGATIVE_INFINITY;
    private double listenedSeconds;
    private double[] watts = {};
    private double[] doubtfulWatts = {};
    private double allocatedWatts;
    private double heldWatts;
    private double deafWatts;
    private double swingOutOfReachWatts;
    private double upWatts;
    private double downWatts;
    private boolean mostlyOlderLosses;
    private boolean urgent;

    Survey(Substitution substitution, Sheet sheet, Witness witness) {
        this.sheet = sheet;
        this.substitution = substitution;
        this.witness = witness;
        Arrays.setAll(tiers, tier -> new Tier(tier < Tier.CLASSES));
    }

    /** Silence is judged as of {@code listenedSeconds}, so that a stall of this process is not blamed on the units. */
    void take(
            List<TrackedUnit> units,
            boolean anyMakerQuiet,
            double nowSeconds,
            double listenedSeconds,
            double heardSeconds) {
        this.nowSeconds = nowSeconds;
        this.listenedSeconds = listenedSeconds;
        Arrays.stream(tiers).forEach(Tier::clear);
        outOfReach.clear();
        certain.clear(nowSeconds);
        doubtful.clear(nowSeconds);
        silences.clear(nowSeconds);
        witness.startSurvey(nowSeconds);
        allocatedWatts = heldWatts = deafWatts = swingOutOfReachWatts = 0;
        urgent = false;
        for (int slot = 0; slot < units.size(); slot++) {
            if (nowSeconds < sheet.seconds(slot, Sheet.ENOUGH_UNTIL)
                    && !(anyMakerQuiet && units.get(slot).maker.isQuiet())) {
                certain.add(sheet, slot);
                witness.awaited(sheet, slot);
                addSteerable(slot);
            } else {
                examine(units.get(slot));
            }
        }
        upWatts = usableWatts(1);
        downWatts = usableWatts(-1);
        blindness.judge(upWatts + downWatts, swingOutOfReachWatts, heardSeconds, nowSeconds);
        mostlyOlderLosses = isBlind() && swingOfOlderLossesWatts() > swingOutOfReachWatts / 2;
        outOfReach.forEach(this::addOutOfReach);
        witness.finishSurvey();
        watts = certain.watts();
        doubtfulWatts = doubtful.watts();
        Arrays.setAll(watts, step -> watts[step] + doubtfulWatts[step]);
    }

    private double usableWatts(int sign) {
        return Arrays.stream(tiers)
                .mapToDouble(tier -> tier.side(sign).usableWatts)
                .sum();
    }

    private double swingOfOlderLossesWatts() {
        return outOfReach.stream()
                .filter(unit -> blindness.isOlderLoss(unit.link))
                .mapToDouble(this::swingIfHearingWatts)
                .sum();
    }

    private double swingIfHearingWatts(TrackedUnit unit) {
        return mayHear(unit) ? unit.usableWatts(1) + unit.usableWatts(-1) : 0;
    }

    boolean isAnswering(TrackedUnit unit) {
        return unit.link.answering(listenedSeconds) && !unit.maker.isQuiet();
    }

    private void examine(TrackedUnit unit) {
        boolean answering = isAnswering(unit);
        if (!answering || unit.link.isDeaf()) {
            outOfReach.add(unit);
            swingOutOfReachWatts += swingIfHearingWatts(unit);
            if (!answering) {
                silences.add(unit.link.heardSeconds());
            }
            return;
        }
        sheet.write(unit, stretch, nowSeconds);
        certain.add(unit, stretch);
        if (unit.link.isTimed()) {
            witness.awaited(sheet, unit.slot);
        } else {
            witness.missed(unit);
        }
        addSteerable(unit.slot);
    }

    private void addSteerable(int slot) {
        double setpointWatts = sheet.value(slot, Sheet.SETPOINT_WATTS);
        double slackSeconds = sheet.seconds(slot, Sheet.RENEW_BY) - nowSeconds;
        double spare = Link.spareCommands(sheet.seconds(slot, Sheet.COMMANDS_PAID_UNTIL), nowSeconds);
        boolean overdue = slackSeconds < -Holds.OVERDUE_SECONDS && setpointWatts != 0 && spare >= 1;
        // A move leaves the unit enough of its budget for a renewal.
        int flags = (spare >= 2 ? Tier.MAY_MOVE : 0)
                | (slackSeconds < Holds.ROUND_SECONDS && spare >= 1 ? Tier.DUE_IN_ROUND : 0)
                | (overdue ? Tier.DUE_NOW : 0);
        int standing = nowSeconds >= sheet.seconds(slot, Sheet.TRUSTED_FROM) ? 0 : Tier.CLASSES;
        tiers[standing + sheet.lagClass(slot)].add(sheet, slot, flags);
        allocatedWatts += setpointWatts;
        urgent |= overdue;
    }

    private void addOutOfReach(TrackedUnit unit) {
        witness.missed(unit);
        boolean steered = isSteeredBlind(unit);
        if (steered) {
            sheet.write(unit, stretch, nowSeconds);
            certain.add(unit, stretch);
            addSteerable(unit.slot);
        }
        boolean atRest = unit.link.reportSeconds() < nowSeconds - AT_REST_SECONDS;
        boolean answering = isAnswering(unit);
        if (atRest || unit.link.isDeaf() || unit.link.isBackedUp()) {
            unit.cutSeconds = Double.NEGATIVE_INFINITY;
        } else if (silences.isRecent(unit.link.heardSeconds()) || unit.cutSeconds < unit.link.heardSeconds()) {
            unit.cutSeconds = silences.beganSeconds(unit.link.heardSeconds()) + unit.link.skewSeconds();
        }
        unit.presumedTripped |= !answering && !isBlind() && seemsTripped(unit);
        if (!atRest && !unit.presumedTripped) {
            addRunningOut(unit, answering, steered);
        }
    }

    /** The unit is taken to follow the last command that reached it, until that hold ends. */
    private void addRunningOut(TrackedUnit unit, boolean answering, boolean forecastAlready) {
        unit.orders.write(stretch.schedule, unit.cutSeconds, Double.POSITIVE_INFINITY);
        unit.limit(stretch);
        if (!forecastAlready) {
            boolean explained = answering || unit.link.isClosed() || unit.maker.isCloudDown();
            (explained ? certain : doubtful).add(unit, stretch);
        }
        double setpointWatts = stretch.schedule.wattsAt(nowSeconds + TAKES_EFFECT_SECONDS);
        if (answering) {
            deafWatts += setpointWatts;
        } else {
            heldWatts += setpointWatts;
        }
    }

    private boolean seemsTripped(TrackedUnit unit) {
        return switch (substitution) {
            case AT_ONCE -> true;
            case AT_HOLD_END -> false;
            case BY_EVIDENCE -> !unit.link.isClosed() && unit.maker.hasLostItsUnits();
        };
    }

    /** Whether all the units that fell silent together with this one have been noticed by now. */
    boolean isDated(TrackedUnit unit) {
        return unit.maker.isQuiet()
                || listenedSeconds
                        > unit.link.heardSeconds() + unit.link.patienceSeconds() + Link.REPORT_PERIOD_SECONDS;
    }

    double nowSeconds() {
        return nowSeconds;
    }

    /** The pool's power at each step of the forecast, if the steerable units' setpoints are only renewed. */
    double[] watts() {
        return watts;
    }

    /** The part of that which comes from units whose silence is unexplained, and so may be a trip. */
    double[] doubtfulWatts() {
        return doubtfulWatts;
    }

    /** The sum of the setpoints in force on answering units, and on those that are steered blind. */
    double allocatedWatts() {
        return isBlind() ? allocatedWatts : allocatedWatts + deafWatts;
    }

    /** The sum of the setpoints that silent units are thought still to follow. */
    double heldWatts() {
        return heldWatts;
    }

    /** The most that the pool can deliver in the direction of the sign, while what is held lasts. */
    double availableWatts(int sign) {
        return sign * (heldWatts + deafWatts) + (sign > 0 ? upWatts : downWatts);
    }

    boolean mayHear(TrackedUnit unit) {
        return !unit.link.isClosed() && unit.link.reportSeconds() > nowSeconds - LONGEST_BLIND_SECONDS;
    }

    boolean isBlind() {
        return blindness.isBlind();
    }

    /** A unit that was lost before the rest stays lost, unless there is little else to steer. */
    boolean isSteeredBlind(TrackedUnit unit) {
        return isBlind() && mayHear(unit) && (mostlyOlderLosses || !blindness.isOlderLoss(unit.link));
    }

    /** Some unit cannot wait for the next round of renewals. */
    boolean isUrgent() {
        return urgent;
    }
}
