package tidewell.node.pool;

import java.util.List;
import java.util.Optional;
import tidewell.dispatch.status.PoolStatus;
import tidewell.protocol.LogIds;
import tidewell.protocol.log.LastingLoads;
import tidewell.protocol.log.Taking;
import tidewell.replication.ReplicaStatus;

/**
 * A replica's state, copied on its thread for other threads to read.
 *
 * @param pool empty until the log has defined the pool
 * @param whole it holds every sealed segment
 * @param disputesDefinition see {@code PoolReplica.disputesDefinition}
 * @param lost its record waits for a restore
 */
public record ReplicaSighting(
        Optional<PoolStatus> pool,
        ReplicaStatus log,
        List<Integer> members,
        boolean whole,
        boolean disputesDefinition,
        List<Taking> dated,
        long statedOutlastMillis,
        Optional<LastingLoads> loads,
        boolean lost,
        long logId,
        long takenMillis) {
    /** A replica that has not been seen for this long is stuck. */
    public static final long STALE_MILLIS = 5_000;

    /** Its figures are not live for longer than this. */
    public static final long LIVE_MILLIS = 2_000;

    /** The earliest time at which all its methods answered as they do now. */
    public long alikeSinceMillis(long nowMillis) {
        long ageMillis = nowMillis - takenMillis;
        return takenMillis + (ageMillis < LIVE_MILLIS ? 0 : ageMillis < STALE_MILLIS ? LIVE_MILLIS : STALE_MILLIS);
    }

    /** For people: the last word, with the quality that its figures have now. */
    public Optional<PoolStatus> shown(long nowMillis) {
        return nowMillis - takenMillis < LIVE_MILLIS ? pool : pool.map(PoolStatus::outdated);
    }

    /** Empty if the replica is stuck, since its last word may no longer hold. */
    public Optional<PoolStatus> current(long nowMillis) {
        return shown(nowMillis).filter(_ -> nowMillis - takenMillis < STALE_MILLIS);
    }

    public boolean ready(long nowMillis) {
        return current(nowMillis).filter(PoolStatus::ready).isPresent();
    }

    /** It is ready, and past the wait of {@link LogIds}. */
    public boolean serves(long nowMillis) {
        return ready(nowMillis) && !awaitsCatalog();
    }

    boolean awaitsCatalog() {
        return pool.map(status -> LogIds.isAwaited(status.settings())).orElse(true);
    }
}
