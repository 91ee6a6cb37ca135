package tidewell.node.api;

import static tidewell.node.api.EventStreams.write;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.common.Words;
import tidewell.dispatch.notices.RepeatNumbers;
import tidewell.node.pool.NoticeBoard;
import tidewell.node.pool.NoticeBoard.Posted;
import tidewell.node.pool.NoticeBulletin;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.web.Access;
import tidewell.web.Json;
import tidewell.web.Request;
import tidewell.web.Router;

/**
 * {@code GET /v1/notices} and {@code /v1/verdicts}, as server-sent events. An event's id names this process and a place on its board. A listener
 * that brings another process's id gets the whole board, since the two orders cannot be compared: it sees repeats, and
 * misses nothing.
 */
public final class NoticeRoute {

    static final String BARE_CAUSE =
            "the node has just started, has not heard its peers, and cannot vouch for the pool";

    private static final Duration FRESH_LISTENER_GETS = Duration.ofSeconds(10);
    private static final Pattern PLACE = Pattern.compile("\\d{1,18}");
    private static final Duration HEARTBEAT = Duration.ofMillis(500);

    /** A write costs as much as many notices, so those that are no alarm share one. The latest of them has 270 ms to spare. */
    private static final Duration REST = Duration.ofMillis(20);

    /** The alarms of an overloaded node come by the hundred, and each would have a write of its own. */
    private static final Duration LEAST_REST = Duration.ofMillis(3);

    private record Event(
            String pool,
            long epoch,
            @Nullable Boolean epochUnconfirmed,
            @Nullable Long seq,
            String kind,
            int repeat,
            boolean awaitingMeters,
            double kw,
            @Nullable Double leastKw,
            @Nullable Double mostKw,
            @Nullable Double unheardKw,
            @Nullable Boolean timeUnconfirmed,
            @Nullable Instant asOf,
            String cause,
            int node,
            Instant raised) {}

    private final NoticeBoard board;

    /** All that this node has of a pool. On an old disk, either its directory or its log may catch up first. */
    private final Function<String, Stream<PoolSettings>> settings;

    private final EventStreams streams;
    private final BooleanSupplier informed;

    /** @param informed whether the node knows yet which identities are revoked */
    public NoticeRoute(
            NoticeBoard board,
            Function<String, Stream<PoolSettings>> settings,
            EventStreams streams,
            BooleanSupplier informed) {
        this.informed = informed;
        this.streams = streams;
        this.board = board;
        this.settings = settings;
    }

    /** A bulletin, and what begins the ids of its events in this process. */
    private record Source(NoticeBulletin bulletin, String idPrefix) {
        long place(String lastEventId) {
            String number = lastEventId.startsWith(idPrefix) ? lastEventId.substring(idPrefix.length()) : "";
            return PLACE.matcher(number).matches() ? Math.min(Long.parseLong(number), bulletin.count()) : 0;
        }
    }

    public void mount(Router router) {
        mount(router, "/v1/notices", board.warnings());
        mount(router, "/v1/verdicts", board.verdicts());
    }

    private void mount(Router router, String path, NoticeBulletin bulletin) {
        var source = new Source(
                bulletin, HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong()) + "-");
        router.get(path, Access.LISTEN, request -> streams.open(request, out -> listen(source, request, out)));
    }

    private void listen(Source source, Request request, OutputStream out) throws IOException, InterruptedException {
        Optional<String> resume = request.header("Last-Event-ID");
        long place = resume.map(source::place).orElseGet(() -> source.bulletin().numberBefore(FRESH_LISTENER_GETS));
        long fromMicros =
                resume.isPresent() ? Long.MIN_VALUE : source.bulletin().microsBefore(FRESH_LISTENER_GETS);
        Predicate<Posted> wanted = posted -> request.identity().mayRead(posted.pool())
                && (posted.isNews() || posted.notice().getRaisedUs() >= fromMicros);
        // An id with no data moves the listener's place, so that it has one before its first notice.
        write(out, "retry: 250\nid: " + source.idPrefix() + place + "\n\n");
        while (streams.goOn()) {
            place = writeAfter(place, source, wanted, out);
        }
    }

    /** Gives the last number that it has looked at. */
    private long writeAfter(long seen, Source source, Predicate<Posted> wanted, OutputStream out)
            throws IOException, InterruptedException {
        out.flush();
        Thread.sleep(LEAST_REST);
        source.bulletin().rest(seen, REST.minus(LEAST_REST));
        List<Posted> news = source.bulletin().after(seen, HEARTBEAT.minus(REST));
        write(out, ":\n\n");
        if (news.isEmpty()) {
            return seen;
        }
        long missed = news.getFirst().number() - seen - 1;
        if (missed > 0) {
            write(out, "event: gap\ndata: {\"missed\":" + missed + "}\n\n");
        }
        for (Posted posted : news) {
            if (wanted.test(posted)
                    && (informed.getAsBoolean()
                            || !NoticeKinds.isGoodNews(posted.notice().getKind()))) {
                write(out, "id: " + source.idPrefix() + posted.number() + "\ndata: ");
                out.write(Json.MAPPER.writeValueAsBytes(event(posted)));
                write(out, "\n\n");
            }
        }
        return news.getLast().number();
    }

    /**
     * For a listener that may be revoked: the node's own alarm, with nothing of targets or power. It is not numbered as the
     * notice was, or a client would drop the whole one from another node as its copy.
     */
    private static Notice bare(Notice notice) {
        return Notice.newBuilder()
                .setKind(Notice.Kind.UNCONFIRMED)
                .setRepeat(RepeatNumbers.ofRemoteWatchdog(notice.getRaisedUs()))
                .setCause(BARE_CAUSE)
                .setNode(notice.getNode())
                .setRaisedUs(notice.getRaisedUs())
                .build();
    }

    private Event event(Posted posted) {
        Notice notice = informed.getAsBoolean() ? posted.notice() : bare(posted.notice());
        OperatorSign sign = settings.apply(posted.pool())
                .max(Comparator.comparingInt(PoolSettings::getReadingChanges))
                .map(OperatorSign::of)
                .orElse(OperatorSign.UPWARD_POSITIVE);
        double oneKw = sign.toKilowatts(notice.getLeastW());
        double otherKw = sign.toKilowatts(notice.getMostW());
        return new Event(
                posted.pool(),
                notice.getEpoch(),
                notice.hasProposalToken() ? true : null,
                notice.hasSeq() ? notice.getSeq() : null,
                Words.of(notice.getKind()),
                notice.getRepeat(),
                notice.getAwaitingMeters(),
                sign.toKilowatts(notice.getWatts()),
                notice.hasLeastW() ? Math.min(oneKw, otherKw) : null,
                notice.hasMostW() ? Math.max(oneKw, otherKw) : null,
                notice.hasUnheardW() ? notice.getUnheardW() / 1e3 : null,
                notice.getTimeUnconfirmed() ? true : null,
                notice.hasAsOfUs() ? AlarmView.instant(notice.getAsOfUs()) : null,
                notice.getCause(),
                notice.getNode(),
                AlarmView.instant(notice.getRaisedUs()));
    }
}
