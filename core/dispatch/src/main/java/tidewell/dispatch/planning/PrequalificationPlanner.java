package tidewell.dispatch.planning;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.replay.PlannerCheckpoint;
import tidewell.dispatch.replay.PracticeTakeover;
import tidewell.dispatch.replay.ReplayingPlanner;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.state.Roster;
import tidewell.planner.Planner;
import tidewell.planner.limit.Occupancy;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.CorridorStanding;
import tidewell.planner.model.Figures;
import tidewell.planner.model.Hindrance;
import tidewell.planner.model.InForce;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.Plan;
import tidewell.planner.model.Proof;
import tidewell.planner.model.Troubles;
import tidewell.protocol.Aim;
import tidewell.protocol.Clock;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.Prequalifications.Stage;
import tidewell.protocol.ReportRow;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.UnreadChanges;
import tidewell.protocol.log.UnreadUnit;

/**
 * Keeps a log's units under test apart. To the pool's planner they are retired meanwhile, so they are in none of its plans,
 * proofs or figures. A second planner steers them, and its commands go into the same revisions, under the same fence.
 * With no prequalification test, every call goes straight to the pool's planner.
 */
public final class PrequalificationPlanner implements Planner {
    private final Supplier<Planner> planners;
    private final ReplayingPlanner pool;
    private final PlannerCheckpoint checkpoint;
    private final PoolState state;
    private final Roster roster;
    private final Clock clock;
    private BitSet tested = new BitSet();
    private Stage stage = Stage.OVER;
    private long prequalificationFromSecond;
    private boolean poolHasPlanner;
    private long orderedWatts;
    private long boundsDueMillis = Long.MAX_VALUE;
    private @Nullable PrequalificationRun run;
    private Plan lastPlan = new Plan(Setpoints.getDefaultInstance(), 0, 0, 0);

    /** @param state has each enrolment before this planner does */
    public PrequalificationPlanner(
            Supplier<Planner> planners, PlannerCheckpoint checkpoint, PoolState state, Clock clock) {
        this.planners = planners;
        pool = new ReplayingPlanner(planners, checkpoint, clock);
        this.checkpoint = checkpoint;
        this.state = state;
        this.roster = state.roster();
        this.clock = clock;
    }

    /** See {@link ReplayingPlanner#lead}. */
    boolean lead(long untilMillis) {
        poolHasPlanner = pool.lead(untilMillis);
        return poolHasPlanner && (run == null || run.planner.lead(untilMillis));
    }

    void follow(long nowMillis) {
        pool.follow(nowMillis);
        poolHasPlanner = false;
        if (run != null) {
            run.planner.follow(nowMillis);
        }
    }

    public Optional<PracticeTakeover> practice() {
        return pool.practice();
    }

    /** Says whether a prequalification test is under way. */
    public boolean tick(long nowMillis) {
        noteOrdered();
        PoolSettings settings = roster.settings();
        if (settings.hasPrequalification() && stage != stageUnder(settings)) {
            enrol(PoolPlanner.withoutHeirsPart(settings), List.of());
        }
        if (run != null && stage == Stage.STEERED) {
            run.tick(clock.wallSeconds(), nowMillis);
        }
        return stage != Stage.OVER;
    }

    /** In a pool that is stopped, the prequalification test's commands run out. */
    private Stage stageUnder(PoolSettings settings) {
        Stage planned = Prequalifications.stageAt(settings.getPrequalification(), clock.wallSeconds());
        return planned == Stage.STEERED && state.isStopped() ? Stage.RETURNING : planned;
    }

    public Optional<Figures> prequalificationFigures(long nowMillis) {
        return Optional.ofNullable(run).map(prequalification -> prequalification.planner.figures(nowMillis));
    }

    @Override
    public void enrol(PoolSettings settings, List<Unit> changed) {
        stage = stageUnder(settings);
        if (stage == Stage.OVER && tested.isEmpty()) {
            pool.enrol(settings, changed);
            return;
        }
        boundsDueMillis = Long.MIN_VALUE;
        BitSet touched = tested;
        tested = new BitSet();
        for (int slot = 0; stage != Stage.OVER && slot < roster.size(); slot++) {
            tested.set(slot, Prequalifications.includes(settings, slot));
        }
        touched.xor(tested);
        changed.forEach(unit -> touched.set(unit.getSlot()));
        long testedUnfencedWatts = testedUnfencedWatts(settings);
        PoolSettings ofTested =
                settings.toBuilder().setUnfencedW(testedUnfencedWatts).build();
        pool.enrol(
                settings.toBuilder()
                        .setUnfencedW(settings.getUnfencedW() - testedUnfencedWatts)
                        .build(),
                touched.stream().mapToObj(this::asThePoolSeesIt).toList());

        if (tested.isEmpty()) {
            run = null;
            return;
        }
        if (run == null
                || prequalificationFromSecond != settings.getPrequalification().getFromS()) {
            prequalificationFromSecond = settings.getPrequalification().getFromS();
            run = new PrequalificationRun(
                    new ReplayingPlanner(() -> planners.get().forTrial(), checkpoint, clock));
            run.enrol(ofTested, tested.stream().mapToObj(roster::unit).toList());
            run.planner.loggedUnread(state.unread());
            if (poolHasPlanner) {
                run.planner.learn(
                        0, tested.length(), pool.lessons(0, tested.length(), 1, clock.nowMillis()), clock.nowMillis());
                run.planner.lead(Long.MAX_VALUE);
            }
        } else {
            touched.and(tested);
            run.enrol(ofTested, touched.stream().mapToObj(roster::unit).toList());
        }
    }

