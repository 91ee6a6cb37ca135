package tidewell.planner.survey;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.Presumption;
import tidewell.planner.model.StrayPower;
import tidewell.planner.tuning.PoolSizes;
import tidewell.planner.tuning.SteeringRule;
import tidewell.planner.tuning.SteeringTuning;

/** The whole pool at one instant: who can be steered, and where power goes if nothing new is asked of them. */
public final class Survey {
    /** A very large pool is surveyed, and so corrected, no more often than this for each of its units. */
    private static final double GAP_SECONDS_PER_UNIT = 1.5e-6;

    /** A unit that is out of reach counts as this many others, since each survey goes back to it. */
    private static final int OUT_OF_REACH_COST = 4;

    // A unit costs a starved node so many times as much. A target still needs a correction before the next one comes.
    private static final int STARVED_COST = 30;
    private static final double STARVED_GAP_SECONDS = 0.9;

    /** See {@link tidewell.planner.model.Hindrance#starved}. */
    public boolean starved;

    /** A held setpoint counts in a plan if it lasts until the plan's own commands take effect. */
    static final double TAKES_EFFECT_SECONDS = 0.4;

    /** Power that lingers is followed down to this share of the load, and for this long at most. */
    private static final double LINGERING_SHARE = 0.01;

    private static final double LONGEST_LINGERING_SECONDS = 12;

    public final Tier[] tiers;
    public final UnreachableUnits unreachable;
    public final AreaLimiter areas;
    public final UnseenOrders unseen = new UnseenOrders();
    public final UnitTable table;
    public final RestPower rest = new RestPower();

    public final KeptPower kept;
    public final InheritedLoad inherited;
    public final CommitTime commitTime = new CommitTime();
    private final RenewalRhythm rhythm = new RenewalRhythm();

    /** The share of units whose loss at random is to be covered. */
    public double coveredShare = SteeringTuning.COVERED_RANDOM_SHARE;

    public double soldWatts = 1;

    /** Whether the pool has other logs. */
    public boolean isSplit;

    /** Whether the aim is on its way down from a last target, so that a little too much is nothing unasked. */
    public boolean rampsDown;

    private final Set<SteeringRule> leftOut;
    private final Totals totals;
    private final Forecast certain = new Forecast();
    private final Forecast doubtful = new Forecast();
    private final StandingOrders standing = new StandingOrders();
    private double @Nullable [] standingWatts;
    private final PowerIfHeard ifHeard = new PowerIfHeard();
    private double @Nullable [] ifHeardWatts;

    private double nowSeconds = Double.NEGATIVE_INFINITY;
    private double[] watts = {};
    private double[] doubtfulWatts = {};
    private double[] certainWatts = {};
    private StrayPower stray = StrayPower.NONE;
    private int aimSign;
    private double allocatedWatts;
    private double countedOffWatts;
    private double doubtedUpWatts;
    private double doubtedDownWatts;
    private double answeringUpWatts;
    private double answeringDownWatts;

    private final ReachablePower reachable;
    private final List<Tier> used = new ArrayList<>();
    private final List<Tier> movable = new ArrayList<>();
    private @Nullable BitSet overdue;
    private @Nullable BitSet dueInRound;
    private @Nullable Aggregate aggregate;

    public Survey(Set<SteeringRule> leftOut, UnitTable table) {
        this.leftOut = Set.copyOf(leftOut);
        this.table = table;
        totals = table.totals;
        tiers = totals.tiers;
        reachable = new ReachablePower(table);
        unreachable = new UnreachableUnits(follows(SteeringRule.AWAIT_HOLD_END), table);
        kept = new KeptPower(table);
        inherited = new InheritedLoad(table, unreachable);
        areas = new AreaLimiter(table, unreachable);
    }

    /** Always true on a node. */
    public boolean follows(SteeringRule rule) {
        return !leftOut.contains(rule);
    }

