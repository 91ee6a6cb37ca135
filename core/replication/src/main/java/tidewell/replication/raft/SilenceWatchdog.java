package tidewell.replication.raft;

import static tidewell.replication.liveness.RaftTime.TICK_MILLIS;

import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.HeartbeatTask;
import java.util.Random;
import tidewell.protocol.Loop;
import tidewell.replication.format.Envelope;
import tidewell.replication.liveness.Neighbour;
import tidewell.replication.liveness.OnDemandTicker;
import tidewell.replication.liveness.PeerTie;
import tidewell.replication.liveness.RaftTime;
import tidewell.replication.liveness.RoundTrip;
import tidewell.replication.liveness.SilenceLimit;
import tidewell.replication.model.Envelopes;
import tidewell.replication.model.Peer;
import tidewell.replication.storage.LogStore;

/**
 * Acts on silence: a follower stands, and a leader steps down. A timer waits in the loop as messages do, so silence is
 * counted up to when the timer was due. What came later may still be unread.
 */
final class SilenceWatchdog {
    /** Parts the followers who lost their leader together. Those who still meet settle it in {@link Elections}. */
    private static final long MAX_JITTER_MILLIS = 20;

    /** Longer than the longest round trip, since a link that turns slow at once leaves the leader that long unanswered. */
    private static final long LEADER_PATIENCE_MILLIS = 1_100;

    /** A leader whose majority has been silent for longer keeps watch. */
    private static final long LEADER_CALM_MILLIS = 400;

    private final RaftNodeImpl node;
    private final RaftState state;
    private final Elections elections;
    private final Followers followers;
    private final RaftTime time;
    private final RoundTrip roundTrip;
    private final Loop loop;
    private final LogStore store;
    private final Random random;
    private final SilenceLimit patience;
    private long leaderHeardMillis;
    private boolean leaderDisconnected;
    private long tickedMillis;

    SilenceWatchdog(
            RaftNodeImpl node, Elections elections, Followers followers, RaftEngine.Parts parts, Random random) {
        this.node = node;
        this.state = node.state();
        this.elections = elections;
        this.followers = followers;
        this.time = parts.time();
        this.roundTrip = parts.roundTrip();
        this.loop = parts.loop();
        this.store = parts.store();
        this.random = random;
        patience = new SilenceLimit(time.runMillis());
    }

    /** A follower backs no other candidate while it has patience left with its leader. */
    boolean admits(int from, Envelope incoming) {
        if (!incoming.hasPreVote() || from == Peer.nodeOf(state.leader()) || !follows()) {
            return true;
        }
        if (patienceLeftMillis() <= 0) {
            giveUpOnLeader();
            return true;
        }
        // MicroRaft refuses by itself for that long, and its refusal tells the candidate the term.
        return !node.isLeaderHeartbeatTimeoutElapsed();
    }

    void received(Envelope incoming) {
        boolean request = Envelopes.isRequest(incoming);
        if (request || Envelopes.isReply(incoming)) {
            long nowMillis = time.runMillis();
            patience.heard(incoming.getTerm(), nowMillis, Long.MAX_VALUE);
            if (request && incoming.getTerm() == state.term()) {
                leaderHeardMillis = nowMillis;
                leaderDisconnected = false;
            }
        }
    }

    /** A beat does to a follower what a heartbeat that brings no news would. */
    void vouchedFor(PeerTie tie, Neighbour.Arrival beat) {
        long ranMillis = beat.heardMillis() - OnDemandTicker.BUSY_MILLIS;
        heard(tie, beat);
        if (tie.side == PeerTie.Side.FOLLOWS) {
            leaderHeardMillis = Math.max(leaderHeardMillis, ranMillis);
            leaderDisconnected = false;
            if (state.leader() == null) {
                node.leader(new Peer(tie.neighbour.node));
            }
            node.leaderHeartbeatReceived();
        }
    }

    void heard(PeerTie tie, Neighbour.Arrival beat) {
        patience.heard(tie.term, tie.spokeMillis(beat), tie.takeLongestGapMillis() + OnDemandTicker.BUSY_MILLIS);
    }

    long leaderHeardMillis() {
        return leaderHeardMillis;
    }

    /** If only this replica lost its connection, the others refuse it, and the leader's next message wins it back. */
    void disconnected(int member) {
        if (follows() && member == Peer.nodeOf(state.leader())) {
            leaderDisconnected = true;
            standIfLeaderless();
        }
    }

    void tick(long lateMillis) {
        long nowMillis = time.runMillis();
        long dueMillis = Math.min(nowMillis, tickedMillis + TICK_MILLIS);
        tickedMillis = nowMillis;
        patience.woke(lateMillis, nowMillis);
        if (state.leaderState() == null) {
            watchLeader();
        } else if (followers.unansweredMillis(dueMillis)
                >= Math.max(LEADER_PATIENCE_MILLIS, patience.millis(nowMillis) - TICK_MILLIS)
                        + roundTrip.millis()
                        + time.queueMillis()) {
            node.toFollower(state.term());
        }
    }

    /** Nothing is left to watch but what the failure detector watches too. */
    boolean isCalm() {
        return state.leaderState() == null
                ? follows()
                : followers.unansweredMillis(time.runMillis()) < LEADER_CALM_MILLIS;
    }

    private boolean follows() {
        return state.leaderState() == null
                && state.leader() != null
                && state.committedGroupMembers().isKnownMember(state.leader());
    }

    private void watchLeader() {
        long leftMillis = follows() ? Math.max(0, patienceLeftMillis()) : 0;
        if (leftMillis < 2 * TICK_MILLIS) {
            long delayMillis = leftMillis + random.nextLong(1, MAX_JITTER_MILLIS);
            long dueMillis = time.realMillis() + delayMillis;
            loop.schedule(
                    () -> {
                        patience.woke(time.realMillis() - dueMillis, time.runMillis());
                        standIfLeaderless();
                    },
                    delayMillis);
        }
    }

    private void standIfLeaderless() {
        // A sole voter elects itself without a message to drop, even if it is only replaying a roster of long ago.
        // It then commits its whole log, synced or not.
        boolean soleAndBehind = state.leaderElectionQuorumSize() == 1 && !(elections.reachesFloor() && store.idle());
        if (state.leaderState() != null || soleAndBehind || (follows() && patienceLeftMillis() > 0)) {
            return;
        }
        if (follows()) {
            giveUpOnLeader();
        }
        new HeartbeatTask(node).run();
    }

    private void giveUpOnLeader() {
        if (!node.isLeaderHeartbeatTimeoutElapsed()) {
            time.skip(SilenceLimit.WARY_MILLIS);
        }
    }

    /** An election takes three round trips, so on slow links it is worth waiting one more. A slow node would lead no better. */
    private long patienceLeftMillis() {
        long nowMillis = time.runMillis();
        long patienceMillis = Math.max(
                patience.millis(nowMillis),
                (time.stalledWithin(SilenceLimit.WARY_MILLIS) ? SilenceLimit.WARY_MILLIS : SilenceLimit.SHORT_MILLIS)
                        + time.queueMillis());
        return leaderDisconnected ? 0 : leaderHeardMillis + patienceMillis + roundTrip.millis() - nowMillis;
    }
}