    private Unit asThePoolSeesIt(int slot) {
        Unit unit = roster.unit(slot);
        return tested.get(slot)
                ? unit.toBuilder()
                        .setStanding(Unit.Standing.RETIRED)
                        .setUnderTest(true)
                        .build()
                : unit;
    }

    @Override
    public void heard(ReportRow report, long heardMillis) {
        if (run != null && tested.get(report.getSlot())) {
            run.planner.heard(report, heardMillis);
            if (stage != Stage.LEAVING) {
                return;
            }
        }
        pool.heard(report, heardMillis);
    }

    @Override
    public void hindered(Hindrance hindrance) {
        both(planner -> planner.hindered(hindrance));
    }

    @Override
    public void cloudHeard(String maker, long heardMillis) {
        both(planner -> planner.cloudHeard(maker, heardMillis));
    }

    @Override
    public void linkClosed(int slot, long nowMillis) {
        pool.linkClosed(slot, nowMillis);
        if (run != null && tested.get(slot)) {
            run.planner.linkClosed(slot, nowMillis);
        }
    }

    @Override
    public void commanded(long stamp, Setpoints setpoints, long nowMillis) {
        noteOrdered();
        each(setpoints, (planner, its) -> planner.commanded(stamp, its, nowMillis));
    }

    @Override
    public void commandsMissed(long nowMillis) {
        both(planner -> planner.commandsMissed(nowMillis));
    }

    /** A revision that was not planned has no sum, and leaves the setpoints before it in force. */
    private void noteOrdered() {
        var revision = state.last();
        long watts = revision.getAllocatedW() + revision.getHeldW();
        if (watts != 0 || (!revision.getOutdated() && revision.getShortW() == 0)) {
            orderedWatts = watts;
        }
    }

    @Override
    public void charge(Setpoints setpoints, long leftByMillis) {
        each(setpoints, (planner, its) -> planner.charge(its, leftByMillis));
    }

    @Override
    public void chargeInFull(long leftByMillis) {
        both(planner -> planner.chargeInFull(leftByMillis));
    }

    @Override
    public void mayHaveCommanded(Setpoints setpoints, long leftMillis) {
        each(setpoints, (planner, its) -> planner.mayHaveCommanded(its, leftMillis));
    }

    private void both(Consumer<Planner> call) {
        call.accept(pool);
        if (run != null) {
            call.accept(run.planner);
        }
    }

    /** Gives each planner the commands of the units that it hears. */
    private void each(Setpoints all, BiConsumer<Planner, Setpoints> call) {
        call.accept(pool, run != null && stage != Stage.LEAVING ? joined(all, Setpoints.getDefaultInstance()) : all);
        if (run != null) {
            call.accept(run.planner, joined(Setpoints.getDefaultInstance(), all));
        }
    }

    @Override
    public Plan plan(long nowMillis) {
        shareBounds(nowMillis);
        pool.ordered(orderedWatts);
        return withPrequalification(Optional.of(pool.plan(nowMillis)), nowMillis)
                .orElseThrow();
    }

    @Override
    public Optional<Plan> revise(long nowMillis) {
        shareBounds(nowMillis);
        return withPrequalification(pool.revise(nowMillis), nowMillis);
    }

    /** Tells each of the two planners what the other holds of the log's bounds. */
    private void shareBounds(long nowMillis) {
        if (nowMillis < boundsDueMillis) {
            return;
        }
        PoolSettings log = roster.settings();
        if (run == null || !Occupancy.mattersUnder(log)) {
            boundsDueMillis = Long.MAX_VALUE;
            both(planner -> planner.beside(Occupancy.NONE));
            return;
        }
        boundsDueMillis = nowMillis + Occupancy.GOOD_MILLIS;
        long testedWatts = testedUnfencedWatts(log);
        Occupancy pools = occupancy(pool, slot -> !tested.get(slot), log.getUnfencedW() - testedWatts, nowMillis);
        pool.beside(occupancy(run.planner, tested::get, testedWatts, nowMillis));
        run.planner.beside(pools);
    }

    private Occupancy occupancy(Planner planner, IntPredicate steered, long unfencedWatts, long nowMillis) {
        var inForce = new InForce(roster.size());
        planner.addInForce(inForce, nowMillis);
        List<Unit> units =
                IntStream.range(0, roster.size()).mapToObj(roster::unit).toList();
        return Occupancy.of(roster.settings(), units, steered, inForce, unfencedWatts);
    }

    private long testedUnfencedWatts(PoolSettings log) {
        return log.getUnfencedW() * tested.cardinality() / Math.max(1, roster.size());
    }

