package tidewell.replication;

import static tidewell.replication.RaftTime.CALM_TICK_MILLIS;
import static tidewell.replication.RaftTime.TICK_MILLIS;

import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.HeartbeatTask;
import java.util.Random;
import tidewell.protocol.Loop;
import tidewell.replication.format.Envelope;

/**
 * Acts on silence: a follower stands, and a leader steps down. A timer waits in the loop as messages do, so silence is
 * counted up to when the timer was due. What came later may still be unread.
 */
final class Watchdog {
    /** Parts two followers who lost their leader together, and who would split every vote. */
    private static final long MAX_JITTER_MILLIS = 100;

    private final RaftNodeImpl node;
    private final RaftState state;
    private final Elections elections;
    private final Followers followers;
    private final RaftTime time;
    private final Loop loop;
    private final Random random;
    private final Patience patience = new Patience();
    private long leaderHeardMillis;
    private long tickedMillis;

    Watchdog(RaftNodeImpl node, Elections elections, Followers followers, RaftTime time, Loop loop, Random random) {
        this.node = node;
        this.state = node.state();
        this.elections = elections;
        this.followers = followers;
        this.time = time;
        this.loop = loop;
        this.random = random;
    }

    /** MicroRaft refuses a candidate only within the usual patience. */
    boolean admits(int from, Envelope incoming) {
        return !incoming.hasPreVote()
                || from == Peer.nodeOf(state.leader())
                || !follows()
                || time.runMillis() - leaderHeardMillis < Patience.USUAL_MILLIS
                || patienceLeftMillis() <= 0;
    }

    void received(Envelope incoming) {
        boolean request = Envelopes.isRequest(incoming);
        if (request || Envelopes.isReply(incoming)) {
            long nowMillis = time.runMillis();
            patience.heard(incoming.getTerm(), nowMillis);
            if (request && incoming.getTerm() == state.term()) {
                leaderHeardMillis = nowMillis;
            }
        }
    }

    void tick() {
        long nowMillis = time.runMillis();
        long dueMillis = Math.min(nowMillis, tickedMillis + TICK_MILLIS);
        tickedMillis = nowMillis;
        if (state.leaderState() == null) {
            watchLeader();
        } else if (followers.unansweredMillis(dueMillis) >= patience.millis(nowMillis) - TICK_MILLIS) {
            // The majority was last heard about a tick before the first request that it left unanswered.
            node.toFollower(state.term());
        }
    }

    boolean follows() {
        return state.leaderState() == null
                && state.leader() != null
                && state.committedGroupMembers().isKnownMember(state.leader());
    }

    private void watchLeader() {
        long leftMillis = follows() ? Math.max(0, patienceLeftMillis()) : 0;
        if (leftMillis < CALM_TICK_MILLIS) {
            long heardMillis = leaderHeardMillis;
            loop.schedule(() -> standUnlessHeardAfter(heardMillis), leftMillis + random.nextLong(1, MAX_JITTER_MILLIS));
        }
    }

    private void standUnlessHeardAfter(long heardMillis) {
        // A sole voter elects itself without a message to drop, even if it is only replaying a roster of long ago.
        boolean soleAndBehind = state.leaderElectionQuorumSize() == 1 && !elections.reachesFloor();
        if (state.leaderState() == null && !soleAndBehind && (leaderHeardMillis == heardMillis || !follows())) {
            new HeartbeatTask(node).run();
        }
    }

    private long patienceLeftMillis() {
        long nowMillis = time.runMillis();
        return leaderHeardMillis + patience.millis(nowMillis) - nowMillis;
    }
}
