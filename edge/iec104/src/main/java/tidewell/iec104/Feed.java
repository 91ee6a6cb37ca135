package tidewell.iec104;

import java.time.Duration;
import java.util.List;
import tidewell.dispatch.PoolStatus;
import tidewell.planner.Figures;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;

/**
 * What the operator is shown of a pool. Powers are positive for upward regulation.
 *
 * @param shortWatts what the last recent notice of a shortfall said is missing
 */
public record Feed(
        boolean ready,
        long epoch,
        long targetWatts,
        boolean operatorSilent,
        boolean isShort,
        long shortWatts,
        boolean unconfirmed,
        Figures figures) {

    /** How long a notice keeps its status point on. A lasting shortfall is noticed anew with each target. */
    public static Duration noticeLife(PoolSettings pool) {
        return Duration.ofMillis(pool.getPeriodMs() + 2_000L);
    }

    /** {@code notices} are the pool's own within {@link #noticeLife}, oldest first. */
    public static Feed of(PoolStatus status, List<Notice> notices) {
        var shortfall = notices.reversed().stream()
                .filter(notice -> notice.getKind() == Notice.Kind.SHORT)
                .findFirst();
        return new Feed(
                status.ready(),
                status.epoch(),
                status.targetWatts(),
                status.epoch() > 0
                        && status.targetAgeMillis() > status.settings().getKeepTargetMs(),
                shortfall.isPresent(),
                shortfall.map(Notice::getWatts).orElse(0L),
                notices.stream().anyMatch(notice -> notice.getKind() == Notice.Kind.UNCONFIRMED),
                status.figures());
    }
}
