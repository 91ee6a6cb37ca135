package tidewell.dispatch.overload;

import tidewell.protocol.Shards;

/**
 * Whether one node's followers keep planners too. A node with many units could not make them all within a fence wait, if
 * it had to take over. Any thread may use it. See journal/bugs/L62-slow-takeover.md.
 */
public final class StandbyPolicy {
    /** One thread makes the planners of so many in under a second. */
    private static final int MOST_UNITS_WITHOUT = Shards.MAX_UNITS_IN_ONE_LOG;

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

    /** They are the first work to give way. */
    public synchronized boolean areKept(long nowMillis) {
        return units > MOST_UNITS_WITHOUT && !strain.sheds(CpuStrain.Work.READING, nowMillis);
    }

    /** Whether a follower of so many units is to begin its planner now. */
    public synchronized boolean admit(int ofUnits, long nowMillis) {
        if (!areKept(nowMillis) || nowMillis < nextMillis || strain.lateMillis() >= PUNCTUAL_MILLIS) {
            return false;
        }
        nextMillis = nowMillis + ofUnits / UNITS_A_MILLISECOND;
        return true;
    }
}
