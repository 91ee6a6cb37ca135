package tidewell.replication;

import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import tidewell.protocol.Loop;
import tidewell.replication.format.Envelope;

/**
 * Decides when this replica may stand or vote. Raft is safe under any loss of messages, so it works by dropping them.
 */
final class Elections {
    /** The other replicas leave the first founder this long to stand, so that a node leads the groups meant for it. */
    static final long HEAD_START_MILLIS = 1_000;

    /** After voting, a replica leaves the candidate this long to win. */
    private static final long AFTER_VOTE_MILLIS = 300;

    /** A candidate's patience doubles with each failure, up to this many times, so that slow disks can still vote. */
    private static final int MAX_DOUBLINGS = 4;

    private final RaftNodeImpl node;
    private final Store store;
    private final RaftTime time;
    private final Loop loop;
    private final boolean damaged;
    private Position floor;
    private long quietUntilMillis;
    private int failures;

    Elections(RaftNodeImpl node, Store store, RaftTime time, Loop loop, Position floor, boolean damaged) {
        this.node = node;
        this.store = store;
        this.time = time;
        this.loop = loop;
        this.floor = floor;
        this.damaged = damaged;
    }

    Position floor() {
        return floor;
    }

    /** Each full round of answers gives a floor that is safe by itself, so the lowest will do. */
    void lowerFloor(Position heard) {
        floor = heard.reaches(floor) ? floor : heard;
    }

    boolean reachesFloor() {
        return Codec.position(node.state().log().lastLogOrSnapshotEntry()).reaches(floor);
    }

    private boolean mayStand() {
        return reachesFloor() && node.state().isVotingMember(node.getLocalEndpoint());
    }

    void keepQuiet(long millis) {
        quietUntilMillis = Math.max(quietUntilMillis, time.runMillis() + millis);
    }

    boolean admits(Envelope incoming) {
        return switch (incoming.getKindCase()) {
            case PRE_VOTE, VOTE_UNLESS_LED ->
                Envelopes.position(incoming).reaches(floor) && (!damaged || reachesFloor());
            case PRE_VOTE_GRANTED, TAKE_OVER -> mayStand();
            default -> true;
        };
    }

    /** A replica whose disk is behind could not record its own vote. */
    boolean mayCanvass() {
        return mayStand() && store.idle() && time.runMillis() >= quietUntilMillis;
    }

    void received(Envelope incoming) {
        if (incoming.hasAppendWithCommitIndex() || node.state().role() == RaftRole.LEADER) {
            failures = 0;
        }
        // MicroRaft ignores the term in a refusal. Of two survivors, the one with the longer log and the lower term
        // would be refused for its term for ever, and the other for its log.
        if (incoming.hasPreVoteGranted() && incoming.getTerm() > node.state().term() + 1) {
            node.toFollower(incoming.getTerm());
        }
    }

    void sent(Envelope outgoing) {
        if (outgoing.getVoteGranted()) {
            keepQuiet(AFTER_VOTE_MILLIS);
        }
    }

    /**
     * Ends a candidacy that has not won in time. MicroRaft would stand again without a pre-vote, and a candidate that
     * was cut off would come back with a term that deposes the leader.
     */
    void limitCandidacy(long patienceMillis) {
        int term = node.state().term();
        Runnable giveUp = () -> {
            if (node.state().role() == RaftRole.CANDIDATE && node.state().term() == term) {
                failures++;
                node.toFollower(term);
                node.runPreVote();
            }
        };
        store.whenDurable(() -> loop.schedule(giveUp, patienceMillis << Math.min(failures, MAX_DOUBLINGS)));
    }
}