    /** The sums of a plan are those of the pool's target alone. */
    private Optional<Plan> withPrequalification(Optional<Plan> pools, long nowMillis) {
        lastPlan = pools.orElse(lastPlan);
        if (run == null || stage != Stage.STEERED) {
            return pools;
        }
        Optional<Setpoints> prequalifications = run.commands(nowMillis);
        Setpoints none = Setpoints.getDefaultInstance();
        return pools.isEmpty() && prequalifications.isEmpty()
                ? pools
                : Optional.of(
                        lastPlan.with(joined(pools.map(Plan::setpoints).orElse(none), prequalifications.orElse(none))));
    }

    /** The commands of the first for the pool's units, and those of the second for the prequalification test's. */
    private Setpoints joined(Setpoints pools, Setpoints prequalifications) {
        var joined = Setpoints.newBuilder().setFenceMs(Math.max(pools.getFenceMs(), prequalifications.getFenceMs()));
        boolean paced = pools.getPaceMsCount() + prequalifications.getPaceMsCount() > 0;
        for (int p = 0, t = 0; p < pools.getSlotsCount() || t < prequalifications.getSlotsCount(); ) {
            boolean ofPrequalification = p == pools.getSlotsCount()
                    || (t < prequalifications.getSlotsCount() && prequalifications.getSlots(t) < pools.getSlots(p));
            Setpoints from = ofPrequalification ? prequalifications : pools;
            int i = ofPrequalification ? t++ : p++;
            if (tested.get(from.getSlots(i)) == ofPrequalification) {
                joined.addSlots(from.getSlots(i)).addWatts(from.getWatts(i)).addHoldMs(from.getHoldMs(i));
                if (paced) {
                    joined.addPaceMs(from.getPaceMsCount() == 0 ? 0 : from.getPaceMs(i));
                }
            }
        }
        return joined.build();
    }

    @Override
    public void loggedUnread(Map<Integer, UnreadUnit> bySlot) {
        both(planner -> planner.loggedUnread(bySlot));
    }

    @Override
    public void addInForce(InForce into, long nowMillis) {
        both(planner -> planner.addInForce(into, nowMillis));
    }

    @Override
    public Optional<UnreadChanges> unreadChanges(long nowMillis) {
        if (run == null) {
            return pool.unreadChanges(nowMillis);
        }
        var changes = UnreadChanges.newBuilder();
        pool.unreadChanges(nowMillis).ifPresent(its -> add(its, slot -> !tested.get(slot), changes));
        run.planner.unreadChanges(nowMillis).ifPresent(its -> add(its, tested::get, changes));
        return Optional.of(changes.build()).filter(all -> all.getUnitsCount() + all.getEndedSlotsCount() > 0);
    }

    private static void add(UnreadChanges from, IntPredicate wanted, UnreadChanges.Builder to) {
        from.getUnitsList().stream().filter(unit -> wanted.test(unit.getSlot())).forEach(to::addUnits);
        from.getEndedSlotsList().stream().filter(wanted::test).forEach(to::addEndedSlots);
    }

    // ---- The rest concerns the pool alone ----

    @Override
    public void keepsStoredRecords(int slot, long heardMillis) {
        pool.keepsStoredRecords(slot, heardMillis);
    }

    @Override
    public ByteString lessons(int fromSlot, int toSlot, int step, long nowMillis) {
        return pool.lessons(fromSlot, toSlot, step, nowMillis);
    }

    @Override
    public void learn(int fromSlot, int toSlot, ByteString lessons, long takenMillis) {
        pool.learn(fromSlot, toSlot, lessons, takenMillis);
    }

    @Override
    public void metered(long watts, long nowMillis) {
        pool.metered(watts, nowMillis);
    }

    @Override
    public void aim(long epoch, Aim aim, long dueMillis) {
        pool.aim(epoch, aim, dueMillis);
    }

    @Override
    public void withdrawAimsAfter(long epoch) {
        pool.withdrawAimsAfter(epoch);
    }

    @Override
    public void giveUpEarlierAims() {
        pool.giveUpEarlierAims();
    }

    @Override
    public Outlook outlook(long epoch, long nowMillis, boolean lastCall) {
        return pool.outlook(epoch, nowMillis, lastCall);
    }

    @Override
    public Aggregate aggregate(long nowMillis) {
        return pool.aggregate(nowMillis);
    }

    @Override
    public double[] lingeringWatts(int stepMillis) {
        return pool.lingeringWatts(stepMillis);
    }

    @Override
    public Optional<Outlook> unrest(long nowMillis) {
        return pool.unrest(nowMillis);
    }

    @Override
    public CorridorStanding standing(long nowMillis) {
        return pool.standing(nowMillis);
    }

    @Override
    public Proof proof(long nowMillis) {
        return pool.proof(nowMillis);
    }

    @Override
    public Troubles troubles(long nowMillis, int offset, int limit) {
        return pool.troubles(nowMillis, offset, limit);
    }

    @Override
    public Figures figures(long nowMillis) {
        return pool.figures(nowMillis);
    }
}
