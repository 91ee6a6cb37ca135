package tidewell.catalog.hosting;

import tidewell.catalog.directory.NodeCensus;

/** Whether this node's disk is to be given up. A full or hung disk has as long to recover as a silent node. */
public final class DiskWatch {
    private static final long STUCK_MILLIS = 2_000;

    /** Only a busy log shows the fault, and the quiet ones must still follow once those have moved. */
    private static final long DOUBTED_MILLIS = 30_000;

    private long deadUntilMillis = Long.MIN_VALUE;

    /** @param unwrittenMillis how long the oldest write of any of the node's logs has waited */
    public boolean isDead(long unwrittenMillis, long nowMillis) {
        if (unwrittenMillis >= (nowMillis < deadUntilMillis ? STUCK_MILLIS : NodeCensus.DEAD_MILLIS)) {
            deadUntilMillis = nowMillis + DOUBTED_MILLIS;
        }
        return nowMillis < deadUntilMillis;
    }
}
