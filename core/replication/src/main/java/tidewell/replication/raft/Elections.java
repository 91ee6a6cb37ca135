package tidewell.replication.raft;

import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.task.HeartbeatTask;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import tidewell.protocol.Loop;
import tidewell.replication.format.Envelope;
import tidewell.replication.liveness.RaftTime;
import tidewell.replication.liveness.RoundTrip;
import tidewell.replication.model.EnvelopeSender;
import tidewell.replication.model.Envelopes;
import tidewell.replication.model.Position;
import tidewell.replication.model.RaftCodec;
import tidewell.replication.model.RaftGroup;
import tidewell.replication.model.RestartRule;
import tidewell.replication.storage.LogStore;

/**
 * Decides when this replica may stand or vote. Raft is safe under any loss of messages, so it works by dropping them.
 */
public final class Elections {
    /** The other replicas leave the first founder this long to stand, so that a node leads the groups meant for it. */
    static final long HEAD_START_MILLIS = 1_000;

    /** After voting, a replica leaves the candidate this long to win. */
    private static final long AFTER_VOTE_MILLIS = 300;

    /** After giving way to a rival, it leaves that one this long to ask for votes. */
    private static final long GIVING_WAY_MILLIS = 150;

    /** An heir turns a rival down once in an election. */
    private static final long GOING_FIRST_EVERY_MILLIS = 3_000;

    /** A candidate's patience doubles with each failure, up to this many times, so that slow disks can still vote. */
    private static final int MAX_DOUBLINGS = 4;

    /** Well within the shortest patience of a candidate. */
    private static final long EXCUSE_AFTER_MILLIS = 80;

    private static final long COMING_VOTE_MILLIS = 1_000;

    private final RaftNodeImpl node;
    private final LogStore store;
    private final RaftTime time;
    private final RoundTrip roundTrip;
    private final Loop loop;
    private final EnvelopeSender sender;
    private final RaftGroup group;
    private final IntSupplier heir;
    private boolean damaged;
    private Position floor;
    private boolean halfDamaged;
    private boolean mostDamaged;
    private long quietUntilMillis;
    private long mayGiveWayMillis;
    private long mayGoFirstMillis;
    private int failures;
    private int termOfComingVote;

    Elections(RaftNodeImpl node, RaftEngine.Parts parts, RestartRule.Outcome outcome, boolean damaged) {
        this.node = node;
        this.store = parts.store();
        this.time = parts.time();
        this.roundTrip = parts.roundTrip();
        this.loop = parts.loop();
        this.sender = parts.sender();
        this.group = parts.group();
        this.heir = parts.heir();
        floor = outcome.floor();
        halfDamaged = outcome.halfDamaged();
        mostDamaged = outcome.mostDamaged();
        this.damaged = damaged;
    }

    public Position floor() {
        return floor;
    }

    /** Each full round of answers gives a floor that is safe by itself, so the lowest will do. */
    void heardAgain(RestartRule.Outcome outcome) {
        floor = outcome.floor().reaches(floor) ? floor : outcome.floor();
        halfDamaged = outcome.halfDamaged();
        mostDamaged = outcome.mostDamaged();
    }

    /** The floor of a damaged majority may lack committed entries, so to reach it shows nothing. */
    public boolean doubtsFloor() {
        return damaged && mostDamaged;
    }

    void acceptDamage() {
        damaged = false;
    }

    boolean hasFloorWithin(Position position) {
        return position.reaches(floor);
    }

    boolean reachesFloor() {
        return last().reaches(floor);
    }

    private Position last() {
        return RaftCodec.position(node.state().log().lastLogOrSnapshotEntry());
    }

    private boolean mayStand() {
        return reachesFloor() && !doubtsFloor() && node.state().isVotingMember(node.getLocalEndpoint());
    }

    void keepQuiet(long millis) {
        quietUntilMillis = Math.max(quietUntilMillis, time.runMillis() + millis);
    }

    /** Whoever it is waiting for needs two round trips besides. */
    private boolean quiet() {
        return time.runMillis() < quietUntilMillis + 2 * roundTrip.millis() + time.queueMillis();
    }

    boolean admits(Envelope incoming) {
        return switch (incoming.getKindCase()) {
            case PRE_VOTE -> mayBack(incoming) && !standsIn(incoming.getTerm());
            case VOTE_UNLESS_LED -> mayBack(incoming);
            case PRE_VOTE_GRANTED -> mayStand() && !quiet();
            case TAKE_OVER -> mayStand();
            default -> true;
        };
    }

    /** A damaged replica that is behind keeps out if it can, so that a damaged majority stops until a person has looked. */
    private boolean mayBack(Envelope incoming) {
        return Envelopes.position(incoming).reaches(floor)
                && !doubtsFloor()
                && (!damaged || halfDamaged || reachesFloor());
    }

