package tidewell.replication;

import io.microraft.impl.state.FollowerState;
import tidewell.replication.format.Envelope;
import tidewell.replication.format.LogItem;

/** What has passed between a leader and one follower in one term. MicroRaft keeps one request open at a time. */
final class FollowerProgress {
    /** A smaller request costs little to repeat, and is not overtaken by a later heartbeat. */
    private static final int LARGE_BYTES = 64 << 10;

    private static final long LEAST_ALLOWANCE_MILLIS = 1_000;

    /** A link of 32 kB/s carries the largest request in this time. Copies that come faster than they leave would fill it. */
    private static final long MOST_ALLOWANCE_MILLIS = 128_000;

    /** A heartbeat goes at the second tick after the last message that asked for an answer. */
    private static final int HEARTBEAT_TICKS = 2;

    private static final long NEVER = Long.MAX_VALUE;

    final FollowerState follower;

    private final RaftTime time;
    private long flow;
    private long reachIndex;
    private long aheadIndex;
    private boolean inStep;
    private long largeSentMillis = NEVER;
    private long allowanceMillis = LEAST_ALLOWANCE_MILLIS;
    private long toldCommitIndex;
    private boolean toldOfRest;
    private long askedTick;
    private long unansweredSinceMillis = NEVER;

    FollowerProgress(FollowerState follower, RaftTime time) {
        this.follower = follower;
        this.time = time;
        askedTick = time.tickNumber() - HEARTBEAT_TICKS;
    }

    /** MicroRaft sends the follower nothing more until the request is answered. */
    boolean open() {
        return follower.isRequestBackoffSet();
    }

    void opened(Envelope request) {
        flow = request.getFlow();
        inStep = !request.hasSnapshot();
        reachIndex = request.getLogIndex() + request.getEntriesCount();
        largeSentMillis = request.getSerializedSize() >= LARGE_BYTES ? time.runMillis() : NEVER;
        toldCommitIndex = 0;
    }

    /** Entries may follow the open request without waiting, unless the follower has refused something since. */
    boolean maySendAhead() {
        return open() && inStep;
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
        toldOfRest = request.getResting();
        if (!request.getWantsNoReply()) {
            askedTick = time.tickNumber();
            unansweredSinceMillis = Math.min(unansweredSinceMillis, time.runMillis());
        }
    }

    void answered(Envelope reply) {
        if (reply.hasMismatchAtNextIndex()) {
            aheadIndex = 0;
            inStep = false;
        }
        unansweredSinceMillis = NEVER;
        if (largeSentMillis != NEVER && reply.getFlow() == flow) {
            if (time.runMillis() - largeSentMillis < allowanceMillis / 4) {
                allowanceMillis = Math.max(LEAST_ALLOWANCE_MILLIS, allowanceMillis / 2);
            }
            largeSentMillis = NEVER;
            // News of a commit may have overtaken the entries, and meant nothing then.
            toldCommitIndex = 0;
        }
    }

    /**
     * The answer to a heartbeat with the open request's flow number closes that request, so that it is made again if it
     * was lost. A large one may be merely slow, and a copy would slow it further, so it has its allowance first.
     */
    long heartbeatFlow() {
        if (largeSentMillis != NEVER) {
            if (time.runMillis() - largeSentMillis < allowanceMillis) {
                return 0;
            }
            largeSentMillis = NEVER;
            allowanceMillis = Math.min(MOST_ALLOWANCE_MILLIS, allowanceMillis * 2);
        }
        return flow;
    }

    /** What was on its way is lost, so there is nothing to wait for. */
    void disconnected() {
        largeSentMillis = NEVER;
        allowanceMillis = LEAST_ALLOWANCE_MILLIS;
    }

    boolean heartbeatDue(long tickNumber) {
        return tickNumber - askedTick >= HEARTBEAT_TICKS || toldOfRest != (time.pace() == RaftTime.Pace.RESTING);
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
