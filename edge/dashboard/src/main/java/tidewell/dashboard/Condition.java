package tidewell.dashboard;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The one thing to know about a pool, worst first. */
enum Condition {
    NO_DATA,
    NO_COORDINATOR,
    SHORT,
    UNCONFIRMED,
    OPERATOR_SILENT,
    /** The reserve would not make up for the worst failure domain. */
    UNCOVERED,
    /** No target has come yet. */
    IDLE,
    NORMAL;

    /** A status older than this says nothing about now. */
    static final long STALE_MILLIS = 5_000;
    /** How long a notice marks its pool after the next target has come. */
    private static final long NOTICE_MILLIS = 6_000;

    /** The notices are this pool's. */
    static Condition of(@Nullable PoolView pool, List<NoticeView> notices) {
        if (pool == null || pool.ageMs() > STALE_MILLIS) {
            return NO_DATA;
        }
        if (!pool.ready() || pool.coordinator() < 0) {
            return NO_COORDINATOR;
        }
        for (Condition noticed : List.of(SHORT, UNCONFIRMED, OPERATOR_SILENT)) {
            if (notices.stream()
                    .anyMatch(notice ->
                            noticed.name().equalsIgnoreCase(notice.kind()) && noticed.isCurrent(notice, pool))) {
                return noticed;
            }
        }
        if (pool.epoch() == 0) {
            return IDLE;
        }
        return (pool.targetWatts() < 0 ? pool.figures().down() : pool.figures().up()).covered() ? NORMAL : UNCOVERED;
    }

    /** The operator is silent until the next target, however long that takes. */
    private boolean isCurrent(NoticeView notice, PoolView pool) {
        return this == OPERATOR_SILENT ? notice.epoch() == pool.epoch() : notice.ageMs() <= NOTICE_MILLIS;
    }
}
