package tidewell.dispatch.lead;

import java.time.Duration;
import java.util.Optional;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Attempt;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.state.Proposer;
import tidewell.dispatch.verdict.Notices;
import tidewell.protocol.Ledger;
import tidewell.protocol.Orders;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.Timeline;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.PoolSettings;

/** Tells a coordinator which epochs the control room's orders ask for. None of them takes one of the operator's seqs. */
public final class ControlRoomOrders {
    /** A manual target that is forgotten ends by itself. */
    private static final Duration LONGEST_MANUAL = Duration.ofHours(24);
    /** A seq that was a mistake counts against no other for longer. */
    private static final int REFUSED_SEQ_PERIODS = 2;

    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final PoolState state;
    private final Ledger ledger;
    private final TargetInForce inForce;
    private final Notices notices;
    private final Proposer proposer;
    private long toldNumber;
    /** The operator's newest under an order, and since when it counts. An inherited one does from the first lower seq. */
    private long refusedSeq;

    private long refusedMillis = Long.MAX_VALUE;
    private boolean refusedSeqIsUnlogged;

    public ControlRoomOrders(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolState state,
            Ledger ledger,
            TargetInForce inForce,
            Notices notices,
            Proposer proposer) {
        this.environment = environment;
        this.log = log;
        this.state = state;
        this.ledger = ledger;
        this.inForce = inForce;
        this.notices = notices;
        this.proposer = proposer;
        refusedSeq = state.refusedSeq();
    }

    /** What the operator is told. It has no power, which would be in the wrong sign for some. */
    private static String cause(Order order) {
        return order.getKind() == Order.Kind.STOP
                ? "the control room has stopped the pool"
                : "the control room steers the pool by hand";
    }

    /**
     * Refuses a target under an order, and one that may have been due before the order that gave the pool back. So no copy of
     * a refused attempt is accepted later.
     */
    boolean admits(Attempt target) {
        Order order = state.newestOrder(ledger);
        long nowMillis = environment.nowMillis();
        boolean overtaken = isOvertaken(target, nowMillis);
        if (Orders.overrides(order)) {
            if (!overtaken && !target.isSetpoint()) {
                refusedSeqIsUnlogged |= target.seq() != refusedSeq;
                refusedSeq = target.seq();
                refusedMillis = nowMillis;
                logRefusedSeq();
            }
            target.refuse(
                    Answer.Cause.OVERRIDDEN, cause(order) + ": keep sending, and targets are followed once it resumes");
            return false;
        }
        if (state.last().hasOrder()
                && (overtaken || nowMillis - target.dueMillis() > inForce.leastAgeMillis(nowMillis))) {
            target.refuse(
                    Answer.Cause.OVERRIDDEN,
                    "the target was due before the control room gave the pool back: send the next");
            return false;
        }
        return true;
    }

    private boolean isOvertaken(Attempt target, long nowMillis) {
        if (target.isSetpoint() || target.seq() >= refusedSeq) {
            return false;
        }
        refusedMillis = Math.min(refusedMillis, nowMillis);
        return nowMillis - refusedMillis
                < (long) REFUSED_SEQ_PERIODS * state.settings().getPeriodMs();
    }

    /** For a successor, which would otherwise follow a target that was held up through the order. */
    void logRefusedSeq() {
        if (refusedSeqIsUnlogged && proposer.idle(Entry.KindCase.REFUSED_SEQ)) {
            refusedSeqIsUnlogged = !proposer.propose(Entry.newBuilder().setRefusedSeq(refusedSeq));
        }
    }

    /** Answers any other. Only an order that names the last one was sent after it, however long it has been on its way. */
    boolean isNew(Attempt attempt, Order order) {
        Order last = state.newestOrder(ledger);
        if (order.equals(
                last.toBuilder().clearNumber().clearGivenUs().clearBefore().build())) {
            log.whenCurrent(current -> attempt.answer(
                    current
                            ? new Answer.Accepted(last.getNumber())
                            : new Answer.Unknown("this node cannot reach the pool's majority: try another")));
            return false;
        }
        if (order.getAfter() != last.getNumber()) {
            attempt.refuse(
                    Answer.Cause.CONFLICT,
                    "the pool's last order is %d and not %d, and it is now %s. If yours still holds, give it again"
                            .formatted(last.getNumber(), order.getAfter(), Orders.words(last)));
            return false;
        }
        Optional<String> mistake = mistake(order, last);
        mistake.ifPresent(reason -> attempt.refuse(Answer.Cause.INVALID, reason));
        return mistake.isEmpty();
    }

