package tidewell.dispatch.planning;

import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.Pools;
import tidewell.protocol.Timeline;
import tidewell.protocol.log.AllocationOrBuilder;
import tidewell.protocol.log.PoolSettings;

/** When a pool whose operator has fallen silent has wound down, so that its coordinator revises no more. */
public final class PoolRest {
    /** Two rounds, for the last zeros to leave. */
    private static final int RELEASING_MILLIS = 1_200;

    /** Slow units go on moving for this long after the ramp, and may have to be caught though none is loaded. */
    private static final int WATCHED_MILLIS = 8_200;

    /** Longer than a usual wind-down, so that only a pool which keeps its targets for long is cut short. */
    private static final int AFTER_AN_ORDER_MILLIS = 50_000;

    private PoolRest() {}

    /** @param epochAgeMillis since the revision's epoch was due, which is later than its target if it was carried on */
    public static boolean hasBegun(
            PoolState state, PoolPlanner planner, AllocationOrBuilder revision, long epochAgeMillis, long nowMillis) {
        PoolSettings pool = Timeline.settingsFor(state.settings(), revision);
        long ageMillis = epochAgeMillis + revision.getKeptMs();
        boolean woundDown = ageMillis > Pools.releasedAfterMillis(pool) + RELEASING_MILLIS
                || (ageMillis > Pools.woundDownAfterMillis(pool) + WATCHED_MILLIS && !planner.isLoaded(nowMillis));
        if (!woundDown || revision.getScheduledW() != 0 || revision.getKeptMs() == 0) {
            return woundDown && revision.getScheduledW() == 0;
        }
        // An epoch that began after the ramp, as at the end of a schedule, is wound down like a new target of zero.
        boolean released = Timeline.carriedMillis(pool, revision) > 0
                || epochAgeMillis > Pools.releasedAfterMillis(state.settings()) + RELEASING_MILLIS
                || (revision.hasOrder() && epochAgeMillis > AFTER_AN_ORDER_MILLIS)
                || !planner.isLoaded(nowMillis);
        int judgedMillis = pool.getDeadlineMs() + RELEASING_MILLIS;
        return released
                && epochAgeMillis
                        > (revision.hasOrder() ? Math.min(judgedMillis, AFTER_AN_ORDER_MILLIS) : judgedMillis);
    }
}
