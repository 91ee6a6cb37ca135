package tidewell.replication.raft;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tidewell.replication.format.Envelope;
import tidewell.replication.liveness.PeerTie;
import tidewell.replication.liveness.RaftTime;
import tidewell.replication.liveness.RoundTrip;
import tidewell.replication.model.EnvelopeSender;
import tidewell.replication.model.Envelopes;
import tidewell.replication.model.Peer;
import tidewell.replication.model.Position;
import tidewell.replication.model.RaftCodec;

/**
 * Decides what a leader sends each follower, and when. MicroRaft would send nothing to a follower that owes it a reply,
 * repeat a request that is only slow, and tell of a commit twice.
 */
public final class Followers {
    /** The log is no longer kept for a follower that has been silent for this long. */
    private static final long GONE_MILLIS = 3_000;

    /** On quicker links, and with a quick disk, it is cheaper to wait for the answer, and send all that has come since in one request. */
    private static final long SEND_AHEAD_FROM_MILLIS = 10;

    /** Of all that is unanswered. A follower that is further behind is limited by its wire or disk, not by the delay. */
    private static final int MAX_AHEAD_ENTRIES = 64;

    private static final long MAX_AHEAD_BYTES = 2 << 20;

    /** More would hold up the first entry for longer than a request of their own costs. */
    private static final long MAX_GATHERED_BYTES = 32 << 10;

    /** @param lastIndex where the log ended when the request was made */
    private record Held(RaftEndpoint peer, Envelope request, long lastIndex) {}

    private final RaftNodeImpl node;
    private final RaftState state;
    private final RaftTime time;
    private final RoundTrip roundTrip;
    private final EnvelopeSender sender;
    private final Map<RaftEndpoint, FollowerProgress> progressByPeer = new HashMap<>();
    private final List<Held> held = new ArrayList<>();
    private boolean gathering;

    Followers(RaftNodeImpl node, RaftTime time, RoundTrip roundTrip, EnvelopeSender sender) {
        this.roundTrip = roundTrip;
        this.node = node;
        this.state = node.state();
        this.time = time;
        this.sender = sender;
    }

    /**
     * Takes MicroRaft's requests. They promise nothing, so they travel while the leader's own disk syncs. One with no
     * flow number is empty, and is left to {@link #keepInTouch}.
     */
    void send(RaftEndpoint peer, Envelope request) {
        if (gathering) {
            held.add(new Held(peer, request, state.log().lastLogOrSnapshotIndex()));
            return;
        }
        FollowerProgress progress = progressOf(peer);
        if (progress != null && request.getFlow() != 0) {
            Envelope rest = progress.withoutWhatWentAhead(request);
            progress.opened(rest);
            send(peer, progress, rest);
        }
    }

    /** MicroRaft sends the first entry at once, and the rest only after its answer. Here they all go in the first request. */
    public void gather(Runnable proposals) {
        gathering = true;
        proposals.run();
        gathering = false;
        held.forEach(each -> send(each.peer(), withLaterEntries(each)));
        held.clear();
    }

    private Envelope withLaterEntries(Held early) {
        var log = state.log();
        Envelope request = early.request();
        boolean hadAll =
                !request.hasSnapshot() && request.getLogIndex() + request.getEntriesCount() == early.lastIndex();
        if (!hadAll || !log.containsLogEntry(early.lastIndex() + 1)) {
            return request;
        }
        var later = log.getLogEntriesBetween(early.lastIndex() + 1, log.lastLogOrSnapshotIndex());
        if (later.stream().mapToLong(RaftCodec::bytes).sum() > MAX_GATHERED_BYTES) {
            return request;
        }
        Envelope.Builder longer = request.toBuilder();
        later.forEach(entry -> longer.addEntries(RaftCodec.item(entry)));
        return longer.build();
    }

    /** Ends a step. Followers learn of a commit at once, since it is they who send the commands. */
    void keepInTouch(List<PeerTie> ties, long logState) {
        long tickNumber = time.tickNumber();
        for (PeerTie tie : ties) {
            var peer = new Peer(tie.neighbour.node);
            FollowerProgress progress = progressOf(peer);
            if (progress != null) {
                boolean heartbeatDue =
                        tickNumber >= progress.heartbeatTick() && !tie.agreesOn(stateFor(progress, logState));
                keepInTouch(peer, progress, heartbeatDue);
                tie.leads(stateFor(progress, logState), progress.heartbeatTick());
            }
        }
    }

