package tidewell.dispatch.lead;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Attempt;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.verdict.DurableAcceptance;
import tidewell.dispatch.verdict.Notices;
import tidewell.dispatch.wire.AcceptedTarget;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.Notice;

/**
 * The coordinator's waiting room: decides which attempts are new targets, and answers all the others.
 *
 * <p>Only a higher seq makes a new target. A request may have been on its way for any time, so nothing else shows that it
 * was sent after the last one. See journal/decisions/order-of-targets.md.
 */
public final class TargetIntake {
    private static final int MAX_WAITING = 256;

    /**
     * An IEC 104 setpoint leaps over this many seqs if requests that are still on their way over HTTP may bear them, since
     * those must not replace it.
     */
    public static final long LEAP = 1_000_000_000_000L;

    /** A client that numbers its targets by the clock need never ask for the pool's seq. No microsecond before 2096 is this high. */
    public static final long ABOVE_CLOCKS = 4_000 * LEAP;

    /** A mistake cannot take a pool beyond this, so there is always room to count on. */
    private static final long MAX_SEQ_AT_A_JUMP = 1L << 62;

    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final PoolState state;
    private final TargetInForce target;
    private final Notices notices;
    private final DurableAcceptance acceptance;
    private final ControlRoomOrders controlRoom;
    private final List<Attempt> waiting = new ArrayList<>();

    /** The last seq that any coordinator may have told a client over HTTP to go on above. */
    private long toldSeq;

    private boolean hasJudged;

    public TargetIntake(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolState state,
            TargetInForce target,
            Notices notices,
            DurableAcceptance acceptance,
            ControlRoomOrders controlRoom) {
        this.environment = environment;
        this.log = log;
        this.state = state;
        this.target = target;
        this.notices = notices;
        this.acceptance = acceptance;
        this.controlRoom = controlRoom;
    }

    void add(Attempt attempt) {
        Optional<String> absurdity = Offer.absurdity(attempt.targetWatts(), state.settings());
        if (attempt.seq() < 0) {
            attempt.refuse(Answer.Cause.INVALID, "seq is negative: count up from 0 or 1");
        } else if (leavesNoRoom(attempt.seq())) {
            attempt.refuse(
                    Answer.Cause.INVALID,
                    "seq is over %d, which leaves no room to count on: go on from the last one"
                            .formatted(MAX_SEQ_AT_A_JUMP));
        } else if (absurdity.isPresent() && repeated(asLogged(attempt)).isEmpty()) {
            attempt.refuse(Answer.Cause.INVALID, absurdity.get());
        } else if (waiting.size() >= MAX_WAITING) {
            attempt.refuse(Answer.Cause.UNAVAILABLE, "too many targets are waiting for this pool: send fewer");
        } else {
            waiting.add(attempt);
            waiting.sort(Comparator.comparingLong(Attempt::seq));
        }
    }

    private boolean leavesNoRoom(long seq) {
        return seq > PoolState.MAX_SEQ
                || (seq > MAX_SEQ_AT_A_JUMP && seq - state.newestSeq().orElse(0) > LEAP);
    }

    /** The oldest attempt that is a new target or order. No allocation may be in flight, or its seq would be missed. */
    Optional<Attempt> next() {
        while (!waiting.isEmpty()) {
            if (!hasJudged) {
                // What a predecessor has told is in no log.
                toldSeq = state.last().getSeq();
                hasJudged = true;
            }
            Attempt attempt = waiting.removeFirst();
            if (attempt.order().map(order -> controlRoom.isNew(attempt, order)).orElseGet(() -> isNewTarget(attempt))) {
                return Optional.of(attempt.isSetpoint() && mustLeap(attempt) ? leapt(attempt) : attempt);
            }
        }
        return Optional.empty();
    }

    /** Answers any other. */
    private boolean isNewTarget(Attempt attempt) {
        if (attempt.seq() > state.newestSeq().orElse(-1)) {
            return controlRoom.admits(attempt) && !repeatsWhatHasEnded(attempt);
        }
        answerOld(asLogged(attempt));
        return false;
    }

    /** Refuses such a one. Its station saw the setpoint followed, but the repeat may have been long on its way. */
    private boolean repeatsWhatHasEnded(Attempt attempt) {
        boolean ended = attempt.isSetpoint()
                && attempt.setpointId() == lastSetpointId()
                && (state.last().hasOrder() || !target.isFollowed(environment.nowMillis()));
        if (ended) {
            attempt.refuse(Answer.Cause.CONFLICT, "the setpoint that it repeats is no longer followed");
        }
        return ended;
    }

