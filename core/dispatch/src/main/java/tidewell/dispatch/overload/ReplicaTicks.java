package tidewell.dispatch.overload;

import java.util.function.LongConsumer;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.LongDeadline;

/**
 * A replica's timer. A pool with no target is idle, and on a crowded node it then ticks once a second. If no unit reports
 * either, it rests: it has nothing to plan, relay or judge, and on any node ticks only often enough to stay in reach of its
 * other replicas. Whatever happens next ends both at once. See journal/decisions/when-a-replica-works.md.
 */
public final class ReplicaTicks {
    /** Longer than any hold, and than the deadline of the last target. */
    private static final long REST_AFTER_MILLIS = 15_000;

    /** Half of the silence after which a replica is out of reach. */
    private static final long RESTING_TICK_MILLIS = TickLength.LONGEST_MILLIS;
    /** A little later, the other replicas would take on its work, and so fill their machines too. */
    private static final long LATE_MILLIS = 50;

    /** A log of so many needs more turns than a busy node has rounds. See journal/decisions/large-logs.md. */
    private static final int MANY_UNITS = 5_000;

    /**
     * Under strain a large pool's tick is followed by twice as long for reports, up to this. One that outlasts its gap would otherwise
     * run into the next, with one slice of reports between them.
     */
    private static final long LONGEST_PAUSE_MILLIS = 800;

    private static final int SPARSE_TICKS_PER_DEADLINE = 4;

    /** A successor has waited out the fence by then, and made its first revisions. */
    private static final long FAILOVER_MILLIS = 3_000;

    private final ReplicaEnvironment environment;
    private final LongConsumer tick;
    private final Runnable signOfLife;
    private TickLength tickLength = new TickLength();
    private long activeMillis;
    private long reportedMillis = Long.MIN_VALUE;
    private long leaderlessMillis = Long.MIN_VALUE;
    private boolean resting;
    private boolean idle;

    /** It is idle, or has a {@link LongDeadline}. */
    private boolean unhurried;

    private boolean split;
    private boolean large;
    private boolean sparse;
    private boolean setAside;
    /** Such a tick is prompt on a full machine too, so it says nothing of the strain. */
    private boolean goesFirst;

    private long timersSet;
    private boolean wasHeldUp;
    private long pauseEndsMillis = Long.MIN_VALUE;

    /**
     * @param tick is given the time for which it was planned, and sets the next. It gives way to other work.
     * @param signOfLife gives way to none, and stands in for a tick that is late on a full machine
     */
    public ReplicaTicks(ReplicaEnvironment environment, LongConsumer tick, Runnable signOfLife) {
        this.signOfLife = signOfLife;
        this.environment = environment;
        this.tick = tick;
        activeMillis = environment.nowMillis();
        tickLength.join();
    }

    public void follow(TickLength shared) {
        tickLength = shared;
        tickLength.join();
    }

    public PoolTriage triage() {
        return tickLength.triage();
    }

    public CpuStrain strain() {
        return tickLength.strain();
    }

    public void stop() {
        timersSet++;
        tickLength.leave();
    }

    /** Its log has no leader, or that one's summary is overdue. */
    public void leaderless() {
        leaderlessMillis = environment.nowMillis();
    }

    /** Takes note of a tick, and says how much longer than usual the next is. */
    public int stretchMillis(long plannedMillis, PoolState pool, boolean leaderHoldsAll) {
        long nowMillis = environment.nowMillis();
        split = pool.settings().hasShard() || pool.settings().getShardsCount() > 0;
        boolean failingOver = nowMillis < leaderlessMillis + FAILOVER_MILLIS;
        int units = pool.roster().size();
        large = units >= TickLength.LARGE_POOL_UNITS;
        // A replay has endless work, and would hold up the takeovers of all small logs.
        environment.loop().carriesMuch(!failingOver && (split || units >= MANY_UNITS));
        // Small pools fail over by the hundred, just when the node has no processor to spare.
        boolean urgent = large ? failingOver : split;
        int millis = goesFirst ? TickLength.LONGEST_MILLIS : tickLength.ticked(plannedMillis, nowMillis, units, urgent);
        boolean mayBeSparse = leaderHoldsAll
                && !split
                && pool.settings().getDeadlineMs() >= SPARSE_TICKS_PER_DEADLINE * TickLength.SPARSE_MILLIS
                && tickLength.isCrowdedFor(units);
        idle = mayBeSparse && !failingOver && nowMillis - activeMillis >= REST_AFTER_MILLIS;
        unhurried = idle || (mayBeSparse && !failingOver && LongDeadline.isOf(pool.settings()));
        sparse = unhurried || (mayBeSparse && tickLength.starves(nowMillis));
        return (sparse ? TickLength.SPARSE_MILLIS : millis) - TickLength.USUAL_MILLIS;
    }