    /** Silence is judged as of {@code listenedSeconds}, so that a stall of this process is not blamed on the units. */
    public void take(double nowSeconds, double listenedSeconds, double heardSeconds, double aimWatts, int aimSign) {
        this.nowSeconds = nowSeconds;
        reachable.outdate();
        aggregate = null;
        overdue = dueInRound = null;
        table.placing.advance(nowSeconds, listenedSeconds);
        areas.divide(nowSeconds);
        DoubtfulUnitSparing.decide(table, aimWatts);
        answeringUpWatts = totals.watts(Totals.UP);
        answeringDownWatts = totals.watts(Totals.DOWN);
        doubtedUpWatts = totals.watts(Totals.UP_DOUBTED);
        doubtedDownWatts = totals.watts(Totals.DOWN_DOUBTED);
        findUnreachable(listenedSeconds);
        certain.clear(nowSeconds);
        doubtful.clear(nowSeconds);
        unreachable.presume(answeringUpWatts + answeringDownWatts, heardSeconds, certain, doubtful);
        table.placing.steerBlind(unreachable.steeredBlind, nowSeconds);
        kept.take(nowSeconds, listenedSeconds, aimWatts, doubtful);
        unreachable.keep(kept.heldWatts());
        double inheritedWatts = inherited.watts(nowSeconds, Presumption.leftOf(aimWatts, unreachable.heldWatts()));
        unreachable.keep(inheritedWatts);
        this.aimSign = aimSign;
        standingWatts = ifHeardWatts = null;
        allocatedWatts = totals.watts(Totals.ALLOCATED);
        takeTiers();
        watts = totals.paths.watts(nowSeconds);
        doubtfulWatts = doubtful.watts();
        certainWatts = certain.watts();
        rest.take(totals, nowSeconds);
        double guessedWatts = DoubtfulUnitSparing.guessedWatts(table, nowSeconds);
        stray = new StrayPower(
                Math.round(totals.watts(Totals.UP_STRAY) + kept.strayWatts(1) + guessedWatts),
                Math.round(totals.watts(Totals.DOWN_STRAY) + kept.strayWatts(-1) + guessedWatts),
                Math.round(Math.max(0, -rest.watts())),
                Math.round(totals.watts(Totals.OWN)),
                kept.sums());
        for (int step = 0; step < watts.length; step++) {
            watts[step] += certainWatts[step] + doubtfulWatts[step] + rest.watts() + inheritedWatts;
        }
    }

    private void findUnreachable(double listenedSeconds) {
        unreachable.clear(nowSeconds, listenedSeconds);
        BitSet steered = table.with(UnitTable.STEERED);
        for (int slot = steered.nextClearBit(0); slot < table.rows(); slot = steered.nextClearBit(slot + 1)) {
            unreachable.add(slot);
        }
        countDeaf(1);
        countedOffWatts = totals.counted.sureWatts();
        countDeaf(-1);
    }

    /** Their counters tell as much as those of the steered units. */
    private void countDeaf(int sign) {
        BitSet deaf = table.with(UnitTable.DEAF);
        for (int slot = deaf.nextSetBit(0); slot >= 0; slot = deaf.nextSetBit(slot + 1)) {
            if (unreachable.isAnswering(slot)) {
                totals.counted.add(sign, table.value(slot, UnitTable.COUNTED_OFF_WATTS));
            }
        }
    }

    private void takeTiers() {
        used.clear();
        movable.clear();
        for (Tier tier : tiers) {
            tier.take();
            if (tier.count > 0) {
                used.add(tier);
            }
            if (tier.swingWatts() > 0) {
                movable.add(tier);
            }
        }
    }

