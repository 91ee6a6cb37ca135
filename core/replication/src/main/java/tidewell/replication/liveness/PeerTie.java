package tidewell.replication.liveness;

import tidewell.replication.liveness.Neighbour.Arrival;

/**
 * What one replica has to do with one peer, for one term. The replica writes its side here, and the {@link FailureDetector} the
 * peer's, so neither wakes the other while all is well.
 */
public final class PeerTie {
    /** The state of a leader that has more to say to this follower. */
    public static final long UNSETTLED = 0;

    /** The state of a replica that has left the term, or its office. It says so for a while, to show that it was only slow. */
    private static final long RETIRED = 1;

    /** A tick before the follower's shortest patience ends. */
    private static final long LEADER_LATE_MILLIS = SilenceLimit.SHORT_MILLIS - RaftTime.TICK_MILLIS;

    /** Well before a leader would step down. */
    private static final long UNANSWERED_MILLIS = 600;

    /** A leader looks this often whether a silent member is to be removed. */
    private static final int SILENT_TICKS = 10;

    public enum Side {
        FOLLOWS,
        LEADS,
        /** It leads, and the peer is wanted but no member. */
        AWAITS
    }

    public final Neighbour neighbour;
    public final Side side;
    final OnDemandTicker ticker;
    public final int term;
    private final long madeMillis;

    /** A digest of group, lineage and term. A term has one leader, so this serves both ends. */
    final long bond;

    /** A digest of all that a heartbeat and its answer would compare. */
    private volatile long state = UNSETTLED;

    private volatile long heartbeatTick = Long.MIN_VALUE;
    private volatile long leaderHeardMillis;
    private volatile long theirState = UNSETTLED;
    private volatile long longestGapMillis;
    private volatile Arrival vouched = Arrival.NONE;
    private volatile long retiredMillis;
    private long notedMillis;

    PeerTie(Neighbour neighbour, Side side, int term, long bond, OnDemandTicker ticker, long runMillis) {
        madeMillis = runMillis;
        this.term = term;
        this.neighbour = neighbour;
        this.side = side;
        this.bond = bond;
        this.ticker = ticker;
    }

    public long state() {
        return state;
    }

    public void leads(long newState, long nextHeartbeatTick) {
        heartbeatTick = nextHeartbeatTick;
        state = newState;
    }

    public void follows(long newState, long heardMillis) {
        leaderHeardMillis = heardMillis;
        state = newState;
    }

    void retire(long runMillis) {
        retiredMillis = runMillis;
        state = RETIRED;
    }

    boolean hasExpired(long runMillis) {
        return state == RETIRED && runMillis - retiredMillis > SilenceLimit.MOST_MILLIS;
    }

    void undo() {
        neighbour.tiesByBond.remove(bond, this);
    }

    /** A race with {@link #takeLongestGapMillis} may lose one gap, which costs only some caution. */
    void vouchedFor(Arrival arrival, long newState) {
        if (newState == RETIRED && state != RETIRED) {
            return;
        }
        long gapMillis = spokeMillis(arrival) - Math.max(madeMillis, spokeMillis(vouched));
        if (gapMillis > longestGapMillis) {
            longestGapMillis = gapMillis;
        }
        theirState = newState;
        vouched = arrival;
    }

    /** To a leader, a follower that hears nothing is as good as silent. */
    public long spokeMillis(Arrival arrival) {
        return side == Side.FOLLOWS ? arrival.heardMillis() : arrival.echoedMillis();
    }

    /** The last beat that spoke for the peer's replica. */
    public Arrival vouched() {
        return vouched;
    }

    /** True once for each beat. */
    public boolean isNews(Arrival arrival) {
        boolean news = arrival.heardMillis() > notedMillis;
        notedMillis = arrival.heardMillis();
        return news;
    }

    public long takeLongestGapMillis() {
        long gapMillis = longestGapMillis;
        longestGapMillis = 0;
        return gapMillis;
    }

    /** The peer's last beat gave this state, so a heartbeat would tell neither end anything. */
    public boolean agreesOn(long ownState) {
        return ownState != UNSETTLED
                && theirState == ownState
                && vouched.heardMillis() >= neighbour.last().heardMillis();
    }

    boolean needsTick(long tickNumber, long runMillis) {
        if (state == RETIRED) {
            return false;
        }
        if (side == Side.FOLLOWS) {
            return runMillis - Math.max(leaderHeardMillis, vouched.heardMillis() - OnDemandTicker.BUSY_MILLIS)
                    >= LEADER_LATE_MILLIS;
        }
        if (neighbour.isSilent(runMillis)) {
            return Math.floorMod(tickNumber + bond, SILENT_TICKS) == 0;
        }
        return runMillis - neighbour.last().echoMillis() >= UNANSWERED_MILLIS
                || (tickNumber >= heartbeatTick && !agreesOn(state));
    }
}
