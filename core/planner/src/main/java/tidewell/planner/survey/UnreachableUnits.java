package tidewell.planner.survey;

import java.util.Arrays;
import java.util.BitSet;
import tidewell.planner.estimate.LinkEstimate;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.Trajectory;

/** The units that a survey found out of reach, being silent or deaf, and what they are taken to deliver. */
public final class UnreachableUnits {
    /** A unit that has been silent this long, with nothing in force, has come to rest. */
    private static final double AT_REST_SECONDS = 30;

    /** After this long a silent unit's charge, and our reading of its clock, are too old to command it by. */
    private static final double LONGEST_BLIND_SECONDS = 300;

    public final Slots all = new Slots();

    /** Those that are steered as if they heard. */
    public final Slots steeredBlind = new Slots();

    /** Those that may hear, and that are deaf or whose newest command is not what they are presumed to do. */
    public final Slots astray = new Slots();

    /** The silent ones that may still follow an order. */
    final Slots holding = new Slots();

    public final TripRecord tripRecord = new TripRecord();

    private final boolean awaitsHoldEnd;
    private final UnitTable table;
    private final Silences silences = new Silences();
    private final BlindnessWatch blindness = new BlindnessWatch();
    private final SilentUnitPresumption presumption = new SilentUnitPresumption();

    private double nowSeconds;
    private double listenedSeconds;
    private double upWatts;
    private double downWatts;
    private final double[] idleUpWatts = new double[Tier.CLASSES];
    private final double[] idleDownWatts = new double[Tier.CLASSES];
    private double swingIfHearingWatts;
    private double periodsWeighted;
    private double heldWatts;
    private double deafWatts;

    UnreachableUnits(boolean awaitsHoldEnd, UnitTable table) {
        this.awaitsHoldEnd = awaitsHoldEnd;
        this.table = table;
    }

    void clear(double nowSeconds, double listenedSeconds) {
        this.nowSeconds = nowSeconds;
        this.listenedSeconds = listenedSeconds;
        all.clear();
        steeredBlind.clear();
        astray.clear();
        holding.clear();
        silences.clear(nowSeconds);
        Arrays.fill(idleUpWatts, 0);
        Arrays.fill(idleDownWatts, 0);
        upWatts = downWatts = swingIfHearingWatts = periodsWeighted = heldWatts = deafWatts = 0;
    }

    public void add(int slot) {
        all.add(slot);
        upWatts += table.value(slot, UnitTable.UP_WATTS);
        downWatts += table.value(slot, UnitTable.DOWN_WATTS);
        swingIfHearingWatts += swingIfHearingWatts(slot);
        periodsWeighted += swingIfHearingWatts(slot) * table.value(slot, UnitTable.PERIOD_SECONDS);
        if (!isAnswering(slot)) {
            silences.add(table.seconds(slot, UnitTable.HEARD), table.value(slot, UnitTable.PERIOD_SECONDS));
        }
    }

    /**
     * Once all are added, decides which are steered blind, and adds the power of the others to a forecast: the doubtful
     * one if their silence is unexplained, and so may be a trip.
     */
    void presume(double swingWithinReachWatts, double heardSeconds, Forecast certain, Forecast doubtful) {
        blindness.judge(
                swingWithinReachWatts,
                swingIfHearingWatts,
                periodsWeighted / Math.max(1, swingIfHearingWatts),
                heardSeconds,
                nowSeconds);
        // A unit that was lost before the rest stays lost, unless there is little else to steer.
        boolean olderLossesToo =
                isBlind() && swingOfOlderLossesWatts() > (swingIfHearingWatts + swingWithinReachWatts) / 2;
        var presumed = new BitSet();
        var steered = new BitSet();
        for (int i = 0; i < all.count(); i++) {
            int slot = all.get(i);
            if (isBlind() && mayHear(slot) && (olderLossesToo || !isOlderLoss(slot))) {
                steeredBlind.add(slot);
                steered.set(slot);
            } else if (table.is(slot, UnitTable.SPENT)) {
                addIdle(slot);
            } else if (!isAtRest(slot) || mayHear(slot)) {
                presumed.set(slot);
            } else if (table.seconds(slot, UnitTable.REPORTED) == Double.NEGATIVE_INFINITY) {
                presumeUnheard(table.unit(slot), certain);
            }
        }
        table.forEach(steered, unit -> {
            hold(unit.slot, heldIfCutOffWatts(unit));
            unit.link.steeredBlind(nowSeconds + CommitTime.USUAL_SECONDS);
        });
        table.forEach(presumed, unit -> presume(unit, isAtRest(unit.slot), certain, doubtful));
    }

    /** The setpoint that lasts, if the link failed just after the newest report. */
    private double heldIfCutOffWatts(TrackedUnit unit) {
        LinkEstimate link = unit.link;
        int held = unit.commands.lastAppliedBefore(
                link.cutSeconds(Silences.beganAloneSeconds(link.heardSeconds(), link.periodSeconds())));
        boolean lasts = unit.commands.endSeconds(held) > nowSeconds + Survey.TAKES_EFFECT_SECONDS;
        return lasts && !unit.presumedTripped ? unit.commands.watts(held) : 0;
    }

    public boolean isAtRest(int slot) {
        return table.seconds(slot, UnitTable.REPORTED) < nowSeconds - AT_REST_SECONDS;
    }

