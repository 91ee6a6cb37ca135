package tidewell.dispatch;

import java.util.function.LongConsumer;

/**
 * A replica's timer. A pool with no target and no unit that reports has nothing to plan, relay or judge, so it only
 * ticks often enough to stay in reach of its other replicas. Whatever happens next ends that at once.
 */
final class Ticks {
    /** Longer than any hold, and than the deadline of the last target. */
    private static final long REST_AFTER_MILLIS = 15_000;

    /** Half of the silence after which a replica is out of reach. */
    private static final long RESTING_TICK_MILLIS = Metronome.LONGEST_MILLIS;
    /** A little later, the other replicas would take on its work, and so fill their machines too. */
    private static final long LATE_MILLIS = 50;

    private static final int SPARSE_TICKS_PER_DEADLINE = 4;

    private final Surroundings world;
    private final LongConsumer tick;
    private final Runnable signOfLife;
    private Metronome metronome = new Metronome();
    private long activeMillis;
    private boolean resting;
    private boolean sparse;
    private boolean setAside;
    /** Such a tick is prompt on a full machine too, so it says nothing of the strain. */
    private boolean goesFirst;

    private long timersSet;

    /**
     * @param tick is given the time for which it was planned, and sets the next. It gives way to other work.
     * @param signOfLife gives way to none, and stands in for a tick that is late on a full machine
     */
    Ticks(Surroundings world, LongConsumer tick, Runnable signOfLife) {
        this.signOfLife = signOfLife;
        this.world = world;
        this.tick = tick;
        activeMillis = world.nowMillis();
        metronome.join();
    }

    void follow(Metronome shared) {
        metronome = shared;
        metronome.join();
    }

    Triage triage() {
        return metronome.triage();
    }

    Standbys standbys() {
        return metronome.standbys();
    }

    Strain strain() {
        return metronome.strain();
    }

    void stop() {
        timersSet++;
        metronome.leave();
    }

    /** Takes note of a tick, and says how much longer than usual the next is. */
    int stretchMillis(long plannedMillis, PoolState pool, boolean leaderHoldsAll) {
        boolean split = pool.settings().hasShard() || pool.settings().getShardsCount() > 0;
        int units = split ? Integer.MAX_VALUE : pool.roster().size();
        int millis = goesFirst ? Metronome.LONGEST_MILLIS : metronome.ticked(plannedMillis, world.nowMillis(), units);
        sparse = leaderHoldsAll
                && pool.settings().getDeadlineMs() >= SPARSE_TICKS_PER_DEADLINE * Metronome.STARVED_MILLIS
                && metronome.starves(units, world.nowMillis());
        return (sparse ? Metronome.STARVED_MILLIS : millis) - Metronome.USUAL_MILLIS;
    }

    /** All the work of a pool that is set aside waits for that of the others, and even for their ticks. */
    void setAside(boolean isSetAside) {
        setAside = isSetAside;
        world.loop().giveWay(isSetAside);
    }

    void active() {
        activeAt(world.nowMillis());
    }

    void activeAt(long nowMillis) {
        activeMillis = nowMillis;
        if (resting) {
            next(0);
        }
    }

    /** In place of any that was set before. */
    void next(long activeGapMillis) {
        long nowMillis = world.nowMillis();
        resting = nowMillis - activeMillis >= REST_AFTER_MILLIS;
        long gapMillis =
                resting ? RESTING_TICK_MILLIS - Math.floorMod(nowMillis, RESTING_TICK_MILLIS) : activeGapMillis;
        long timer = ++timersSet;
        Runnable ring = () -> {
            if (timer == timersSet) {
                timersSet++;
                tick.accept(nowMillis + gapMillis);
            }
        };
        goesFirst = !setAside && !triage().servesAll() && triage().hasSetAnyAside();
        if (goesFirst) {
            world.loop().schedule(ring, gapMillis);
            return;
        }
        world.loop().scheduleRoutine(ring, gapMillis);
        if (!sparse && strain().sheds(Strain.Work.REPORTS, nowMillis)) {
            standIn(timer, gapMillis + LATE_MILLIS);
        }
    }

    private void standIn(long timer, long delayMillis) {
        world.loop()
                .schedule(
                        () -> {
                            if (timer == timersSet) {
                                signOfLife.run();
                                standIn(timer, Metronome.LONGEST_MILLIS);
                            }
                        },
                        delayMillis);
    }
}
