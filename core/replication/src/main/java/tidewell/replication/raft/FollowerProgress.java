package tidewell.replication.raft;

import static tidewell.replication.liveness.RaftTime.TICK_MILLIS;

import io.microraft.impl.state.FollowerState;
import java.util.OptionalLong;
import tidewell.replication.format.Envelope;
import tidewell.replication.format.LogItem;
import tidewell.replication.liveness.RaftTime;
import tidewell.replication.model.Envelopes;

/** What has passed between a leader and one follower in one term. MicroRaft keeps one request open at a time. */
final class FollowerProgress {
    /** A wire may carry a request of this size by a slower way than heartbeats. */
    private static final int LARGE_BYTES = 15 << 10;

    private static final long PROBE_GAP_MILLIS = 1_000;

    /** A heartbeat goes at the second tick after the last message that asked for an answer, unless a beat stands for it. */
    private static final int HEARTBEAT_TICKS = 2;

    /** A follower that takes this long to answer has a slow disk, and is taken to have one for a while. */
    private static final long SLOW_ANSWER_MILLIS = 50;

    private static final long SLOW_FOR_MILLIS = 5_000;

    private static final long NEVER = Long.MAX_VALUE;

    final FollowerState follower;

    private final RaftTime time;
    private long flow;
    private long openedMillis;
    private long slowUntilMillis;
    private long reachIndex;
    private long aheadIndex;
    private boolean inStep;
    private long probeDueMillis = NEVER;
    private long toldCommitIndex;
    private long heartbeatTick = Long.MIN_VALUE;
    private long unansweredSinceMillis;

    FollowerProgress(FollowerState follower, RaftTime time) {
        this.follower = follower;
        this.time = time;
        unansweredSinceMillis = time.runMillis();
    }

    /** MicroRaft sends the follower nothing more until the request is answered. */
    boolean open() {
        return follower.isRequestBackoffSet();
    }

    void opened(Envelope request) {
        flow = request.getFlow();
        openedMillis = time.runMillis();
        inStep = !request.hasSnapshot();
        reachIndex = request.getLogIndex() + request.getEntriesCount();
        probeDueMillis = request.getSerializedSize() >= LARGE_BYTES ? time.runMillis() + PROBE_GAP_MILLIS : NEVER;
        toldCommitIndex = 0;
    }

    /** Entries may follow the open request without waiting, unless the follower has refused something since. */
    boolean maySendAhead() {
        return open() && inStep;
    }

    boolean isSlow() {
        long nowMillis = time.runMillis();
        return nowMillis < slowUntilMillis || nowMillis - openedMillis >= SLOW_ANSWER_MILLIS;
    }

    void wentAhead(long index) {
        aheadIndex = index;
        reachIndex = index;
    }

    /** If those entries were lost, the follower refuses this, and the next request has them all. */
    Envelope withoutWhatWentAhead(Envelope request) {
        int sent = Math.clamp(aheadIndex - request.getLogIndex(), 0, request.getEntriesCount());
        if (sent == 0) {
            return request;
        }
        LogItem last = request.getEntries(sent - 1);
        return request.toBuilder()
                .setLogTerm(last.getTerm())
                .setLogIndex(last.getIndex())
                .clearEntries()
                .addAllEntries(request.getEntriesList().subList(sent, request.getEntriesCount()))
                .build();
    }

    void sent(Envelope request) {
        toldCommitIndex = Math.max(toldCommitIndex, Envelopes.commitIndexTold(request));
        if (!request.getWantsNoReply()) {
            heartbeatTick = time.tickNumber() + HEARTBEAT_TICKS + time.queueMillis() / TICK_MILLIS;
            unansweredSinceMillis = Math.min(unansweredSinceMillis, time.runMillis());
        }
    }

    void answered(Envelope reply) {
        if (reply.hasMismatchAtNextIndex()) {
            aheadIndex = 0;
            inStep = false;
        }
        long nowMillis = time.runMillis();
        if (open() && nowMillis - openedMillis >= SLOW_ANSWER_MILLIS) {
            slowUntilMillis = nowMillis + SLOW_FOR_MILLIS;
        }
        // By then it will have been asked again, by a heartbeat or by a beat.
        unansweredSinceMillis = nowMillis + HEARTBEAT_TICKS * TICK_MILLIS;
        if (probeDueMillis != NEVER && reply.getFlow() == flow) {
            probeDueMillis = NEVER;
            // News of a commit may have overtaken the entries, and meant nothing then.
            toldCommitIndex = 0;
        }
    }

    /**
     * The answer to a heartbeat with the open request's flow number closes that request, so that it is made again if it
     * was lost. Such a heartbeat travels behind the request, which it must not do if that is large.
     */
    long heartbeatFlow() {
        return probeDueMillis == NEVER ? flow : 0;
    }

    /** A large request is asked after by a message of its own instead. This is its flow number, if one is due now. */
    OptionalLong nextProbe() {
        if (!open() || time.runMillis() < probeDueMillis) {
            return OptionalLong.empty();
        }
        probeDueMillis = time.runMillis() + PROBE_GAP_MILLIS;
        return OptionalLong.of(flow);
    }

    /** Its node has answered the beat that left at this time. */
    void answeredBeat(long sentMillis) {
        unansweredSinceMillis = Math.max(unansweredSinceMillis, sentMillis + TICK_MILLIS);
    }

    long heartbeatTick() {
        return heartbeatTick;
    }

    /** Where the follower's log ends once it has all that it was sent. */
    long reachIndex() {
        return open() ? reachIndex : follower.matchIndex();
    }

    long toldCommitIndex() {
        return toldCommitIndex;
    }

    long unansweredMillis(long untilMillis) {
        return untilMillis - Math.min(untilMillis, unansweredSinceMillis);
    }
}