    private void presume(TrackedUnit unit, boolean atRest, Forecast certain, Forecast doubtful) {
        LinkEstimate link = unit.link;
        boolean answering = isAnswering(unit.slot);
        if (atRest || !link.isDatable()) {
            unit.cutSeconds = Double.NEGATIVE_INFINITY;
        } else if (silences.isRecent(link.heardSeconds(), link.periodSeconds())
                || unit.cutSeconds < link.heardSeconds()) {
            unit.cutSeconds = link.cutSeconds(beganSeconds(unit));
        }
        if (!atRest && !link.isDeaf()) {
            // That others are heard again does not show that this unit missed what it was told meanwhile.
            unit.cutSeconds = Math.max(unit.cutSeconds, link.blindUntilSeconds());
        }
        if (!awaitsHoldEnd && !unit.presumedTripped && !answering && !isBlind()) {
            unit.presumedTripped = true;
            table.changed(unit, nowSeconds);
        }
        presumption.of(unit, nowSeconds);
        if (!atRest && !unit.presumedTripped) {
            boolean explained = answering || link.isClosed() || unit.maker.isCloudDown();
            (explained ? certain : doubtful).add(unit, presumption.trajectory, unit.watts(), link.reportSeconds());
            hold(unit.slot, presumption.heldWatts());
            if (!answering) {
                holding.add(unit.slot);
            }
        }
        if (mayHear(unit.slot) && (answering || !presumption.isOrdered())) {
            astray.add(unit.slot);
        }
        if (!answering && presumption.heldWatts() == 0) {
            addIdle(unit.slot);
            if (!isBlind()
                    && !silences.isRecent(link.heardSeconds(), link.periodSeconds())
                    && listenedSeconds > link.answersUntilSeconds()
                    && presumption.isSpent(unit, nowSeconds)) {
                table.putFlags(unit.slot, UnitTable.SPENT, UnitTable.SPENT);
            }
        }
    }

    private void addIdle(int slot) {
        if (mayHear(slot)) {
            idleUpWatts[table.lagClass(slot)] += table.value(slot, UnitTable.UP_WATTS);
            idleDownWatts[table.lagClass(slot)] += table.value(slot, UnitTable.DOWN_WATTS);
        }
    }

    /** A replica that has just begun has yet to hear the slowest reporters. Whoever sent them a load had heard them. */
    private void presumeUnheard(TrackedUnit unit, Forecast certain) {
        if (unit.commands.newestEndSeconds() > nowSeconds - AT_REST_SECONDS) {
            unit.cutSeconds = Double.POSITIVE_INFINITY;
            presumption.of(unit, nowSeconds);
            Trajectory trajectory = presumption.trajectory;
            trajectory.limit(unit.nameplateWatts, unit.nameplateWatts);
            double askedWatts = trajectory.schedule.wattsAt(nowSeconds - unit.response.deadSeconds());
            certain.add(unit.response, trajectory, unit.response.gain() * askedWatts, nowSeconds);
            hold(unit.slot, presumption.heldWatts());
            unit.cutSeconds = Double.NEGATIVE_INFINITY;
        }
    }

    /** A maker that has fallen silent as a whole dates that better than any one unit's last report does. */
    private double beganSeconds(TrackedUnit unit) {
        return unit.maker.fellSilentWith(unit.link)
                ? unit.maker.silentSeconds()
                : silences.beganSeconds(unit.link.heardSeconds(), unit.link.periodSeconds());
    }

    private void hold(int slot, double setpointWatts) {
        if (isAnswering(slot)) {
            deafWatts += setpointWatts;
        } else {
            heldWatts += setpointWatts;
        }
    }

    /** Silent units are taken to follow so much after their holds. */
    void keep(double setpointWatts) {
        heldWatts += setpointWatts;
    }

    public boolean hasTrippedLately() {
        return tripRecord.isRecent(nowSeconds);
    }

    private double swingOfOlderLossesWatts() {
        double watts = 0;
        for (int i = 0; i < all.count(); i++) {
            watts += isOlderLoss(all.get(i)) ? swingIfHearingWatts(all.get(i)) : 0;
        }
        return watts;
    }

    private boolean isOlderLoss(int slot) {
        return blindness.isOlderLoss(table.seconds(slot, UnitTable.HEARD), table.value(slot, UnitTable.PERIOD_SECONDS));
    }

    private double swingIfHearingWatts(int slot) {
        return mayHear(slot) ? table.value(slot, UnitTable.UP_WATTS) + table.value(slot, UnitTable.DOWN_WATTS) : 0;
    }

    public boolean mayHear(int slot) {
        return !table.is(slot, UnitTable.CLOSED)
                && !table.kept.isLost(slot)
                && table.seconds(slot, UnitTable.REPORTED) > nowSeconds - LONGEST_BLIND_SECONDS;
    }

    public boolean isAnswering(int slot) {
        return table.isAnswering(slot, listenedSeconds);
    }

    /** Whether all the units that fell silent together with this one have been noticed by now. */
    public boolean isDated(TrackedUnit unit) {
        return unit.maker.isQuiet()
                || listenedSeconds
                        > unit.link.heardSeconds() + unit.link.patienceSeconds() + LinkEstimate.REPORT_PERIOD_SECONDS;
    }

    public boolean isBlind() {
        return blindness.isBlind();
    }

    /** The sum of the setpoints that silent units are thought still to follow. */
    public double heldWatts() {
        return heldWatts;
    }

    /** The same for deaf units. */
    public double deafWatts() {
        return deafWatts;
    }

    /** What they could deliver in the direction of the sign, if they were within reach. */
    public double usableWatts(int sign) {
        return sign > 0 ? upWatts : downWatts;
    }

    /** The part of that on silent units of one quickness which may hear, and are presumed to have no setpoint. */
    public double idleWatts(int sign, int lagClass) {
        return (sign > 0 ? idleUpWatts : idleDownWatts)[lagClass];
    }
}