    private long stateFor(FollowerProgress progress, long logState) {
        return progress.open() || progress.follower.matchIndex() < state.log().lastLogOrSnapshotIndex()
                ? PeerTie.UNSETTLED
                : logState;
    }

    private void keepInTouch(RaftEndpoint peer, FollowerProgress progress, boolean heartbeatDue) {
        boolean wasOpen = progress.open();
        if (heartbeatDue && !wasOpen) {
            node.sendAppendEntriesRequest(peer);
        }
        boolean asked = sendAhead(peer, progress) || progress.open() != wasOpen;
        long committedIndex = Math.min(state.commitIndex(), progress.reachIndex());
        if (heartbeatDue && !asked) {
            // With no request open, it names the leader's last entry, so that a follower which has lost it says so.
            var heartbeat = progress.open()
                    ? emptyAppend(committedIndex).setFlow(progress.heartbeatFlow())
                    : emptyAppend(progress.follower.nextIndex() - 1);
            send(peer, progress, heartbeat.build());
            progress.nextProbe()
                    .ifPresent(
                            flow -> send(peer, progress, heartbeat.setFlow(flow).build()));
        } else if (committedIndex > progress.toldCommitIndex()) {
            send(
                    peer,
                    progress,
                    emptyAppend(committedIndex).setWantsNoReply(true).build());
        }
    }

    void answeredBeat(int member, long sentMillis) {
        FollowerProgress progress = progressOf(new Peer(member));
        if (progress != null) {
            progress.answeredBeat(sentMillis);
        }
    }

    /** Without this, an entry that comes while a request is open would take up to two round trips to commit. */
    private boolean sendAhead(RaftEndpoint peer, FollowerProgress progress) {
        var log = state.log();
        long lastIndex = log.lastLogOrSnapshotIndex();
        long heldIndex = progress.follower.matchIndex();
        long sentIndex = progress.reachIndex();
        if (!progress.maySendAhead()
                || sentIndex >= lastIndex
                || sentIndex < heldIndex
                || (roundTrip.millis() < SEND_AHEAD_FROM_MILLIS && !progress.isSlow())
                || lastIndex - heldIndex > MAX_AHEAD_ENTRIES
                || !log.containsLogEntry(heldIndex)
                || log.getLogEntriesBetween(heldIndex + 1, lastIndex).stream()
                                .mapToLong(RaftCodec::bytes)
                                .sum()
                        > MAX_AHEAD_BYTES) {
            return false;
        }
        Envelope.Builder request = emptyAppend(sentIndex);
        log.getLogEntriesBetween(sentIndex + 1, lastIndex).forEach(entry -> request.addEntries(RaftCodec.item(entry)));
        progress.wentAhead(lastIndex);
        send(peer, progress, request.build());
        return true;
    }

    /** Notes a reply, and gives what to hand to MicroRaft for it. */
    Envelope answered(int from, Envelope reply) {
        FollowerProgress progress = progressOf(new Peer(from));
        if (progress == null || reply.getTerm() != state.term()) {
            return reply;
        }
        progress.answered(reply);
        if (reply.hasMismatchAtNextIndex()) {
            return rewind(progress.follower, reply);
        }
        long countedIndex = reply.hasAppended() ? counted(new Peer(from), reply.getLogIndex()) : reply.getLogIndex();
        if (countedIndex == reply.getLogIndex()) {
            return reply;
        }
        // The follower is still sent what comes after all that it has.
        progress.follower.matchIndex(Math.max(progress.follower.matchIndex(), countedIndex));
        progress.follower.nextIndex(Math.max(progress.follower.nextIndex(), reply.getLogIndex() + 1));
        return reply.toBuilder().setLogIndex(countedIndex).build();
    }

