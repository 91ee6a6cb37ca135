package tidewell.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.node.pool.NoticeBoard;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.testkit.VirtualTime;
import tidewell.web.Router;
import tidewell.web.WebServer;

@Timeout(60)
class NoticeRouteTest {
    private final Map<NoticeBoard, Router> routers = new HashMap<>();
    private volatile List<PoolSettings> settings = List.of();
    private String lastId = "earlier-7";

    @Test
    void theNewestSettingsGiveTheSignAtOnceWhicheverIsOld() throws Exception {
        PoolSettings old = Pools.defaults("p", 100_000);
        PoolSettings turned =
                old.toBuilder().setOfftakePositive(true).setReadingChanges(1).build();
        var board = new NoticeBoard(new VirtualTime(0), (_, _) -> {});
        board.post("p", Notice.newBuilder().setWatts(5_000).setReplayed(true).build());

        for (List<PoolSettings> known : List.of(List.of(old, turned), List.of(turned, old))) {
            settings = known;
            listen(
                    board,
                    request -> request.header("Last-Event-ID", "earlier-7"),
                    events -> assertThat(events.next()).contains("\"kw\":-5"));
        }
    }

    @Test
    void aListenerThatHangsUpGetsEachOnce() throws Exception {
        var board = new NoticeBoard(new VirtualTime(0), (_, _) -> {});
        for (int epoch = 1; epoch <= 5; epoch++) {
            board.post(
                    "p",
                    Notice.newBuilder()
                            .setEpoch(epoch)
                            .setReplayed(epoch % 2 == 0)
                            .build());
        }

        for (int epoch : List.of(1, 2, 3, 4, 5, 6)) {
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

    @Test
    void anEpochThatMayGoToAnotherTargetIsSaidToBeUnconfirmed() throws Exception {
        var board = new NoticeBoard(new VirtualTime(0), (_, _) -> {});
        board.post("p", Notice.newBuilder().setEpoch(7).setProposalToken(3).build());
        board.post("p", Notice.newBuilder().setEpoch(7).build());

        listen(board, request -> request.header("Last-Event-ID", "earlier-7"), events -> {
            assertThat(events.next()).contains("\"epoch_unconfirmed\":true");
            assertThat(events.next()).doesNotContain("epoch_unconfirmed");
        });
    }

    @Test
    void noAlarmWaitsForOthersToShareItsWrite() throws Exception {
        var board = new NoticeBoard(new VirtualTime(0), (_, _) -> {});
        var resting = Thread.ofVirtual()
                .start(() -> assertThatCode(() -> board.verdicts().rest(0, Duration.ofDays(1)))
                        .doesNotThrowAnyException());
        board.post("p", Notice.newBuilder().setKind(Notice.Kind.MET).build());
        board.post(
                "p",
                Notice.newBuilder()
                        .setKind(Notice.Kind.UNCONFIRMED)
                        .setAwaitingMeters(true)
                        .build());
        assertThat(resting.join(Duration.ofMillis(50))).isFalse();
        board.post("p", Notice.newBuilder().setKind(Notice.Kind.UNCONFIRMED).build());
        resting.join();
        board.verdicts().rest(2, Duration.ofDays(1));
    }

    private void listen(NoticeBoard board, UnaryOperator<HttpRequest.Builder> headers, Consumer<Iterator<String>> check)
            throws Exception {
        Router router = routers.computeIfAbsent(board, _ -> {
            var its = new Router();
            new NoticeRoute(board, _ -> settings.stream(), new EventStreams(() -> false), () -> true).mount(its);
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
}
