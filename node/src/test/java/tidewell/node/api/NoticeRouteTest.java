package tidewell.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.catalog.Placement;
import tidewell.node.pool.NoticeBoard;
import tidewell.protocol.Layout;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Notice;
import tidewell.testkit.VirtualTime;
import tidewell.web.Router;
import tidewell.web.WebServer;

@Timeout(60)
class NoticeRouteTest {
    private static final Pattern KEY_FIELDS = Pattern.compile("\"(epoch|kind|repeat)\":[^,]+");

    private final AtomicBoolean old = new AtomicBoolean(true);
    private final AtomicBoolean known = new AtomicBoolean(true);
    private final Map<NoticeBoard, Router> routers = new HashMap<>();
    private String lastId = "earlier-7";

    @Test
    void whatIsReadBackFromAnOldDiskWaitsForThePoolsSignAndNewsDoesNot() throws Exception {
        var board = new NoticeBoard(new VirtualTime(0), (_, _) -> {});
        var shortfall = Notice.newBuilder().setKind(Notice.Kind.SHORT).setWatts(5_000);
        board.post("p", shortfall.setEpoch(1).setReplayed(true).build());
        board.post("p", shortfall.setEpoch(2).setReplayed(false).build());

        listen(board, request -> request.header("Last-Event-ID", "earlier-7"), events -> {
            assertThat(events.next()).contains("\"epoch\":2");
            old.set(false);
            assertThat(events.next()).contains("\"epoch\":1", "\"kw\":-5");
        });
    }

    @Test
    void aNodeThatHasReachedNoOtherWarnsWithNoSizeAndReadsNothingBack() throws Exception {
        var board = new NoticeBoard(new VirtualTime(0), (_, _) -> {});
        var doubt = Notice.newBuilder().setKind(Notice.Kind.UNCONFIRMED).setWatts(5_000);
        board.post("p", doubt.setEpoch(1).setReplayed(true).build());
        board.post("p", doubt.setEpoch(2).setReplayed(false).build());
        old.set(false);
        known.set(false);

        listen(board, request -> request.header("Last-Event-ID", "earlier-7"), events -> {
            assertThat(events.next()).contains("\"epoch\":2", "\"kw\":0");
            known.set(true);
            assertThat(events.next()).contains("\"epoch\":1", "\"kw\":-5");
        });
    }

    @Test
    void aClientThatDropsRepeatsStillLearnsTheSizeOfAWarning() throws Exception {
        var board = new NoticeBoard(new VirtualTime(0), (_, _) -> {});
        board.post(
                "p",
                Notice.newBuilder()
                        .setKind(Notice.Kind.UNCONFIRMED)
                        .setEpoch(1)
                        .setWatts(5_000)
                        .build());
        old.set(false);
        var firstCopies = new HashMap<List<String>, String>();

        for (boolean reachedAnother : List.of(false, true)) {
            known.set(reachedAnother);
            listen(board, request -> request.header("Last-Event-ID", "earlier-7"), events -> {
                String event = events.next();
                firstCopies.putIfAbsent(
                        KEY_FIELDS
                                .matcher(event)
                                .results()
                                .map(MatchResult::group)
                                .toList(),
                        event);
            });
        }

        assertThat(firstCopies.values()).anyMatch(event -> event.contains("\"kw\":-5"));
    }

    @Test
    void aListenerThatHangsUpMeanwhileGetsEachOnce() throws Exception {
        var board = new NoticeBoard(new VirtualTime(0), (_, _) -> {});
        for (int epoch = 1; epoch <= 5; epoch++) {
            board.post(
                    "p",
                    Notice.newBuilder()
                            .setEpoch(epoch)
                            .setReplayed(epoch % 2 == 0)
                            .build());
        }

        for (int epoch : List.of(1, 3, 5, 2, 4, 6)) {
            old.set(epoch % 2 == 1);
            if (epoch == 6) {
                board.post("p", Notice.newBuilder().setEpoch(epoch).build());
            }
            listen(
                    board,
                    request -> request.header("Last-Event-ID", lastId),
                    events -> assertThat(events.next()).contains("\"epoch\":" + epoch));
        }
    }

    @Test
    void aFreshListenerGetsWhatWasRaisedInItsTimeAndIsReadBackLater() throws Exception {
        var time = new VirtualTime(0);
        var board = new NoticeBoard(time, (_, _) -> {});
        var shortfall = Notice.newBuilder().setKind(Notice.Kind.SHORT).setReplayed(true);
        old.set(false);

        listen(board, request -> request, events -> {
            board.post(
                    "p",
                    shortfall
                            .setEpoch(1)
                            .setRaisedUs(time.wallMicros() - 60_000_000)
                            .build());
            board.post(
                    "p",
                    shortfall.setEpoch(2).setRaisedUs(time.wallMicros() + 1).build());
            board.post("p", shortfall.setEpoch(3).setReplayed(false).build());
            assertThat(events.next()).contains("\"epoch\":2");
        });
    }

    private void listen(NoticeBoard board, UnaryOperator<HttpRequest.Builder> headers, Consumer<Iterator<String>> check)
            throws Exception {
        Router router = routers.computeIfAbsent(board, _ -> {
            var its = new Router();
            new NoticeRoute(board, this::pool, new EventStreams(() -> false), () -> true, old::get, known::get)
                    .mount(its);
            return its;
        });
        try (var server = WebServer.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null)
                        .serve(router);
                var http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build();
                var lines = http.send(
                                headers.apply(HttpRequest.newBuilder(
                                                URI.create("http://127.0.0.1:" + server.port() + "/v1/notices")))
                                        .build(),
                                HttpResponse.BodyHandlers.ofLines())
                        .body()) {
            check.accept(lines.peek(line -> lastId = line.startsWith("id: ") ? line.substring("id: ".length()) : lastId)
                    .filter(line -> line.startsWith("data:"))
                    .iterator());
        }
    }

    private Optional<Placement> pool(String name) {
        var settings = Pools.defaults(name, 100_000).toBuilder()
                .setOfftakePositive(!old.get())
                .build();
        return Optional.of(new Placement(settings, new Layout(0, List.of()), List.of(), List.<Integer>of(), List.of()));
    }
}