    /** MicroRaft would encourage a rival for the very term in which this replica stands. */
    private boolean standsIn(int term) {
        return node.state().role() == RaftRole.CANDIDATE && node.state().term() == term;
    }

    /** A replica whose disk is behind could not record its own vote. */
    boolean mayCanvass() {
        return mayStand() && store.idle() && !quiet();
    }

    void received(int from, Envelope incoming) {
        mostDamaged &= node.state().leader() == null || !reachesFloor();
        if (incoming.hasAppendWithCommitIndex() || node.state().role() == RaftRole.LEADER) {
            failures = 0;
        }
        // MicroRaft ignores the term in a refusal. Of two survivors, the one with the longer log and the lower term
        // would be refused for its term for ever, and the other for its log.
        if (incoming.hasPreVoteGranted() && incoming.getTerm() > node.state().term() + 1) {
            node.toFollower(incoming.getTerm());
        }
        // A rival with a shorter log may have refused this replica a moment before it gave up on the leader itself.
        if (incoming.hasPreVote()
                && node.state().preCandidateState() != null
                && !Envelopes.position(incoming).reaches(last())
                && mayCanvass()) {
            canvass(from);
        }
    }

    /**
     * Of two survivors, the first to give up on the leader is refused, and the second is backed. So the slower node would
     * win every log. The heir therefore answers a rival with a request of its own, but not each time: the rival may hear nothing.
     */
    boolean goesFirst(int from, Envelope incoming) {
        long nowMillis = time.runMillis();
        if (!incoming.hasPreVote()
                || heir.getAsInt() != group.self()
                || nowMillis < mayGoFirstMillis
                || !isLeaderless()
                || incoming.getTerm() != node.state().term() + 1
                || !last().reaches(Envelopes.position(incoming))
                || !mayCanvass()) {
            return false;
        }
        mayGoFirstMillis = nowMillis + GOING_FIRST_EVERY_MILLIS + 6L * roundTrip.millis();
        if (node.state().preCandidateState() == null) {
            new HeartbeatTask(node).run();
        } else {
            canvass(from);
        }
        return true;
    }

    private boolean isLeaderless() {
        return node.state().role() == RaftRole.FOLLOWER
                && (node.state().leader() == null || node.isLeaderHeartbeatTimeoutElapsed());
    }

    private void canvass(int member) {
        sender.send(
                member,
                Envelopes.at(last().term(), last().index())
                        .setTerm(node.state().term() + 1)
                        .setPreVote(Envelopes.EMPTY)
                        .build());
    }

    void sent(int to, Envelope outgoing) {
        if (outgoing.getVoteGranted()) {
            keepQuiet(AFTER_VOTE_MILLIS);
        } else if (outgoing.getPreVoteGranted() && rank(to) > rank(group.self())) {
            giveWay();
        }
    }

    /**
     * Two who canvass at once would back each other, and then split the vote. So one gives way, but not for ever: the other may be one that hears nothing.
     */
    private void giveWay() {
        long nowMillis = time.runMillis();
        if (nowMillis >= mayGiveWayMillis) {
            keepQuiet(GIVING_WAY_MILLIS);
            mayGiveWayMillis = nowMillis + 3 * (GIVING_WAY_MILLIS + 2 * roundTrip.millis());
        }
    }

    /** The heir comes first. The others' order differs from group to group. */
    private long rank(int member) {
        return member == heir.getAsInt()
                ? Long.MAX_VALUE
                : new SplittableRandom((long) group.name().hashCode() << Integer.SIZE | member).nextLong();
    }

    /** A candidate that gave up on a slow disk would only wait for it again, in the next term. */
    void excuseIfHeld(int candidate, int term) {
        loop.schedule(
                () -> {
                    if (store.lagMillis() >= EXCUSE_AFTER_MILLIS) {
                        sender.send(
                                candidate,
                                Envelope.newBuilder()
                                        .setTerm(term)
                                        .setVoteAwaitsDisk(Envelopes.EMPTY)
                                        .build());
                    }
                },
                EXCUSE_AFTER_MILLIS + 1);
    }

    void voteIsComing(int term) {
        termOfComingVote = Math.max(termOfComingVote, term);
    }

    /**
     * Ends a candidacy that has not won in time. MicroRaft would stand again without a pre-vote, and a candidate that
     * was cut off would come back with a term that deposes the leader.
     */
    void limitCandidacy(long patienceMillis) {
        int term = node.state().term();
        Runnable giveUp = () -> {
            if (standsIn(term)) {
                failures++;
                node.toFollower(term);
                node.runPreVote();
            }
        };
        store.whenDurable(() -> loop.schedule(
                () -> {
                    if (termOfComingVote == term) {
                        loop.schedule(giveUp, COMING_VOTE_MILLIS);
                    } else {
                        giveUp.run();
                    }
                },
                (patienceMillis << Math.min(failures, MAX_DOUBLINGS)) + 2 * roundTrip.millis() + time.queueMillis()));
    }
}