    private long lastSetpointId() {
        return state.accepted(state.last().getSeq())
                .map(AcceptedTarget::getSetpointId)
                .orElse(Offer.UNKNOWN_ORIGIN);
    }

    /** The repeat of a held setpoint is no newer than any request. */
    private boolean mustLeap(Attempt setpoint) {
        long lastId = lastSetpointId();
        boolean told = setpoint.seq() - LEAP < toldSeq && setpoint.seq() < MAX_SEQ_AT_A_JUMP;
        return lastId <= Offer.UNKNOWN_ORIGIN || (told && setpoint.setpointId() != lastId);
    }

    private static Attempt leapt(Attempt setpoint) {
        return setpoint.leaping(setpoint.seq() < ABOVE_CLOCKS ? ABOVE_CLOCKS : LEAP);
    }

    /** A station tries again with the seq that it chose, and not the one that its setpoint leapt to. */
    private Attempt asLogged(Attempt attempt) {
        Attempt leapt = leapt(attempt);
        return attempt.isSetpoint() && repeated(leapt).isPresent() ? leapt : attempt;
    }

    private Optional<AcceptedTarget> repeated(Attempt attempt) {
        return state.accepted(attempt.seq())
                .filter(earlier -> earlier.getTargetW() == attempt.targetWatts())
                .filter(earlier -> Offer.mayBeOne(earlier.getSetpointId(), attempt.setpointId()));
    }

    /** One that is already too old to be accepted does not count. */
    boolean hasNewerThan(Attempt attempt) {
        long nowMillis = environment.nowMillis();
        return waiting.stream()
                .anyMatch(newer -> newer.seq() > attempt.seq()
                        && TargetBeat.excessiveAgeMillis(state.settings(), newer, 0, false, nowMillis)
                                .isEmpty());
    }

    private void answerOld(Attempt attempt) {
        toldSeq = attempt.isSetpoint() ? toldSeq : state.last().getSeq();
        Optional<AcceptedTarget> earlier = repeated(attempt);
        if (earlier.isEmpty()) {
            String fault = state.accepted(attempt.seq()).isEmpty() ? "is outdated" : "was accepted with another value";
            attempt.answer(new Answer.Refused(
                    Answer.Cause.CONFLICT,
                    "seq %d %s. %s".formatted(attempt.seq(), fault, wayOn()),
                    state.newestSeq()));
            return;
        }
        // Even a true "accepted" must not come from a node that has been cut off.
        log.whenCurrent(current -> {
            if (current) {
                confirm(attempt, earlier.get().getEpoch());
            } else {
                attempt.answer(new Answer.Unknown("this node cannot reach the pool's majority: try another"));
            }
        });
    }

    /** A client that reads no more than "accepted", and takes the target for a new one, is told by a notice. */
    private void confirm(Attempt attempt, long epoch) {
        long nowMillis = environment.nowMillis();
        boolean newest = attempt.seq() == state.last().getSeq() && !state.last().hasOrder();
        boolean followed = newest && target.isFollowed(nowMillis);
        acceptance.accept(attempt, new Answer.Accepted(epoch, !followed));
        boolean takenForNew = nowMillis - attempt.dueMillis() < state.settings().getPeriodMs();
        // Within its deadline a target has its own verdict to come, and the copy may be one that a node has made.
        long dueMillis = target.dueMillis(epoch).orElse(Long.MIN_VALUE);
        if (!followed && takenForNew && dueMillis + state.settings().getDeadlineMs() < nowMillis) {
            String cause = "seq %d was sent before, and is no longer followed. %s".formatted(attempt.seq(), wayOn());
            notices.raiseLater(notices.draft(epoch, Notice.Kind.UNCONFIRMED, attempt.targetWatts(), cause));
        }
    }

    private String wayOn() {
        return "The pool is at seq %d: go on above that".formatted(state.last().getSeq());
    }

    void refuse(Predicate<Attempt> which, String reason) {
        var refused = waiting.stream().filter(which).toList();
        waiting.removeAll(refused);
        refused.forEach(attempt -> attempt.refuse(Answer.Cause.UNAVAILABLE, reason));
    }
}