    private Optional<String> mistake(Order order, Order last) {
        if (order.getKind() != Order.Kind.MANUAL) {
            return Optional.of("the pool is under its operator already")
                    .filter(_ -> !Orders.overrides(order) && !Orders.overrides(last));
        }
        if (Math.abs(order.getWatts()) > state.settings().getSoldW()) {
            return Optional.of("kw is more than the pool's sold_kw: check its unit, or raise sold_kw first");
        }
        if (state.prequalificationStage(environment.clock(), ledger) != Prequalifications.Stage.OVER
                && state.settings().getPrequalification().getGroup().isEmpty()) {
            return Optional.of(
                    "all of the pool's units are under test: end that first, with `tidewell prequalify --stop`");
        }
        long leftMicros = order.getUntilUs() - wallMicros();
        return Optional.of("until must lie in the next %d hours: check its date and zone"
                        .formatted(LONGEST_MANUAL.toHours()))
                .filter(_ -> leftMicros <= 0 || leftMicros / 1_000 > LONGEST_MANUAL.toMillis());
    }

    /** Why the record has no room for an order. One that ends a load is always taken, unless the log must stay blank for its backup. */
    Optional<String> refusal(Order order) {
        boolean endsLoad = order.getKind() == Order.Kind.STOP
                || (order.getKind() == Order.Kind.RESUME
                        && state.newestOrder(ledger).getKind() == Order.Kind.MANUAL);
        return endsLoad && state.last().getEpoch() > 0 ? Optional.empty() : ledger.refusal();
    }

    /** The order that needs an epoch now. A manual target is given anew in each period, so that it is judged like an operator's. */
    Optional<Order> due(long nowMillis) {
        Order order = state.newestOrder(ledger);
        if (order.getKind() != Order.Kind.MANUAL) {
            return Orders.overrides(order) && state.last().getEpoch() == 0 ? Optional.of(order) : Optional.empty();
        }
        if (wallMicros() >= order.getUntilUs()) {
            return Optional.of(Order.newBuilder()
                    .setAfter(order.getNumber())
                    .setBy("tidewell")
                    .setReason("the manual target's time is over")
                    .build());
        }
        if (state.last().getEpoch() == 0) {
            // The order that ended it may be lost with all else since the backup.
            return Optional.of(Order.newBuilder()
                    .setKind(Order.Kind.STOP)
                    .setAfter(order.getNumber())
                    .setBy("tidewell")
                    .setReason("a restore does not take up a manual target")
                    .build());
        }
        return Optional.of(order)
                .filter(_ -> !inForce.isFollowed(nowMillis)
                        || inForce.leastAgeMillis(nowMillis) >= state.settings().getPeriodMs());
    }

    /** Its first revision. Any but a manual one is a target that has run out already: at once for a stop, and otherwise by the ramp. */
    Allocation.Builder begin(Order order, long epoch, long nowMillis) {
        PoolSettings pool = state.settings();
        var first = Allocation.newBuilder()
                .setEpoch(epoch)
                .setSeq(state.last().getSeq())
                .setDueUs(wallMicros())
                .setDeadlineMs(pool.getDeadlineMs())
                .setTargetW(order.getWatts())
                .setOrder(order);
        if (order.getNumber() == 0) {
            first.getOrderBuilder()
                    .setNumber(epoch)
                    .setGivenUs(first.getDueUs())
                    .setBefore(Orders.words(state.newestOrder(ledger)));
        }
        if (order.getKind() != Order.Kind.MANUAL) {
            first.setTargetW(0).setKeptMs(1).getRunOutBuilder().setRampDownMs(0);
        }
        if (order.getKind() == Order.Kind.RESUME && inForce.isFollowed(nowMillis)) {
            Timeline.rampDown(first, pool, state.last());
        }
        return first;
    }

    /** Tells the operator of each order once. The log knows what a predecessor has told. */
    void committed(Allocation revision) {
        Order order = revision.getOrder();
        if (!revision.hasOrder()) {
            refusedSeq = 0;
        }
        if (revision.hasOrder() && order.getNumber() != toldNumber && state.isOrderUntold()) {
            toldNumber = order.getNumber();
            String cause = Orders.overrides(order)
                    ? cause(order)
                    : "the pool is under its operator again, and has no target: send one";
            long watts = Orders.overrides(order) ? order.getWatts() : revision.getTargetW();
            notices.raise(notices.draft(revision.getEpoch(), PoolState.noticeOf(order), watts, cause));
        }
    }

    private long wallMicros() {
        return environment.clock().wallMicros();
    }
}