    /** See {@link StandingOrders}. Only steering asks for it. */
    public double[] standingWatts() {
        if (standingWatts == null) {
            standing.clear(nowSeconds, aimSign);
            table.forEach(
                    table.among(table.with(UnitTable.STEERED), UnitTable.FELL_SHORT | UnitTable.ON_PROBATION),
                    standing::addSteered);
            if (!rampsDown) {
                table.forEach(
                        table.among(table.with(UnitTable.STEERED), UnitTable.SET_ASIDE),
                        unit -> standing.addSetAside(unit, table.largeWatts()));
            }
            for (int i = 0; i < unreachable.astray.count(); i++) {
                if (unreachable.isAnswering(unreachable.astray.get(i))) {
                    standing.addDeaf(table.unit(unreachable.astray.get(i)));
                }
            }
            for (int i = 0; i < unreachable.holding.count(); i++) {
                standing.addSilent(table.unit(unreachable.holding.get(i)), table.largeWatts());
            }
            standingWatts = standing.watts();
        }
        return standingWatts;
    }

    /** See {@link PowerIfHeard}. Only plans ask for it. */
    public double[] ifHeardWatts() {
        if (ifHeardWatts == null) {
            ifHeardWatts = follows(SteeringRule.IF_HEARD)
                    ? ifHeard.watts(table, unreachable, nowSeconds)
                    : new double[Forecast.STEPS + 1];
        }
        return ifHeardWatts;
    }

    /** See {@link Renewals#dueInRound}. */
    public BitSet dueInRound() {
        if (dueInRound == null) {
            dueInRound = table.renewals.dueInRound(nowSeconds + commitTime.extraSeconds(), roundSeconds());
        }
        return dueInRound;
    }

    /** See {@link Renewals#overdue}. */
    public BitSet overdue() {
        if (overdue == null) {
            overdue = table.renewals.overdue(nowSeconds + commitTime.extraSeconds());
        }
        return overdue;
    }

    private double usableWatts(int sign) {
        double usableWatts = 0;
        for (Tier tier : used) {
            usableWatts += tier.side(sign).usableWatts;
        }
        return usableWatts;
    }

    /** Those that take any setpoint at once, and soon show what they do. */
    public int quickUnits() {
        int units = 0;
        for (int lagClass = 0; lagClass < Tier.CLASSES; lagClass++) {
            units += tiers[Tier.Kind.FREE.rank * Tier.CLASSES + lagClass].count;
        }
        return units;
    }

    /** The share of all units' nameplate that soon shows a change of power, within reach or not. It reads every row. */
    public double promptShare() {
        double promptWatts = 0;
        double allWatts = 0;
        for (int slot = 0; slot < table.rows(); slot++) {
            double watts = table.is(slot, UnitTable.RETIRED) ? 0 : table.value(slot, UnitTable.NAMEPLATE_WATTS);
            promptWatts += table.is(slot, UnitTable.SELDOM_HEARD) ? 0 : watts;
            allWatts += watts;
        }
        return promptWatts / Math.max(1, allWatts);
    }

    /** Whether a few of them make the moves for a small log of mostly slower ones. */
    public boolean hasFewQuickUnits() {
        return table.rows() <= PoolSizes.RESTS_ON_QUICK_UNITS
                && quickUnits()
                        <= Math.min(SteeringTuning.FEW_QUICK_UNITS, (table.rows() - unreachable.all.count()) / 2);
    }

    /** The share of the units that have lately fallen silent, or are on probation. */
    public double troubledShare() {
        int units = unreachable.holding.count() + unreachable.steeredBlind.count();
        for (int lagClass = 0; lagClass < Tier.CLASSES; lagClass++) {
            units += tiers[Tier.Kind.PROBATION.rank * Tier.CLASSES + lagClass].count;
        }
        return (double) units / table.rows();
    }

    /** Those that have a unit. */
    public List<Tier> usedTiers() {
        return used;
    }

    public List<Tier> movableTiers() {
        return movable;
    }

    /** The net load in the direction of the sign on units that are not on probation. */
    public double trustedLoadWatts(int sign) {
        double watts = 0;
        for (Tier tier : tiers) {
            watts += tier.kind == Tier.Kind.PROBATION ? 0 : sign * tier.levelWatts;
        }
        return Math.max(0, watts);
    }