    /** How much later than a resting replica's the next tick is, for want of work and not of processor. */
    public int idleMillis() {
        return unhurried ? TickLength.SPARSE_MILLIS - TickLength.LONGEST_MILLIS : 0;
    }

    /** All the work of a pool that is set aside waits for that of the others, and even for their ticks. */
    public void setAside(boolean isSetAside) {
        setAside = isSetAside;
        environment.loop().giveWay(isSetAside);
    }

    /** The pool has a target, an entry or other work. */
    public void active() {
        activeMillis = environment.nowMillis();
        if (resting || idle) {
            idle = false;
            next(0);
        }
    }

    /** Units have reported, which they do in an idle pool too. */
    public void reported(long nowMillis) {
        reportedMillis = nowMillis;
        if (resting && !idle) {
            next(0);
        }
    }

    /** In place of any that was set before. */
    public void next(long activeGapMillis) {
        long nowMillis = environment.nowMillis();
        resting = nowMillis - Math.max(activeMillis, reportedMillis) >= REST_AFTER_MILLIS;
        long gapMillis = resting && !idle
                ? RESTING_TICK_MILLIS - Math.floorMod(nowMillis, RESTING_TICK_MILLIS)
                : activeGapMillis;
        long timer = ++timersSet;
        Runnable ring = () -> ring(timer, nowMillis + gapMillis);
        goesFirst = !setAside && !triage().servesAll() && triage().hasSetAnyAside();
        if (goesFirst) {
            environment.loop().schedule(ring, gapMillis);
            return;
        }
        environment.loop().scheduleRoutine(ring, gapMillis);
        if (!sparse && strain().sheds(CpuStrain.Work.REPORTS, nowMillis)) {
            standIn(timer, gapMillis + LATE_MILLIS);
        }
    }

    private void ring(long timer, long plannedMillis) {
        if (timer != timersSet) {
            return;
        }
        long startMillis = environment.nowMillis();
        if (startMillis < pauseEndsMillis && strain().sheds(CpuStrain.Work.REPORTS, startMillis)) {
            environment.loop().scheduleRoutine(() -> ring(timer, plannedMillis), pauseEndsMillis - startMillis);
            return;
        }
        timersSet++;
        tick.accept(plannedMillis);
        ran(plannedMillis, startMillis, environment.nowMillis());
    }

    /** A small log's ticks are short, and as late as all others. */
    private void ran(long plannedMillis, long startMillis, long endMillis) {
        if (!large) {
            return;
        }
        // Shards and their pools count their grants from each other's ticks.
        pauseEndsMillis = endMillis + (split ? 0 : Math.min(2 * (endMillis - startMillis), LONGEST_PAUSE_MILLIS));
        boolean heldUp = !setAside
                && endMillis - plannedMillis >= CpuStrain.MOST_LATE_MILLIS
                && environment.loop().waitsForProcessor();
        // One stall holds up one tick of each replica.
        if (heldUp && wasHeldUp) {
            strain().heldUp(endMillis - plannedMillis, endMillis);
        }
        wasHeldUp = heldUp;
    }

    private void standIn(long timer, long delayMillis) {
        environment
                .loop()
                .schedule(
                        () -> {
                            if (timer == timersSet) {
                                signOfLife.run();
                                standIn(timer, TickLength.LONGEST_MILLIS);
                            }
                        },
                        delayMillis);
    }
}
