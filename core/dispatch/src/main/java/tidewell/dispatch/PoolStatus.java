package tidewell.dispatch;

import java.util.List;
import java.util.Optional;
import tidewell.planner.Figures;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;

/**
 * A pool as one replica sees it.
 *
 * @param ready this replica has caught up, and hears a coordinator
 * @param unstoredUnits units whose newest report holds records that are not yet in the log
 * @param trouble the shortfall or doubt that stands now, or that was told in the last few seconds
 * @param operatorSilent the last target has run out, so the pool is ramping to zero or at rest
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
        Figures figures,
        Optional<Notice> trouble,
        boolean operatorSilent) {}
