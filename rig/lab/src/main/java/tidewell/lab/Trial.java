package tidewell.lab;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidewell.agent.Outcome;
import tidewell.planner.Outlook;
import tidewell.planner.Plan;
import tidewell.planner.Planner;
import tidewell.protocol.Pools;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.ShardHolders;
import tidewell.protocol.unit.Welcome;
import tidewell.scenario.Event;
import tidewell.scenario.NodeFault;
import tidewell.simulator.Fleet;
import tidewell.simulator.History;

/**
 * Runs one pool in virtual time: a real planner against the real agents, physics and faults. The cluster between them
 * is reduced to its delays, and every event on nodes is taken to strike this pool's coordinator.
 */
final class Trial implements History {
    private static final int STEP_MILLIS = 10;
    private static final int TICK_MILLIS = 100;
    private static final int LEAD_IN_MILLIS = 3_000;
    private static final int LONGEST_COMMIT_MILLIS = 40;
    private static final int SHORTEST_ELECTION_MILLIS = 400;
    private static final int LONGEST_ELECTION_MILLIS = 1_200;
    private static final int LAST_CALL_LEAD_MILLIS = 350;

    /** A successor that lost its disk has been listening for this long when it takes over. */
    private static final int COLD_LEAD_MILLIS = 2_000;

    private final PoolCase pool;
    private final Supplier<Planner> newPlanner;
    private final PoolSettings settings;
    private final SplittableRandom random;
    private final Recording recording = new Recording();
    private final Holder holder;
    private final Fleet fleet;
    private final @Nullable Oracle oracle;
    private final long startMillis;
    private final int tickPhaseMillis;

    /** The coordinator's comes first, and then a cold successor's if one is waiting. */
    private final List<Planner> planners = new ArrayList<>();

    /** The targets without a verdict, by epoch. */
    private final Map<Long, Integer> open = new TreeMap<>();

    private long nowMillis;
    private int nextTarget;
    private long stamp = Stamp.NONE;
    private Recording.@Nullable Revision inFlight;
    private long commitMillis = Long.MIN_VALUE / 2;
    private long fenceEndMillis = Long.MIN_VALUE / 2;
    private long resumeMillis = Long.MIN_VALUE / 2;
    private boolean takingOver;

    private Trial(PoolCase pool, PoolSettings settings, Supplier<Planner> newPlanner, boolean toldTheTruth) {
        this.pool = pool;
        this.newPlanner = newPlanner;
        this.settings = settings;
        random = new SplittableRandom(pool.seed());
        tickPhaseMillis = STEP_MILLIS * random.nextInt(TICK_MILLIS / STEP_MILLIS);
        startMillis = nowMillis = Math.min(0, pool.dueMillis(0)) - LEAD_IN_MILLIS;
        holder = new Holder(settings.getName(), pool.units().size(), () -> nowMillis);
        fleet = new Fleet(pool.seed(), pool.units(), nowMillis * 1000, holder, this);
        oracle = toldTheTruth ? new Oracle(pool) : null;
    }

    static Recording run(PoolCase pool, Contender contender) {
        return new Trial(pool, pool.defaultSettings(), contender::create, contender == Contender.ORACLE).run();
    }

    /** Runs a planner that the caller can go on to ask. */
    static Recording run(PoolCase pool, Planner planner) {
        return run(pool, pool.defaultSettings(), planner);
    }

    static Recording run(PoolCase pool, PoolSettings settings, Planner planner) {
        return new Trial(pool, settings, () -> planner, false).run();
    }

    private Recording run() {
        admit();
        planners.add(enrolled());
        fleet.schedule(pool.events(Event.OnUnits.class), Math.round(pool.shiftSeconds() * 1e6));
        List<Event.OnNodes> nodeEvents = pool.events(Event.OnNodes.class);
        long endMillis = pool.dueMillis(pool.targets().size() - 1) + settings.getDeadlineMs() + 2 * TICK_MILLIS;
        while (nowMillis < endMillis) {
            nowMillis += STEP_MILLIS;
            fleet.advanceTo(nowMillis * 1000);
            boolean tick = Math.floorMod(nowMillis, TICK_MILLIS) == tickPhaseMillis;
            holder.inform(oracle == null ? planners : List.of(), Math.floorMod(nowMillis, TICK_MILLIS) == 0);
            if (oracle != null && tick) {
                planners.forEach(planner -> oracle.tell(planner, fleet, nowMillis, nowMillis - startMillis));
            }
            if (nowMillis % 1000 == 0) {
                weighThroughput();
            }
            nodeEvents.forEach(this::suffer);
            commit();
            dispatch(tick);
            if (tick) {
                open.entrySet().removeIf(target -> judge(target.getKey(), target.getValue()));
            }
        }
        fleet.flushHistory();
        return recording;
    }

    private void weighThroughput() {
        double netWatts = 0;
        for (var unit : pool.units()) {
            double watts =
                    fleet.truth(settings.getName(), unit.nameplate().unit()).deliveredWatts();
            recording.grossJoules += Math.abs(watts);
            netWatts += watts;
        }
        recording.netJoules += Math.abs(netWatts);
    }

