package tidewell.replication;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.model.log.BaseLogEntry;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidewell.replication.format.Envelope;

/** What a leader does for its followers beyond what MicroRaft does. */
final class Followers {
    private final RaftNodeImpl node;
    private final Post post;
    private final Map<Integer, Sent> lastSent = new HashMap<>();

    private record Sent(long flow, long commitIndex) {}

    Followers(RaftNodeImpl node, Post post) {
        this.node = node;
        this.post = post;
    }

    void sent(int follower, Envelope request) {
        if (request.getFlow() != 0) {
            lastSent.put(follower, new Sent(request.getFlow(), request.getAppendWithCommitIndex()));
        }
    }

    /**
     * MicroRaft sends nothing to a follower that owes it a reply. This empty append tells that follower that the
     * leader lives, and what is committed. It carries the flow number of the open request, so if that request or its
     * reply was lost, the reply to this one makes MicroRaft send again.
     */
    void beat(boolean onlyNews) {
        LeaderState leading = node.state().leaderState();
        if (leading == null) {
            return;
        }
        long commitIndex = node.state().commitIndex();
        leading.getFollowerStates().forEach((peer, follower) -> {
            Sent sent = lastSent.get(Peer.nodeOf(peer));
            if (sent != null && follower.isRequestBackoffSet() && (!onlyNews || sent.commitIndex < commitIndex)) {
                beat(Peer.nodeOf(peer), sent.flow, commitIndex);
            }
        });
    }

    /**
     * Lets the leader go back to where the follower's log ends. MicroRaft goes back one entry for each round trip, and
     * never behind what a follower has acknowledged, which a follower on an empty or old disk no longer has.
     *
     * @return the refusal to hand to MicroRaft
     */
    Envelope rewind(int from, Envelope refusal) {
        FollowerState follower = follower(new Peer(from));
        if (follower == null || refusal.getTerm() != node.state().term()) {
            return refusal;
        }
        long refusedNext = refusal.getMismatchAtNextIndex();
        if (refusedNext != follower.nextIndex()) {
            return refusal;
        }
        follower.matchIndex(0);
        long next = Math.min(refusedNext, refusal.getLogIndex() + 2);
        follower.nextIndex(next);
        return refusal.toBuilder().setMismatchAtNextIndex(next).build();
    }

    /** How much of the leader's log the node has on disk, or 0 if that is not known. */
    long matchIndex(int member) {
        FollowerState follower = follower(new Peer(member));
        return follower == null ? 0 : follower.matchIndex();
    }

    private void beat(int follower, long flow, long commitIndex) {
        var log = node.state().log();
        BaseLogEntry committed =
                commitIndex == log.snapshotIndex() ? log.snapshotEntry() : log.getLogEntry(commitIndex);
        lastSent.put(follower, new Sent(flow, commitIndex));
        post.send(
                follower,
                Envelopes.at(committed.getTerm(), commitIndex)
                        .setTerm(node.state().term())
                        .setAppendWithCommitIndex(commitIndex)
                        .setFlow(flow)
                        .build());
    }

    private @Nullable FollowerState follower(RaftEndpoint peer) {
        LeaderState leading = node.state().leaderState();
        return leading == null ? null : leading.getFollowerStateOrNull(peer);
    }
}
