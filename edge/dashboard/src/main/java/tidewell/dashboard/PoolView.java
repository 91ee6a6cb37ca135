package tidewell.dashboard;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.status.Condition;
import tidewell.dispatch.status.LackOfCover;
import tidewell.dispatch.status.PoolStatus;
import tidewell.dispatch.wire.Alarm;
import tidewell.planner.model.Figures;
import tidewell.protocol.Orders;
import tidewell.protocol.log.Order;

/**
 * A pool as one replica sees it. Positive power is upward regulation, whatever the operator's own convention.
 *
 * @param node the replica that saw it
 * @param coordinator negative if there is none
 * @param condition the worst that holds
 * @param targetWatts 0 once it has run out
 * @param quality of the sums of meters
 * @param alarm the one that stands
 * @param order the control room's, while it overrides the operator
 */
public record PoolView(
        String pool,
        int node,
        long ageMs,
        List<Integer> replicas,
        int coordinator,
        long token,
        boolean ready,
        long epoch,
        Condition condition,
        Cover up,
        Cover down,
        long soldWatts,
        long targetWatts,
        long scheduledWatts,
        Figures figures,
        String quality,
        @Nullable AlarmView alarm,
        @Nullable OrderView order,
        List<Sample> history) {

    /** What is sold one way now, what the pool lacks to cover it, if anything, and how much of that it needs. */
    public record Cover(long soldWatts, @Nullable LackOfCover lack, long neededWatts) {
        static Cover of(PoolStatus status, int sign, long soldWatts) {
            LackOfCover lack = status.lack(sign).orElse(null);
            return new Cover(soldWatts, lack, lack == null ? 0 : status.neededWatts(sign, lack));
        }
    }

    /** Delivery is metered, and held power is what silent units are expected still to deliver. */
    public record Sample(long ageMs, long targetWatts, long bandWatts, long deliveredWatts, long heldWatts) {}

    public record AlarmView(Alarm.Severity severity, Alarm.Cause cause, String detail, long watts) {
        static AlarmView of(Alarm alarm) {
            return new AlarmView(alarm.getSeverity(), alarm.getCause(), alarm.getDetail(), alarm.getWatts());
        }
    }

    /** @param untilMs of UTC, or 0 for a stop */
    public record OrderView(Order.Kind kind, String by, String reason, long untilMs) {
        static OrderView of(Order order) {
            return new OrderView(order.getKind(), order.getBy(), order.getReason(), order.getUntilUs() / 1_000);
        }
    }

    static PoolView of(int node, Site.Seen seen, List<Sample> history) {
        var status = seen.status();
        return new PoolView(
                status.settings().getName(),
                node,
                seen.ageMillis(),
                status.replicas(),
                status.coordinator(),
                status.token(),
                status.ready(),
                status.epoch(),
                status.conditions().iterator().next(),
                Cover.of(status, 1, status.award().upWatts()),
                Cover.of(status, -1, status.award().downWatts()),
                status.settings().getSoldW(),
                status.standingWatts(),
                status.scheduledWatts(),
                status.figures(),
                status.quality().word(),
                status.alarm().map(AlarmView::of).orElse(null),
                Orders.overrides(status.order()) ? OrderView.of(status.order()) : null,
                history);
    }

    PoolView withHistory(List<Sample> other) {
        return new PoolView(
                pool,
                node,
                ageMs,
                replicas,
                coordinator,
                token,
                ready,
                epoch,
                condition,
                up,
                down,
                soldWatts,
                targetWatts,
                scheduledWatts,
                figures,
                quality,
                alarm,
                order,
                other);
    }
}
