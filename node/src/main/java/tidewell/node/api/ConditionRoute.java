package tidewell.node.api;

import static tidewell.node.api.EventStreams.write;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidewell.common.Words;
import tidewell.dispatch.status.Condition;
import tidewell.dispatch.status.PoolStatus;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.web.Access;
import tidewell.web.Json;
import tidewell.web.Router;
import tidewell.web.identity.Identity;

/**
 * {@code GET /v1/conditions}, as server-sent events: each pool's conditions at once, and again whenever they change. They
 * are a state and no history, so a listener that comes back has nothing to catch up on.
 */
public final class ConditionRoute {
    private static final Duration LOOK_EVERY = Duration.ofMillis(500);

    private record Event(String pool, long epoch, List<String> conditions, double uncoveredKw) {
        static Event of(String pool, Optional<PoolStatus> status) {
            return new Event(
                    pool,
                    status.map(PoolStatus::epoch).orElse(0L),
                    status.map(PoolStatus::conditions).orElse(Set.of(Condition.NO_COORDINATOR)).stream()
                            .map(Words::of)
                            .toList(),
                    status.map(it -> it.figures().uncoveredWatts() / 1e3).orElse(0.0));
        }
    }

    private final HostedPools pools;
    private final EventStreams streams;

    public ConditionRoute(HostedPools pools, EventStreams streams) {
        this.pools = pools;
        this.streams = streams;
    }

    public void mount(Router router) {
        router.get(
                "/v1/conditions",
                Access.LISTEN,
                request -> streams.open(request, out -> listen(request.identity(), out)));
    }

    private static void tell(OutputStream out, Event event) throws IOException {
        write(out, "data: " + Json.MAPPER.writeValueAsString(event) + "\n\n");
    }

    private void listen(Identity listener, OutputStream out) throws IOException, InterruptedException {
        Map<String, List<String>> told = new HashMap<>();
        while (streams.goOn()) {
            var gone = new HashSet<>(told.keySet());
            for (HostedPool hosted : pools.all()) {
                String pool = hosted.placement().pool();
                if (!hosted.placement().settings().hasShard() && listener.mayRead(pool)) {
                    gone.remove(pool);
                    Event event = Event.of(pool, hosted.current());
                    if (!event.conditions().equals(told.put(pool, event.conditions()))) {
                        tell(out, event);
                    }
                }
            }
            for (String pool : gone) {
                told.remove(pool);
                tell(out, new Event(pool, 0, List.of(), 0));
            }
            write(out, ":\n\n");
            out.flush();
            Thread.sleep(LOOK_EVERY);
        }
    }
}
