package tidewell.node.iec104;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tidewell.dispatch.LastTarget;

/**
 * A replica of release 0.4.0 does not say how long its last target has been in the log, and no new value could ever be
 * proved newer. But it has been there at least since this node first heard of it.
 */
final class FirstSeen {
    private record Seen(long seq, long watts, long millis) {}

    private final Map<String, Seen> byPool = new ConcurrentHashMap<>();

    LastTarget date(String pool, LastTarget last, long nowMillis) {
        Seen seen = byPool.merge(
                pool,
                new Seen(last.seq(), last.watts(), nowMillis),
                (earlier, now) -> earlier.seq == now.seq && earlier.watts == now.watts ? earlier : now);
        long loggedForMillis = last.loggedForMillis() == 0 ? nowMillis - seen.millis : last.loggedForMillis();
        return new LastTarget(
                last.seq(), last.watts(), last.ageMillis(), last.followed(), last.setpointId(), loggedForMillis);
    }
}
