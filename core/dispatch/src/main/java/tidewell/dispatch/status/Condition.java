package tidewell.dispatch.status;

import java.util.EnumSet;
import java.util.Set;
import tidewell.dispatch.wire.Alarm;
import tidewell.protocol.Orders;
import tidewell.protocol.log.Order;

/** What there is to know about a pool, worst first. The status, the dashboard, the metrics and IEC 104 all show these. */
public enum Condition {
    NO_COORDINATOR,
    /** The pool's alarm says that targets are not being met. */
    SHORT,
    /** The pool's alarm says that they are at risk, or cannot be judged. */
    UNCONFIRMED,
    /** The control room has stopped the pool. */
    STOPPED,
    /** The control room steers it by hand. */
    MANUAL,
    /** Power is sold, and the last target has run out. */
    OPERATOR_SILENT,
    /** The pool could not hold what it has sold through the loss of its worst failure domain. */
    UNCOVERED,
    /** It could, if its units neither sleep nor rest. No load has shown that yet. */
    UNTESTED,
    /** The target in force uses power that would be needed at once if the worst failure domain were lost. */
    SPENDING_RESERVE,
    /** No target has come yet, or nothing is sold and none is in force. */
    IDLE,
    /** None of the others. */
    NORMAL;

    static boolean isShort(Alarm alarm) {
        return alarm.getSeverity() == Alarm.Severity.CRITICAL && alarm.getCause() != Alarm.Cause.NO_COORDINATOR;
    }

    static Set<Condition> of(PoolStatus pool) {
        Set<Condition> holding = EnumSet.noneOf(Condition.class);
        if (!pool.ready() || pool.coordinator() < 0) {
            holding.add(NO_COORDINATOR);
        }
        pool.alarm().ifPresent(alarm -> holding.add(isShort(alarm) ? SHORT : UNCONFIRMED));
        if (Orders.overrides(pool.order())) {
            holding.add(pool.order().getKind() == Order.Kind.STOP ? STOPPED : MANUAL);
        }
        if (pool.operatorSilent()) {
            holding.add(pool.award().isNothing() ? IDLE : OPERATOR_SILENT);
        }
        for (int sign : new int[] {1, -1}) {
            pool.lack(sign).ifPresent(lack -> holding.add(lack == LackOfCover.UNTESTED ? UNTESTED : UNCOVERED));
        }
        if (pool.isSpendingReserve()) {
            holding.add(SPENDING_RESERVE);
        }
        if (!pool.hadTarget()) {
            holding.add(IDLE);
        }
        return holding.isEmpty() ? EnumSet.of(NORMAL) : holding;
    }
}
