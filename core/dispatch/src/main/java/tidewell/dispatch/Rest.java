package tidewell.dispatch;

import tidewell.protocol.Pools;
import tidewell.protocol.log.AllocationOrBuilder;
import tidewell.protocol.log.PoolSettings;

/** When a pool whose operator has fallen silent has wound down, so that its coordinator revises no more. */
final class Rest {
    /** Two rounds, for the last zeros to leave. */
    private static final int RELEASING_MILLIS = 1_200;

    /** Slow units go on moving for this long after the ramp, and may have to be caught though none is loaded. */
    private static final int WATCHED_MILLIS = 8_200;

    private Rest() {}

    /** @param epochAgeMillis since the revision's epoch was due, which is later than its target if it was carried on */
    static boolean hasBegun(Parts parts, AllocationOrBuilder revision, long epochAgeMillis, long nowMillis) {
        PoolSettings pool = TargetInForce.settingsFor(parts.state().settings(), revision);
        long ageMillis = epochAgeMillis + revision.getKeptMs();
        boolean woundDown = ageMillis > Pools.releasedAfterMillis(pool) + RELEASING_MILLIS
                || (ageMillis > Pools.woundDownAfterMillis(pool) + WATCHED_MILLIS
                        && !parts.planner().isLoaded(nowMillis));
        return woundDown
                && revision.getScheduledW() == 0
                && (revision.getKeptMs() == 0 || epochAgeMillis > pool.getDeadlineMs() + RELEASING_MILLIS);
    }
}