    /** The usable power of the units that are ready, or have been told to get ready. */
    public double readySoonWatts(int sign) {
        return usableWatts(sign) + totals.watts(sign > 0 ? Totals.WAKING_UP : Totals.WAKING_DOWN);
    }

    /** Whether the pool cannot do without the units that wait: the others could not carry the aim, or are the fewer. */
    public boolean needsWaitingUnits(double aimWatts) {
        double waitingUnits = totals.watts(Totals.WAITING_UNITS);
        return waitingUnits > 0
                && (2 * waitingUnits > table.rows()
                        || Math.abs(aimWatts) > SteeringTuning.TRUSTED_LOAD * usableWatts(aimWatts > 0 ? 1 : -1));
    }

    /** The share of the steerable power that may be asleep, for all that is known. */
    public double untriedShare() {
        return totals.watts(Totals.UNTRIED) / Math.max(1, totals.watts(Totals.UP) + totals.watts(Totals.DOWN));
    }

    /** Three quarters of the units wait, and a quarter of all wake at a time that nothing foretells. */
    public boolean wakesUnforeseen() {
        double quarter = table.rows() / 4.0;
        return totals.watts(Totals.WAITING_UNITS) > 3 * quarter && totals.watts(Totals.UNFORESEEN_UNITS) > quarter;
    }

    /** How much of the worst failure domain's load the other units could not take over in time. */
    public double uncoveredWatts(double targetWatts) {
        return new FailureCover(movableTiers(), targetWatts > 0 ? 1 : -1, SteeringTuning.COVER_SECONDS, coveredShare)
                .uncoveredNowWatts();
    }

    /** See {@link tidewell.planner.Planner#lingeringWatts}. */
    public double[] lingeringWatts(double stepSeconds) {
        List<Tier> movable = movableTiers();
        double fromSeconds =
                movable.stream().mapToDouble(Tier::lagSeconds).min().orElse(0);
        double leastWatts = LINGERING_SHARE
                * movable.stream()
                        .mapToDouble(tier -> Math.abs(tier.loadWatts()))
                        .sum();
        return DoubleStream.iterate(
                        fromSeconds, seconds -> seconds < LONGEST_LINGERING_SECONDS, seconds -> seconds + stepSeconds)
                .takeWhile(seconds ->
                        movable.stream().anyMatch(tier -> Math.abs(tier.lingeringWatts(seconds)) > leastWatts))
                .map(seconds -> movable.stream()
                        .mapToDouble(tier -> tier.lingeringWatts(seconds))
                        .sum())
                .toArray();
    }

    /** The least time between two surveys. */
    public double gapSeconds() {
        double seconds = GAP_SECONDS_PER_UNIT * (table.rows() + OUT_OF_REACH_COST * unreachable.all.count());
        return starved ? Math.max(seconds, Math.min(STARVED_COST * seconds, STARVED_GAP_SECONDS)) : seconds;
    }

    /**
     * For how long a starved node's verdicts and figures make do with a plan's survey. Each of its surveys would otherwise
     * have aged by the time that it is done, and so bring the next.
     */
    public double sharedSeconds() {
        return starved ? 2 * gapSeconds() : 0;
    }

    /** At each chance of a revision, whether or not a survey follows. */
    public void askedToRevise(double atSeconds) {
        rhythm.asked(atSeconds, commitTime.seconds());
    }

    /** The longest from one round of renewals to the next. */
    double roundSeconds() {
        return table.renewals.areRare() ? Holds.RARE_ROUND_SECONDS : Holds.ROUND_SECONDS + rhythm.laterSeconds();
    }

    /** How long a tick is, if a crowded node has stretched it. Otherwise it is too short to matter, and this is 0. */
    public double longTickSeconds() {
        return rhythm.longTickSeconds();
    }

    public void spaceRevisions(double seconds) {
        commitTime.leastGapSeconds = seconds;
    }

