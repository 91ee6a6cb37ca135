package tidewell.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.web.identity.Role;

/** What slow and greedy clients can take from the others. */
@Timeout(60)
@Tag("slow")
class CrowdingTest {
    private static final String TARGET = "POST /pools/p HTTP/1.1\r\nHost: localhost\r\n\r\n";

    /** More than the sockets hold. */
    private static final byte[] LARGE = new byte[8 << 20];

    private final CountDownLatch uploading = new CountDownLatch(WebServer.MAX_OTHER_REQUESTS);
    private final BlockingQueue<Thread> asking = new LinkedBlockingQueue<>();
    private final Semaphore building = new Semaphore(0);
    private final CountDownLatch mayFinish = new CountDownLatch(1);
    private final List<Socket> sockets = new ArrayList<>();
    private final WebServer server;

    CrowdingTest() throws IOException {
        server = WebServer.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null)
                .serve(new Router()
                        .post("/pools/{pool}", Access.OPERATE, _ -> Response.text("text/plain", ""))
                        .get("/status", Access.READ, _ -> Response.json("well"))
                        .get("/large", Access.READ, _ -> Response.bytes("text/plain", LARGE))
                        .get("/huge", Access.READ, request -> {
                            asking.add(Thread.currentThread());
                            request.reserveForAnswer(Runtime.getRuntime().maxMemory());
                            building.release();
                            mayFinish.await();
                            return Response.json("built");
                        })
                        .get("/busy", Access.READ, _ -> Response.error(503, "busy"))
                        .post("/table", Access.ADMINISTER, request -> {
                            uploading.countDown();
                            return Response.json(request.body("text/csv", 100).length);
                        }));
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        server.close();
    }

    private Socket open(String text) throws IOException {
        var socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
        sockets.add(socket);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    private static String head(Socket socket) throws IOException {
        var lines = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).lines();
        return String.join("\n", lines.takeWhile(line -> !line.isEmpty()).toList());
    }

    @Test
    void largeAnswersThatNobodyReadsAreLimitedAndSmallOnesStillGo() throws IOException {
        var heads = new ArrayList<String>();
        for (int i = 0; i <= ReadingRoom.MAX_QUERIES_OF_IDENTITY; i++) {
            heads.add(head(open("GET /large HTTP/1.1\r\nHost: localhost\r\n\r\n")));
        }
        assertThat(heads.getFirst()).contains("200 OK");
        assertThat(heads.getLast()).contains("503");
        assertThat(head(open("GET /status HTTP/1.1\r\nHost: localhost\r\n\r\n")))
                .contains("200 OK");
    }

    /** Each would need the whole heap, so the second is built only once the first has gone. */
    @Test
    void anAnswerIsNotBuiltUntilThereIsRoomForIt() throws Exception {
        Socket first = open("GET /huge HTTP/1.1\r\nHost: localhost\r\n\r\n");
        var _ = asking.take();
        building.acquire();
        Socket second = open("GET /huge HTTP/1.1\r\nHost: localhost\r\n\r\n");
        Thread waiter = asking.take();
        while (waiter.getState() != Thread.State.TIMED_WAITING && building.availablePermits() == 0) {
            Thread.onSpinWait();
        }
        assertThat(building.availablePermits()).isZero();
        mayFinish.countDown();
        assertThat(List.of(head(first), head(second))).allMatch(head -> head.contains("200 OK"));
    }

    @Test
    void unfinishedRequestsInEveryPlaceKeepNoTargetOut() throws IOException {
        Socket operator = open(TARGET);
        assertThat(head(operator)).contains("200 OK");
        for (int i = 0; i < WebServer.maxConnections(Role.LOCAL) + 10; i++) {
            open("GET /sta");
        }
        assertThat(head(open(TARGET))).contains("200 OK");
        operator.getOutputStream().write(TARGET.getBytes(UTF_8));
        assertThat(head(operator)).contains("200 OK");
    }

    @Test
    void drippingBodiesGiveWayToAReader() throws IOException, InterruptedException {
        for (int i = 0; i < WebServer.MAX_OTHER_REQUESTS; i++) {
            open("POST /table HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\nContent-Length: 99\r\n\r\nu");
        }
        uploading.await();
        try (var client = new NodeClient(URI.create("http://127.0.0.1:" + server.port()), null)) {
            assertThat(client.get("/status", String.class)).isEqualTo("well");
        }
    }

    @Test
    void aBusyNodeSaysWhenToComeBack() throws IOException {
        assertThat(head(open("GET /busy HTTP/1.1\r\nHost: localhost\r\n\r\n"))).contains("503", "Retry-After: 1");
    }

    @Test
    void thousandsOfTinyHeadersAreRefused() throws IOException {
        assertThat(head(open("GET /status HTTP/1.1\r\nHost: localhost\r\n" + "a:b\r\n".repeat(2_000) + "\r\n")))
                .contains("400");
    }

    @Test
    void ofTwoUploadsThatDoNotFitTogetherOneGetsThrough() {
        var memory = new MemoryBudget(100, ClientHeap.OF_THE_PROCESS);
        var first = memory.new Share();
        var second = memory.new Share();
        first.grow(50);
        second.grow(50);
        assertThatThrownBy(() -> second.grow(1))
                .isInstanceOfSatisfying(
                        HttpException.class, busy -> assertThat(busy.status()).isEqualTo(503));
        first.grow(50);
        assertThatThrownBy(() -> first.grow(1))
                .isInstanceOfSatisfying(
                        HttpException.class, large -> assertThat(large.status()).isEqualTo(413));
        memory.new Share().grow(100);
    }
}