    /** Called in the step that appended a roster, before anything is counted under it. */
    void rosterAppended() {
        for (RaftEndpoint peer : state.remoteVotingMembers()) {
            FollowerProgress progress = progressOf(peer);
            if (progress != null) {
                progress.follower.matchIndex(counted(peer, progress.follower.matchIndex()));
            }
        }
    }

    /**
     * How much of a follower's log counts toward a commit. MicroRaft counts a learner's from the moment that its promotion is appended. But until the learner holds the promotion, a restart takes it for a learner, whose log sets no floor.
     */
    private long counted(RaftEndpoint peer, long heldIndex) {
        var roster = state.effectiveGroupMembers();
        boolean unawareOfItsVote = heldIndex < roster.getLogIndex()
                && roster.getVotingMembers().contains(peer)
                && !state.committedGroupMembers().getVotingMembers().contains(peer);
        // A roster never comes first, and MicroRaft sends no entries to a follower of which nothing counts.
        return unawareOfItsVote ? Math.min(heldIndex, Math.max(1, state.commitIndex())) : heldIndex;
    }

    /** How long this member has owed an answer. */
    long unansweredMillis(int member, long untilMillis) {
        FollowerProgress progress = progressOf(new Peer(member));
        return progress == null ? 0 : progress.unansweredMillis(untilMillis);
    }

    /** How long a majority of the voters has owed an answer. MicroRaft would count learners, and the leader's own stalls. */
    long unansweredMillis(long untilMillis) {
        List<Integer> voters = Peer.nodesOf(state.effectiveGroupMembers().getVotingMembers());
        return voters.stream()
                .mapToLong(voter -> unansweredMillis(voter, untilMillis))
                .sorted()
                .toArray()[voters.size() / 2];
    }

    /** How much of the leader's log the node has on disk, or 0 if that is not known. */
    long matchIndex(int member) {
        FollowerProgress progress = progressOf(new Peer(member));
        return progress == null ? 0 : progress.follower.matchIndex();
    }

    /** For each follower that answers, the entry that its next append must follow. */
    LongStream neededIndexes() {
        return state.remoteMembers().stream()
                .map(this::progressOf)
                .filter(Objects::nonNull)
                .filter(progress -> progress.unansweredMillis(time.runMillis()) < GONE_MILLIS)
                .mapToLong(progress -> progress.follower.nextIndex() - 1);
    }

    /**
     * Lets the leader go back to where the follower's log ends. MicroRaft goes back one entry for each round trip, and
     * never behind what a follower has acknowledged, which a follower on an empty or old disk no longer has.
     */
    private static Envelope rewind(FollowerState follower, Envelope refusal) {
        long refusedNext = refusal.getMismatchAtNextIndex();
        if (refusedNext != follower.nextIndex()) {
            return refusal;
        }
        follower.matchIndex(0);
        long next = Math.min(refusedNext, refusal.getLogIndex() + 2);
        follower.nextIndex(next);
        return refusal.toBuilder().setMismatchAtNextIndex(next).build();
    }

    /** It follows the entry at {@code index}, or the snapshot if that has replaced the entry. */
    private Envelope.Builder emptyAppend(long index) {
        var log = state.log();
        Position after = RaftCodec.position(log.containsLogEntry(index) ? log.getLogEntry(index) : log.snapshotEntry());
        return Envelopes.at(after.term(), after.index())
                .setTerm(state.term())
                .setAppendWithCommitIndex(state.commitIndex());
    }

    private void send(RaftEndpoint peer, FollowerProgress progress, Envelope request) {
        progress.sent(request);
        sender.send(Peer.nodeOf(peer), request);
    }

    /** There is none unless this replica leads the peer. */
    @SuppressWarnings("ReferenceEquality") // There is one FollowerState for each member in each term led.
    private @Nullable FollowerProgress progressOf(RaftEndpoint peer) {
        LeaderState leading = state.leaderState();
        FollowerState follower = leading == null ? null : leading.getFollowerStateOrNull(peer);
        if (follower == null || peer.equals(Peer.NOBODY)) {
            return null;
        }
        return progressByPeer.compute(
                peer, (_, old) -> old != null && old.follower == follower ? old : new FollowerProgress(follower, time));
    }
}