    /** It is good until the next survey, which a change of the deadline brings about. */
    public Aggregate aggregate(int wantedFenceMillis, double deadlineSeconds) {
        if (aggregate == null || aggregate.wantedFenceMillis() != wantedFenceMillis) {
            aggregate = sum(wantedFenceMillis, deadlineSeconds);
        }
        return aggregate;
    }

    /** An aggregate of this survey, made good for ever. */
    public Aggregate withReachable(Aggregate sums, double aimWatts) {
        return reachable.fixed(sums, aimWatts, nowSeconds);
    }

    private Aggregate sum(int wantedFenceMillis, double deadlineSeconds) {
        return new Aggregate(
                side(1, deadlineSeconds),
                side(-1, deadlineSeconds),
                Math.round(unreachable.heldWatts()),
                rounded(watts),
                rounded(doubtfulWatts),
                Math.round(countedOffWatts),
                wantedFenceMillis,
                0,
                0,
                stray);
    }

    private static List<Long> rounded(double[] values) {
        var rounded = new Long[values.length];
        for (int i = 0; i < values.length; i++) {
            rounded[i] = Math.round(values[i]);
        }
        return List.of(rounded);
    }

    private Aggregate.Side side(int sign, double deadlineSeconds) {
        double lastingWatts = 0;
        for (Tier tier : used) {
            lastingWatts += tier.side(sign).preferredWatts;
        }
        double availableWatts = Math.max(0, availableWatts(sign));
        // A unit that is within reach after all drops what it holds the other way.
        double opposedWatts = Math.max(0, (sign > 0 ? answeringUpWatts : answeringDownWatts) - availableWatts);
        return new Aggregate.Side(
                Math.round(usableWatts(sign)),
                Math.round(lastingWatts),
                Math.round(availableWatts),
                Math.round(unreachable.usableWatts(sign) + opposedWatts),
                Math.round(sign > 0 ? doubtedUpWatts : doubtedDownWatts),
                Math.round(Math.max(0, totals.watts(Totals.NAMEPLATE) - sign * totals.watts(Totals.BASELINE))),
                () -> Math.round(sign * (unreachable.heldWatts() + unreachable.deafWatts())
                        + reachable.watts(sign, tiers, nowSeconds, deadlineSeconds)),
                areas.withheld(sign));
    }

    public double nowSeconds() {
        return nowSeconds;
    }

    /** The pool's power at each step of the forecast, if the steerable units' setpoints are only renewed. */
    public double[] watts() {
        return watts;
    }

    /** The part of that which comes from units whose silence is unexplained, and so may be a trip. */
    public double[] doubtfulWatts() {
        return doubtfulWatts;
    }

    /** The part at one step that comes from all units out of reach, whatever the cause. */
    public double unreachableWatts(int step) {
        return certainWatts[step] + doubtfulWatts[step];
    }

    /** The sum of the setpoints in force on answering units, and on those that are steered blind. */
    public double allocatedWatts() {
        return unreachable.isBlind() ? allocatedWatts : allocatedWatts + unreachable.deafWatts();
    }

    /** The most that the pool can deliver in the direction of the sign, while what is held lasts. */
    public double availableWatts(int sign) {
        return sign * (unreachable.heldWatts() + unreachable.deafWatts())
                + (sign > 0 ? answeringUpWatts : answeringDownWatts);
    }

    /** By how much more than a bearable amount the inverters that their agents cannot read may go on, in the direction of the sign. */
    public double goingOnWatts(int sign, double bearableWatts) {
        if (totals.watts(sign > 0 ? Totals.UP_STRAY : Totals.DOWN_STRAY) <= bearableWatts) {
            return 0;
        }
        double watts = table.with(UnitTable.SET_ASIDE).stream()
                .mapToDouble(slot -> table.unit(slot).unasked.goingOnWatts(sign))
                .sum();
        return Math.max(0, watts - bearableWatts);
    }

    /** Some unit cannot wait for the next round of renewals. */
    public boolean isUrgent() {
        return !overdue().isEmpty();
    }
}
