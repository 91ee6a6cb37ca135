package tidewell.dispatch;

import java.util.List;
import tidewell.planner.Figures;
import tidewell.protocol.log.PoolSettings;

/**
 * A pool as one replica sees it.
 *
 * @param ready this replica has caught up, and hears a coordinator
 * @param unstoredUnits units whose newest report holds records that are not yet in the log
 */
public record PoolStatus(
        PoolSettings settings,
        long enrolmentVersion,
        List<Integer> replicas,
        int coordinator,
        long token,
        boolean ready,
        long epoch,
        int revision,
        long seq,
        long targetWatts,
        long targetAgeMillis,
        int unstoredUnits,
        Figures figures) {}
