package tidewell.lab;

import java.util.HashMap;
import java.util.Map;
import tidewell.protocol.log.Declarations;

/** An operator's own account of the baselines that a pool has declared, by which it judges the pool's true total power. */
final class DeclaredTruth {
    private final long startWallMillis;
    private final Map<Long, Long> wattsBySecond = new HashMap<>();
    private long leastLeadMillis = Long.MAX_VALUE;
    private int changed;

    /** @param startWallMillis the wall clock at the scenario's time 0 */
    DeclaredTruth(long startWallMillis) {
        this.startWallMillis = startWallMillis;
    }

    /** Times are the scenario's. */
    void committed(Declarations declared, long atMillis) {
        for (int i = 0; i < declared.getAtSCount(); i++) {
            changed += wattsBySecond.put(declared.getAtS(i), declared.getWatts(i)) == null ? 0 : 1;
            leastLeadMillis = Math.min(leastLeadMillis, declared.getAtS(i) * 1_000 - startWallMillis - atMillis);
        }
    }

    /** What the operator takes off total power at this time. */
    double wattsAt(long millis, double otherwiseWatts) {
        Long watts = wattsBySecond.get(secondOf(millis));
        return watts == null ? otherwiseWatts : (double) watts;
    }

    boolean has(long millis) {
        return wattsBySecond.containsKey(secondOf(millis));
    }

    private long secondOf(long millis) {
        return Math.floorDiv(startWallMillis + millis, 1_000);
    }

    long leastLeadMillis() {
        return leastLeadMillis;
    }

    /** How many seconds were declared twice. */
    int changed() {
        return changed;
    }
}
