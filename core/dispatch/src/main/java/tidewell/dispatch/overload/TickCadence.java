package tidewell.dispatch.overload;

import java.util.OptionalLong;

/**
 * Keeps a replica's ticks in step with the operator's targets. Followers tick first, so that the reports which they
 * relay are fresh at the coordinator's tick, and both are done when a target arrives. Pools that share an operator
 * tick together, so their messages share the cost of waking a thread. Stretched ticks are too much work to do at once,
 * so pools take turns.
 */
public final class TickCadence {

    private static final int FOLLOWER_LEAD_MILLIS = 50;
    private static final int COORDINATOR_LEAD_MILLIS = 30;

    /** Pools' estimates of one due time differ a little. Rounded to this, most agree. */
    private static final int GRAIN_MILLIS = 10;

    private static final int TURN_MILLIS = 40;

    /** The longest ticks thus leave the first half second after a target to it. */
    private static final int MOST_TURNS = 10;

    /** The ticks of one round lie within this. */
    public static final int SPREAD_MILLIS = FOLLOWER_LEAD_MILLIS - COORDINATOR_LEAD_MILLIS + 2 * GRAIN_MILLIS;

    private TickCadence() {}

    /** From now to the next tick. It is never more than a tick, since the last call for a target counts on that. */
    public static long gapMillis(
            long nowMillis, OptionalLong dueMillis, boolean coordinating, int stretchMillis, String pool) {
        long beatMillis = Math.floorDiv(dueMillis.orElse(0), GRAIN_MILLIS) * GRAIN_MILLIS;
        int turns = Math.clamp((stretchMillis - TickLength.USUAL_MILLIS) / TURN_MILLIS, 1, MOST_TURNS);
        long turn = Math.floorMod(pool.hashCode(), turns);
        // With turns, followers tick with the coordinators of the turn before, and their relays have time to wait for a
        // round.
        int followerLeadMillis = turns == 1 ? FOLLOWER_LEAD_MILLIS : COORDINATOR_LEAD_MILLIS + TURN_MILLIS;
        long tickMillis =
                beatMillis - turn * TURN_MILLIS - (coordinating ? COORDINATOR_LEAD_MILLIS : followerLeadMillis);
        long lengthMillis = (long) TickLength.USUAL_MILLIS + stretchMillis;
        return lengthMillis - Math.floorMod(nowMillis - tickMillis, lengthMillis);
    }
}
