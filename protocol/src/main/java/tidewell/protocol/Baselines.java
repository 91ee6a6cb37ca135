package tidewell.protocol;

import tidewell.protocol.log.AllocationOrBuilder;
import tidewell.protocol.log.PoolSettings;

/** What the writer and the readers of a pool's declared baselines agree on. */
public final class Baselines {
    public static final int LONGEST_LEAD_SECONDS = 300;

    /** A second's baseline is logged so long before it is announced, which carries the announcements through a failover. */
    public static final int LOGGED_EARLY_SECONDS = 10;

    private Baselines() {}

    /** The doubt of houses that nothing shows: all that was declared may stop, and as much as is sold may start. */
    public static long unreadWatts(long declaredWatts, PoolSettings pool) {
        return Math.abs(declaredWatts) + pool.getSoldW();
    }

    /** The part of a revision's scheduled power that is the desk's energy schedule. */
    public static long tradedWatts(AllocationOrBuilder revision) {
        return revision.getScheduledW() - revision.getBaselineCorrectionW();
    }
}
