package tidewell.dashboard;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.status.Attention;
import tidewell.dispatch.status.Condition;
import tidewell.dispatch.status.PoolFinding;
import tidewell.dispatch.status.PoolStatus;
import tidewell.dispatch.wire.Alarm;
import tidewell.planner.model.Figures;
import tidewell.protocol.Orders;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.PoolSettings;

/**
 * A pool as one replica sees it, and no more than a row of a table needs. Positive power is upward regulation, whatever the
 * operator's own convention.
 *
 * @param node the replica that saw it
 * @param coordinator negative if there is none
 * @param findings what needs a person, and then the advice
 * @param targetWatts 0 once it has run out
 * @param quality of the sums of meters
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
        boolean idle,
        List<PoolFinding> findings,
        Side up,
        Side down,
        long soldWatts,
        long targetWatts,
        long deliveredWatts,
        int units,
        int answering,
        String quality,
        @Nullable OrderView order) {

    /** One direction, with what is sold now. */
    public record Side(long soldWatts, long firmWatts, long reserveWatts) {
        static Side of(long soldWatts, Figures.Direction way) {
            return new Side(soldWatts, way.firmWatts(), way.reserveWatts());
        }
    }

    /**
     * The rest, for the few pools that a page has open.
     *
     * @param doubt the words of an alarm that needs nobody, or empty
     */
    public record Detail(
            Figures figures,
            long scheduledWatts,
            String doubt,
            double bandPct,
            double bandFloorPct,
            int deadlineMs,
            List<Sample> history) {
        static Detail of(PoolStatus status, List<Sample> history) {
            PoolSettings settings = status.settings();
            return new Detail(
                    status.figures(),
                    status.scheduledWatts(),
                    status.alarm()
                            .filter(_ -> Attention.alarm(status).isEmpty())
                            .map(Alarm::getDetail)
                            .orElse(""),
                    settings.getBandPct(),
                    settings.getBandFloorPct(),
                    settings.getDeadlineMs(),
                    history);
        }

        Detail with(List<Sample> other) {
            return new Detail(figures, scheduledWatts, doubt, bandPct, bandFloorPct, deadlineMs, other);
        }
    }

    /** Delivery is metered, and held power is what silent units are expected still to deliver. */
    public record Sample(long ageMs, long targetWatts, long bandWatts, long deliveredWatts, long heldWatts) {}

    /** Times are of UTC. A stop has no {@code untilMs}, which is then 0. */
    public record OrderView(Order.Kind kind, String by, String reason, long givenMs, long untilMs) {
        static OrderView of(Order order) {
            return new OrderView(
                    order.getKind(),
                    order.getBy(),
                    order.getReason(),
                    order.getGivenUs() / 1_000,
                    order.getUntilUs() / 1_000);
        }
    }

    static PoolView of(int node, Site.Seen seen) {
        var status = seen.status();
        Figures figures = status.figures();
        return new PoolView(
                status.settings().getName(),
                node,
                seen.ageMillis(),
                status.replicas(),
                status.coordinator(),
                status.token(),
                status.ready(),
                status.epoch(),
                status.conditions().contains(Condition.IDLE),
                status.findings(),
                Side.of(status.award().upWatts(), figures.up()),
                Side.of(status.award().downWatts(), figures.down()),
                status.settings().getSoldW(),
                status.standingWatts(),
                figures.deliveredWatts(),
                figures.units(),
                figures.answering(),
                status.quality().word(),
                Orders.overrides(status.order()) ? OrderView.of(status.order()) : null);
    }
}
