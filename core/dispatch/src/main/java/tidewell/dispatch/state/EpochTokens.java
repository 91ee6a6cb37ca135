package tidewell.dispatch.state;

import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import tidewell.dispatch.wire.PoolSnapshot;

/** Which coordinator began each epoch. It proposes an epoch once, so its token tells that proposal from all others. */
final class EpochTokens {
    private static final int MAX_COORDINATORS = 1_024;

    /** No coordinator has this token. */
    private static final long SKIPPED = 0;

    private final NavigableMap<Long, Long> byFirstEpoch = new TreeMap<>();

    void began(long epochBefore, long epoch, long token) {
        if (epoch > epochBefore + 1) {
            byFirstEpoch.put(epochBefore + 1, SKIPPED);
        }
        if (!of(epoch).equals(OptionalLong.of(token))) {
            byFirstEpoch.put(epoch, token);
        }
        if (byFirstEpoch.size() > MAX_COORDINATORS) {
            byFirstEpoch.pollFirstEntry();
        }
    }

    /** For a committed epoch. Empty if it is forgotten. */
    OptionalLong of(long epoch) {
        var floor = byFirstEpoch.floorEntry(epoch);
        return floor == null ? OptionalLong.empty() : OptionalLong.of(floor.getValue());
    }

    void addTo(PoolSnapshot.Builder snapshot) {
        snapshot.addAllFirstEpochs(byFirstEpoch.keySet()).addAllFirstEpochTokens(byFirstEpoch.values());
    }

    void restore(PoolSnapshot snapshot) {
        byFirstEpoch.clear();
        for (int i = 0; i < snapshot.getFirstEpochsCount(); i++) {
            byFirstEpoch.put(snapshot.getFirstEpochs(i), snapshot.getFirstEpochTokens(i));
        }
    }
}
