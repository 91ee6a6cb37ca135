package tidewell.dashboard;

import java.util.List;
import tidewell.planner.Figures;

/**
 * A pool as one replica sees it. Positive power is upward regulation, whatever the operator's own convention.
 *
 * @param node the replica that saw it
 * @param coordinator negative if there is none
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
        long soldWatts,
        long targetWatts,
        Figures figures,
        List<Sample> history) {

    /** Delivery is metered, and held power is what silent units are expected still to deliver. */
    public record Sample(long ageMs, long targetWatts, long bandWatts, long deliveredWatts, long heldWatts) {}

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
                status.settings().getSoldW(),
                status.targetWatts(),
                status.figures(),
                history);
    }

    PoolView withHistory(List<Sample> other) {
        return new PoolView(
                pool, node, ageMs, replicas, coordinator, token, ready, epoch, soldWatts, targetWatts, figures, other);
    }
}
