package tidewell.dispatch.overload;

import tidewell.protocol.Shards;

/**
 * Whether one node's followers keep planners too. A node with many units could not make those of its large logs within a fence wait, if
 * it had to take over. Any thread may use it. See journal/bugs/L62-slow-takeover.md.
 */
public final class StandbyPolicy {
    /** One thread makes the planners of so many in under a second. */
    private static final int MOST_UNITS_WITHOUT = Shards.MAX_UNITS_IN_ONE_LOG;

    /** A smaller log's planner is made in a quarter of a second, and keeping it would add over half to what the log costs. */
    public static final int LEAST_UNITS_OF_A_LOG = 15_000;

    /** Making them then takes a sixth of a core, and what each adds to the load shows before the next is begun. */
    private static final int UNITS_A_MILLISECOND = 10;

    /** Well below the lateness at which work is shed, so that the last planner to be begun does not cause that. */
    private static final int PUNCTUAL_MILLIS = 10;

    private final CpuStrain strain;
    private long units;
    private long nextMillis = Long.MIN_VALUE;

    StandbyPolicy(CpuStrain strain) {
        this.strain = strain;
    }

    /** The node's replicas have this many more, or fewer. */
    public synchronized void addUnits(int more) {
        units += more;
    }

    /** Whether a follower of so many units is to keep its planner. That is the first work to give way. */
    public synchronized boolean keeps(int ofUnits, long nowMillis) {
        return ofUnits >= LEAST_UNITS_OF_A_LOG
                && units > MOST_UNITS_WITHOUT
                && !strain.sheds(CpuStrain.Work.READING, nowMillis);
    }

    /** Whether a follower of so many units is to begin its planner now. */
    public synchronized boolean admit(int ofUnits, long nowMillis) {
        if (!keeps(ofUnits, nowMillis) || nowMillis < nextMillis || strain.lateMillis() >= PUNCTUAL_MILLIS) {
            return false;
        }
        nextMillis = nowMillis + ofUnits / UNITS_A_MILLISECOND;
        return true;
    }
}
