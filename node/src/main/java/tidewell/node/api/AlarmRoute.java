package tidewell.node.api;

import static tidewell.node.api.EventStreams.write;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import tidewell.dispatch.notices.AlarmEpisode;
import tidewell.dispatch.wire.Alarm;
import tidewell.protocol.Clock;
import tidewell.web.Access;
import tidewell.web.Json;
import tidewell.web.Router;
import tidewell.web.identity.Identity;

/**
 * {@code GET /v1/alarms}, as server-sent events: each pool's newest alarm at once, and again when it begins, changes its
 * cause or severity, or ends. It reads the pools' timers, so no pool's work holds it up.
 */
public final class AlarmRoute {
    private static final Duration LOOK_EVERY = Duration.ofMillis(100);
    private static final int LOOKS_PER_HEARTBEAT = 5;

    private final Supplier<Map<String, Alarm>> newestByPool;
    private final Clock clock;
    private final EventStreams streams;
    private final BooleanSupplier informed;

    /** @param informed whether the node knows yet which identities are revoked */
    public AlarmRoute(
            Supplier<Map<String, Alarm>> newestByPool, Clock clock, EventStreams streams, BooleanSupplier informed) {
        this.informed = informed;
        this.newestByPool = newestByPool;
        this.clock = clock;
        this.streams = streams;
    }

    public void mount(Router router) {
        router.get(
                "/v1/alarms", Access.LISTEN, request -> streams.open(request, out -> listen(request.identity(), out)));
    }

    private void listen(Identity listener, OutputStream out) throws IOException, InterruptedException {
        Map<String, Alarm> told = Map.of();
        var endedByLeaving = new HashMap<String, Long>();
        for (long look = 0; streams.goOn(); look++) {
            var now = new TreeMap<>(newestByPool.get());
            now.keySet().removeIf(pool -> !listener.mayRead(pool));
            if (!informed.getAsBoolean()) {
                now.replaceAll((_, alarm) -> alarm.toBuilder()
                        .clearWatts()
                        .setDetail(NoticeRoute.BARE_CAUSE)
                        .build());
            }
            renameReturned(told, now, endedByLeaving);
            List<AlarmView> news = news(told, now, clock.wallMicros());
            for (AlarmView alarm : news) {
                write(out, "data: " + Json.MAPPER.writeValueAsString(alarm) + "\n\n");
            }
            if (!news.isEmpty() || look % LOOKS_PER_HEARTBEAT == 0) {
                write(out, ":\n\n");
                out.flush();
            }
            told = now;
            Thread.sleep(LOOK_EVERY);
        }
    }

    /** A replica that comes back does not know which alarm its leaving has ended here, and an end is final. */
    static void renameReturned(Map<String, Alarm> told, Map<String, Alarm> now, Map<String, Long> endedByLeaving) {
        told.forEach((pool, before) -> {
            if (!now.containsKey(pool) && (before.hasEndUs() || AlarmEpisode.isOfOneNode(before))) {
                endedByLeaving.merge(pool, before.getId(), Math::max);
            }
        });
        endedByLeaving.forEach((pool, id) -> now.computeIfPresent(
                pool,
                (_, alarm) ->
                        alarm.getId() == id ? alarm.toBuilder().setId(id + 1).build() : alarm));
    }

    /** An alarm that another has replaced ends here now. So does this node's own, when its replica leaves: the pool's goes on. */
    static List<AlarmView> news(Map<String, Alarm> told, Map<String, Alarm> now, long wallMicros) {
        var news = new ArrayList<AlarmView>();
        told.forEach((pool, before) -> {
            Alarm after = now.get(pool);
            if (!before.hasEndUs()
                    && (after == null ? AlarmEpisode.isOfOneNode(before) : after.getId() != before.getId())) {
                news.add(AlarmView.of(
                        pool, before.toBuilder().setEndUs(wallMicros).build()));
            }
        });
        now.forEach((pool, after) -> {
            Alarm before = told.get(pool);
            if (before == null || !gist(before).equals(gist(after))) {
                news.add(AlarmView.of(pool, after));
            }
        });
        return news;
    }

    private static List<Object> gist(Alarm alarm) {
        return List.of(alarm.getId(), alarm.getCause(), alarm.getSeverity(), alarm.hasEndUs());
    }
}
