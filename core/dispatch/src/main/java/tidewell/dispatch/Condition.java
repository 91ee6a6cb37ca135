package tidewell.dispatch;

import java.util.EnumSet;
import java.util.Set;
import tidewell.protocol.log.Notice;

/** What there is to know about a pool, worst first. The status, the dashboard, the metrics and IEC 104 all show these. */
public enum Condition {
    NO_COORDINATOR,
    /** A target is not being met. */
    SHORT,
    /** A target cannot be shown to be met. */
    UNCONFIRMED,
    /** Power is sold, and the last target has run out. */
    OPERATOR_SILENT,
    /** The pool could not hold what it has sold through the loss of its worst failure domain. */
    UNCOVERED,
    /** The target in force uses power that would be needed at once if the worst failure domain were lost. */
    SPENDING_RESERVE,
    /** No target has come yet, or nothing is sold and none is in force. */
    IDLE,
    /** None of the others. */
    NORMAL;

    static Set<Condition> of(PoolStatus pool) {
        Set<Condition> holding = EnumSet.noneOf(Condition.class);
        if (!pool.ready() || pool.coordinator() < 0) {
            holding.add(NO_COORDINATOR);
        }
        pool.trouble()
                .filter(notice -> !notice.getAwaitingMeters())
                .ifPresent(notice -> holding.add(notice.getKind() == Notice.Kind.SHORT ? SHORT : UNCONFIRMED));
        if (pool.operatorSilent()) {
            holding.add(pool.award().isNothing() ? IDLE : OPERATOR_SILENT);
        }
        if (!pool.covered(1) || !pool.covered(-1)) {
            holding.add(UNCOVERED);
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
