package tidewell.planner;

import tidewell.planner.limit.Gate;
import tidewell.planner.limit.Occupancy;
import tidewell.planner.model.InForce;
import tidewell.planner.slow.SlowUnits;
import tidewell.protocol.log.PoolSettings;

/** Tells the planners of the quick and of the slow units the {@link Occupancy} of all others. */
final class SharedBounds {
    private final Planner quick;
    private final SlowUnits slow;
    private final Gate gate;
    private PoolSettings settings = PoolSettings.getDefaultInstance();
    private Occupancy outside = Occupancy.NONE;
    private long dueMillis = Long.MIN_VALUE;

    SharedBounds(Planner quick, SlowUnits slow, Gate gate) {
        this.quick = quick;
        this.slow = slow;
        this.gate = gate;
    }

    void enrolled(PoolSettings next) {
        settings = next;
        dueMillis = Long.MIN_VALUE;
    }

    /** Those of a test, or of the pool beside one. */
    void beside(Occupancy others) {
        outside = others;
        gate.beside(others);
        dueMillis = Long.MIN_VALUE;
    }

    /** Comes before each question. */
    void share(long nowMillis) {
        if (nowMillis < dueMillis) {
            return;
        }
        if (slow.isEmpty() || !Occupancy.mattersUnder(settings)) {
            dueMillis = Long.MAX_VALUE;
            quick.beside(outside);
            slow.beside(outside);
            return;
        }
        dueMillis = nowMillis + Occupancy.GOOD_MILLIS;
        var quicks = new InForce(gate.units().size());
        var slows = new InForce(gate.units().size());
        quick.addInForce(quicks, nowMillis);
        slow.addInForce(slows, nowMillis / 1e3);
        quick.beside(outside.plus(occupancy(true, slows, slow.unfencedWatts())));
        slow.beside(outside.plus(occupancy(false, quicks, settings.getUnfencedW() - slow.unfencedWatts())));
    }

    private Occupancy occupancy(boolean ofTheSlow, InForce inForce, long poolsUnfencedWatts) {
        return Occupancy.of(settings, gate.units(), slot -> slow.has(slot) == ofTheSlow, inForce, poolsUnfencedWatts);
    }
}
