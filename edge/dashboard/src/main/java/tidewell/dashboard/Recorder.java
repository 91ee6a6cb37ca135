package tidewell.dashboard;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidewell.dispatch.status.PoolStatus;
import tidewell.protocol.Pools;

/** The last minutes of each local replica, so that a page opened during an incident shows how it began. */
final class Recorder {
    static final int KEPT_SECONDS = 300;

    /** A status that is read twice gives one sample. */
    private static final long MIN_STEP_MILLIS = 500;

    private record Point(long takenMillis, long targetWatts, long bandWatts, long deliveredWatts, long heldWatts) {}

    private final Map<String, Deque<Point>> points = new HashMap<>();

    /** A replica that is behind is left out: a gap is honest, and an old value under a new time is not. */
    synchronized void record(List<Site.Seen> replicas, long nowMillis) {
        for (Site.Seen seen : replicas) {
            PoolStatus status = seen.status();
            long takenMillis = nowMillis - seen.ageMillis();
            Deque<Point> kept = points.computeIfAbsent(status.settings().getName(), _ -> new ArrayDeque<>());
            if (status.ready() && (kept.isEmpty() || takenMillis - kept.getLast().takenMillis >= MIN_STEP_MILLIS)) {
                kept.addLast(new Point(
                        takenMillis,
                        status.standingWatts(),
                        Math.round(Pools.bandWatts(status.settings(), status.standingWatts())),
                        status.figures().deliveredWatts(),
                        status.figures().heldWatts()));
            }
        }
        points.values().forEach(kept -> kept.removeIf(point -> nowMillis - point.takenMillis > KEPT_SECONDS * 1000L));
        points.values().removeIf(Deque::isEmpty);
    }

    /** Oldest first. */
    synchronized List<PoolView.Sample> last(String pool, int seconds, long nowMillis) {
        return points.getOrDefault(pool, new ArrayDeque<>()).stream()
                .filter(point -> nowMillis - point.takenMillis <= seconds * 1000L)
                .map(point -> new PoolView.Sample(
                        nowMillis - point.takenMillis,
                        point.targetWatts,
                        point.bandWatts,
                        point.deliveredWatts,
                        point.heldWatts))
                .toList();
    }
}
