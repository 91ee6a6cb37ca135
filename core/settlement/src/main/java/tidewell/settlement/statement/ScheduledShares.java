package tidewell.settlement.statement;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tidewell.protocol.log.Allocation;

/** The part of what units deliver that serves the energy schedule. Only the pool's own log knows it, also for shards. */
final class ScheduledShares {
    /** Then by the time of the proposal. Only epochs with a schedule are here. */
    private final Map<Long, NavigableMap<Long, Double>> byEpoch = new HashMap<>();

    /** What is short was not asked of the units: it is beyond the award or their means, or given up with a silent operator. */
    void add(Allocation ofPool) {
        if (ofPool.getScheduledW() != 0) {
            long askedWatts = ofPool.getScheduledW() + ofPool.getTargetW() - ofPool.getShortW();
            double share = askedWatts == 0 ? 1 : Math.clamp((double) ofPool.getScheduledW() / askedWatts, 0, 1);
            byEpoch.computeIfAbsent(ofPool.getEpoch(), _ -> new TreeMap<>()).put(ofPool.getProposedUs(), share);
        }
    }

    boolean isEmpty() {
        return byEpoch.isEmpty();
    }

    /** For a revision of any of the pool's logs. */
    double of(Allocation revision) {
        NavigableMap<Long, Double> shares = byEpoch.get(revision.getEpoch());
        return shares == null
                ? 0
                : Objects.requireNonNullElse(shares.floorEntry(revision.getProposedUs()), shares.firstEntry())
                        .getValue();
    }
}