    private void admit() {
        var welcome = Welcome.newBuilder().setLayoutVersion(1);
        for (int shard = 0; shard < Holder.SHARDS; shard++) {
            welcome.addShards(ShardHolders.getDefaultInstance());
        }
        pool.units()
                .forEach(unit -> welcome.addUnits(
                        Admission.newBuilder().setUnit(unit.nameplate().unit()).setSlot(welcome.getUnitsCount())));
        fleet.receive(
                settings.getName(), Downlink.newBuilder().setWelcome(welcome).build(), nowMillis * 1000);
    }

    private Planner enrolled() {
        Planner planner = newPlanner.get();
        planner.enrol(settings, Fleet.roster(pool.units()));
        return planner;
    }

    private void suffer(Event.OnNodes event) {
        if (event.fault() instanceof NodeFault.Kill kill
                && kill.disk() != NodeFault.Disk.KEPT
                && isNow(pool.startMillis(event) - COLD_LEAD_MILLIS)) {
            Planner cold = enrolled();
            int units = pool.units().size();
            cold.learn(0, units, planners.getFirst().lessons(0, units));
            planners.add(cold);
        }
        if (isNow(pool.startMillis(event))) {
            resumeMillis = Math.max(
                    nowMillis + random.nextInt(SHORTEST_ELECTION_MILLIS, LONGEST_ELECTION_MILLIS),
                    Math.max(fenceEndMillis, commitMillis + settings.getFenceMs()));
            takingOver = true;
            planners.subList(0, planners.size() - 1).clear();
        }
    }

    private boolean isNow(long millis) {
        return millis <= nowMillis && millis > nowMillis - STEP_MILLIS;
    }

    private void commit() {
        Recording.Revision revision = inFlight;
        if (revision != null && nowMillis >= commitMillis) {
            inFlight = null;
            var setpoints = revision.plan().setpoints();
            planners.forEach(planner -> planner.commanded(revision.stamp(), setpoints, nowMillis));
            if (oracle != null) {
                oracle.sent(revision.stamp(), setpoints);
            }
            // The echoed clock reading is half a summary old, on average.
            long echoMillis = revision.atMillis() - TICK_MILLIS / 2;
            int fenceMillis = Math.max(settings.getFenceMs(), setpoints.getFenceMs());
            fenceEndMillis = Math.max(fenceEndMillis, nowMillis + fenceMillis);
            var commands = holder.stamp(revision.stamp(), setpoints, echoMillis, fenceMillis);
            fleet.receive(
                    settings.getName(),
                    Downlink.newBuilder().setCommands(commands).build(),
                    nowMillis * 1000);
        }
    }

    private void dispatch(boolean tick) {
        if (inFlight != null || nowMillis < resumeMillis) {
            return;
        }
        int due = nextTarget;
        while (due < pool.targets().size() && pool.dueMillis(due) < nowMillis) {
            due++;
        }
        if (due > nextTarget) {
            nextTarget = due;
            accept(due - 1);
        } else if (stamp != Stamp.NONE && takingOver) {
            propose(stamp + 1, planners.getFirst().plan(nowMillis));
        } else if (stamp != Stamp.NONE && tick) {
            planners.getFirst().revise(nowMillis).ifPresent(plan -> propose(stamp + 1, plan));
        }
    }

    private void accept(int target) {
        long epoch = Stamp.epoch(stamp) + 1;
        long watts = Math.round(pool.targets().get(target).kw() * 1000);
        planners.forEach(planner -> planner.aim(epoch, watts, pool.dueMillis(target)));
        Plan plan = planners.getFirst().plan(nowMillis);
        var notices = new Recording.Notices();
        notices.owed = Math.abs(plan.allocatedWatts() - watts) > Pools.bandWatts(settings, watts);
        recording.accepted.put(target, notices);
        open.put(epoch, target);
        propose(Stamp.of(epoch, 0), plan);
    }

    private void propose(long next, Plan plan) {
        stamp = next;
        takingOver = false;
        inFlight = new Recording.Revision(nowMillis, stamp, plan);
        recording.revisions.add(inFlight);
        commitMillis = nowMillis + random.nextInt(LONGEST_COMMIT_MILLIS);
    }

    /** Says whether the verdict is final. */
    private boolean judge(long epoch, int target) {
        boolean lastCall = pool.dueMillis(target) + settings.getDeadlineMs() - nowMillis <= LAST_CALL_LEAD_MILLIS;
        Outlook outlook = planners.getFirst().outlook(epoch, nowMillis, lastCall);
        Recording.Notices notices = recording.accepted.computeIfAbsent(target, _ -> new Recording.Notices());
        notices.shortfall |= outlook instanceof Outlook.Shortfall;
        notices.unconfirmed |= outlook instanceof Outlook.Unconfirmed;
        return lastCall || notices.shortfall || outlook instanceof Outlook.Met;
    }

    @Override
    public void power(long atMicros, String name, double deliveredWatts, double upWatts, double downWatts) {
        recording.samples.add(new Recording.Sample(atMicros, deliveredWatts / 1000, upWatts / 1000, downWatts / 1000));
    }

    @Override
    public void command(String name, String unit, Arrival command, long handledMicros, Optional<Outcome> outcome) {
        if (oracle != null && outcome.equals(Optional.of(Outcome.APPLIED))) {
            oracle.applied(unit, command.stamp(), handledMicros / 1000);
        }
    }
}
