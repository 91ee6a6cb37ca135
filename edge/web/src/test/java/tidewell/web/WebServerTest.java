package tidewell.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.common.InputException;

@Timeout(60)
@Tag("slow")
class WebServerTest {
    private static final String JSON = "Content-Type: application/json\r\n";

    record Order(@Nullable Long seq, @Nullable Double targetKw) {}

    private final AtomicInteger orders = new AtomicInteger();
    private final Router router = new Router()
            .get(
                    "/echo/{name}",
                    Access.READ,
                    List.of("q"),
                    request -> Response.json(
                            List.of(request.path("name"), request.query("q").orElse(""))))
            .post("/pools/{pool}", Access.OPERATE, request -> {
                Order order = request.json(Order.class);
                orders.incrementAndGet();
                return Response.json(order);
            });
    private final WebServer server;
    private final NodeClient client;

    WebServerTest() throws IOException {
        server = WebServer.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null)
                .serve(router);
        client = new NodeClient(URI.create("http://127.0.0.1:" + server.port()), null);
    }

    @AfterEach
    void stop() {
        client.close();
        server.close();
    }

    @Test
    void namesSurviveTheTripThroughPathAndQuery() {
        String name = "a/b c+ü?#%";
        assertThat(client.get("/echo/" + NodeClient.encode(name) + "?q=" + NodeClient.encode(name), String[].class))
                .containsExactly(name, name);
    }

    @Test
    @SuppressWarnings("NullAway") // The lack of routes stands for any failure to take a connection on.
    void aConnectionThatCannotBeTakenOnIsClosedAndTheCauseIsShown() throws IOException {
        var shown = new CopyOnWriteArrayList<Throwable>();
        var earlier = Thread.getDefaultUncaughtExceptionHandler();
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> shown.add(failure));
        server.serve(null);
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
            socket.setSoTimeout(20_000);

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
            assertThat(shown).singleElement().isInstanceOf(NullPointerException.class);
        } finally {
            Thread.setDefaultUncaughtExceptionHandler(earlier);
        }
    }

    @Test
    void aHeadGetsWhatAGetWouldButForTheBody() throws IOException {
        assertThat(send("HEAD /echo/a", "", ""))
                .startsWith("HTTP/1.1 200")
                .containsIgnoringCase("content-length: 8")
                .endsWith("\r\n\r\n");
        assertThat(send("HEAD /pools/p", JSON, "{}")).startsWith("HTTP/1.1 405");
        assertThat(orders).hasValue(0);
    }

    @Test
    void soItDoesOfABodyThatNeverEnds() throws IOException {
        router.get(
                "/endless",
                Access.READ,
                _ -> Response.stream("text/plain", out -> {
                    while (true) {
                        out.write('x');
                    }
                }));

        assertThat(send("HEAD /endless", "", "")).startsWith("HTTP/1.1 200").endsWith("\r\n\r\n");
    }

    @Test
    void wrongPathsAndMethodsAreToldApart() throws IOException {
        assertThat(send("GET /nowhere", "", "")).startsWith("HTTP/1.1 404");
        assertThat(send("GET /pools/p", "", "")).startsWith("HTTP/1.1 405").contains("takes [POST]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"target_kw": "12"}               | field target_kw must be a number
            {"target_kw": NaN}                | not valid JSON
            {"target_kw": [1]}                | field target_kw must be a number
            {"seq": 1.5}                      | field seq must be a whole number
            {"seq": 99999999999999999999}     | field seq is out of range
            {"target_w": 1}                   | field target_w is not known
            {"seq": 1, "seq": 2}              | not valid JSON
            {"seq": 1} {"seq": 2}             | one JSON object
            null                              | a JSON object
            ''                                | one JSON object
            """)
    void badJsonIsNamed(String body, String complaint) throws IOException {
        assertThat(send("POST /pools/p", JSON, body))
                .startsWith("HTTP/1.1 400")
                .contains(complaint)
                .doesNotContain("JsonReadFeature");
    }

    @Test
    void aBodyPastTheLimitIsRefused() throws IOException {
        assertThat(send("POST /pools/p", JSON, " ".repeat(Request.MAX_JSON_BYTES) + "{}"))
                .startsWith("HTTP/1.1 413");
    }

    @Test
    void headersPastTheLimitAreRefused() throws IOException {
        assertThat(send("GET /echo/a", "X: " + "x".repeat(WebServer.MAX_HEADER_BYTES) + "\r\n", ""))
                .doesNotContain("200 OK");
    }

    @Test
    void aBodyThatIsCutShortIsNotActedOn() throws IOException {
        String head = "POST /pools/p HTTP/1.1\r\nHost: localhost\r\n" + JSON;
        for (String rest : List.of(
                "Content-Length: 9\r\n\r\n{}",
                "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n",
                "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\nno\r\n")) {
            assertThat(exchange((head + rest).getBytes(UTF_8))).doesNotContain("200 OK");
        }
        assertThat(orders).hasValue(0);
    }

    @Test
    void requestsSentTogetherAreAnsweredInOrderPastAnUnreadBody() throws IOException {
        String unread =
                "POST /nowhere HTTP/1.1\r\nHost: localhost\r\nContent-Length: 300000\r\n\r\n" + "x".repeat(300_000);
        String head = "HEAD /nowhere HTTP/1.1\r\nHost: localhost\r\n\r\n";
        assertThat(exchange((unread + head + request("GET /echo/last", "", "")).getBytes(UTF_8)))
                .containsSubsequence("404 Not Found", "404 Not Found", "200 OK", "last")
                .containsOnlyOnce("nothing is at");
    }

    @Test
    void aRequestKnowsHowLongItLayUnreadInItsSocket() throws IOException, InterruptedException {
        var loopback = InetAddress.getLoopbackAddress();
        router.get("/waited", Access.READ, request -> Response.json(List.of(request.waitedMillis() >= 250)));
        try (var asleep = WebServer.bind(new InetSocketAddress(loopback, 0), null);
                var socket = new Socket(loopback, asleep.port())) {
            socket.getOutputStream().write(request("GET /waited", "", "").getBytes(UTF_8));
            Thread.sleep(300);
            asleep.serve(router);
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("[true]");
        }
    }

    @Test
    void aRequestThatIsDatedByItsConnectionIsItsLast() throws IOException {
        router.get("/dated", Access.READ, request -> Response.json(List.of(request.dateByItsConnection() >= 0)));
        String dated = "GET /dated HTTP/1.1\r\nHost: localhost\r\n\r\n";

        assertThat(exchange((dated + request("GET /dated", "", "")).getBytes(UTF_8)))
                .containsOnlyOnce("[true]")
                .containsIgnoringCase("connection: close");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            POST /stop?dry_run=true  | ''                | 200
            POST /stop?&dry_run&     | { }               | 200
            POST /stop?dryrun=true   | ''                | unknown key
            POST /stop?dry_run&dry_run=false | ''        | dry_run twice
            POST /stop               | {"dry_run": true} | reads no body
            GET /echo/a              | q=1               | reads no body
            POST /pools/p?dry_run    | {"seq": 1}        | takes none
            """)
    void nothingThatARequestGivesIsPassedOver(String line, String body, String answer) throws IOException {
        router.action("/stop", Access.ADMINISTER, List.of("dry_run"), _ -> Response.json(orders.incrementAndGet()));

        assertThat(send(line, JSON, body)).contains(answer);
        assertThat(orders).hasValue(answer.equals("200") ? 1 : 0);
    }

    /** The third has come whole or in part, and the second may just fill a read. */
    @ParameterizedTest
    @CsvSource({"0, 1000", "0, 1", "0, 30", "2048, 1000"})
    void soDoesOneThatLayBehindAnotherWithAThirdBehindIt(int secondsBytes, int thirdsBytes)
            throws IOException, InterruptedException {
        var begun = new Semaphore(0);
        var mayEnd = new Semaphore(0);
        router.get("/slow", Access.READ, _ -> {
            begun.release();
            mayEnd.acquireUninterruptibly();
            return Response.json(List.of());
        });
        var sentNanos = new AtomicLong();
        router.get("/waited", Access.READ, request -> {
            long trueMillis = (System.nanoTime() - sentNanos.get()) / 1_000_000;
            return Response.json(List.of(request.waitedMillis() >= trueMillis - 50));
        });
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
            socket.setTcpNoDelay(true);
            var out = socket.getOutputStream();
            out.write("GET /slow HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
            begun.acquire();
            String second = "GET /waited HTTP/1.1\r\nHost: localhost\r\nX: %s\r\n\r\n";
            int padding = Math.max(0, secondsBytes - second.formatted("").length());
            out.write(second.formatted("x".repeat(padding)).getBytes(UTF_8));
            sentNanos.set(System.nanoTime());
            Thread.sleep(300);
            byte[] third = request("GET /echo/last", "", "").getBytes(UTF_8);
            out.write(third, 0, Math.min(thirdsBytes, third.length));
            mayEnd.release();
            socket.shutdownOutput();

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("[true]");
        }
    }

    @Test
    void aClientThatWaitsToBeAskedForItsBodyIsAsked() throws IOException {
        var request = client.request("/pools/p")
                .expectContinue(true)
                .header("Content-Type", Response.JSON)
                .POST(BodyPublishers.ofString("{}"));
        assertThat(client.send(request.build()).statusCode()).isEqualTo(200);
    }

    @Test
    void aClientThatHasClosedItsSideGetsAnAnswerLargerThanTheSocketHolds() throws IOException, InterruptedException {
        int bytes = 32 << 20;
        router.get("/large", Access.READ, _ -> Response.stream(Response.CSV, out -> out.write(new byte[bytes])));
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
            socket.getOutputStream().write(request("GET /large", "", "").getBytes(UTF_8));
            socket.shutdownOutput();
            Thread.sleep(100);
            assertThat(socket.getInputStream().readAllBytes().length).isGreaterThan(bytes);
        }
    }

    @Test
    void aStreamToAnOldClientHasNoChunks() throws IOException {
        router.get("/csv", Access.READ, _ -> Response.stream(Response.CSV, out -> out.write("a,b".getBytes(UTF_8))));
        assertThat(exchange("GET /csv HTTP/1.0\r\n\r\n".getBytes(UTF_8))).endsWith("\r\n\r\na,b");
    }

    @Test
    void aPageFromAnotherSiteChangesNothing() throws IOException {
        assertThat(send("POST /pools/p", JSON + "Origin: https://example.com\r\n", "{}"))
                .startsWith("HTTP/1.1 403");
        assertThat(send("POST /pools/p", JSON + "Origin: null\r\n", "{}")).startsWith("HTTP/1.1 403");
        assertThat(send("POST /pools/p", JSON + "Origin: http://localhost:81\r\n", "{}"))
                .startsWith("HTTP/1.1 403");
        assertThat(send("POST /pools/p", "Content-Type: text/plain\r\n", "{}")).startsWith("HTTP/1.1 415");
        assertThat(orders).hasValue(0);
        assertThat(send("POST /pools/p", JSON + "Origin: http://localhost\r\n", "{}"))
                .startsWith("HTTP/1.1 200");
    }

    @Test
    void aForeignNamePointedAtLoopbackIsNotServed() throws IOException {
        String request = "GET /echo/a HTTP/1.1\r\nHost: 127.0.0.1.example.com\r\nConnection: close\r\n\r\n";
        assertThat(exchange(request.getBytes(UTF_8))).startsWith("HTTP/1.1 403");
    }

    @Test
    void aStreamThatFailsIsNeverTakenForWhole() throws IOException {
        router.get(
                "/csv/{bytes}",
                Access.READ,
                request -> Response.stream(Response.CSV, out -> {
                    out.write(new byte[(int) request.pathLong("bytes")]);
                    throw HttpException.notFound("the segment is gone");
                }));
        assertThatThrownBy(() -> client.open("/csv/10"))
                .isInstanceOf(InputException.class)
                .hasMessage("the segment is gone");
        assertThatThrownBy(() -> client.open("/csv/1000000").readAllBytes())
                .isInstanceOfAny(IOException.class, InputException.class);
        assertThat(exchange("GET /csv/100000 HTTP/1.0\r\n\r\n".getBytes(UTF_8))).isEqualTo("connection reset");
    }

    @Test
    void theClientFollowsRedirectsAndWaitsOutAPassing503() {
        var attempts = new AtomicInteger();
        router.post("/moved", Access.ADMINISTER, _ -> {
            throw attempts.incrementAndGet() < 3
                    ? HttpException.unavailable("not yet")
                    : HttpException.redirect(client.address().resolve("/pools/p"));
        });
        assertThat(client.post("/moved", Map.of("seq", 7), Order.class)).isEqualTo(new Order(7L, null));
    }

    @Test
    void targetsGetThroughWhenReadersFillTheServer() throws Exception {
        var entered = new CountDownLatch(WebServer.MAX_OTHER_REQUESTS);
        var release = new CountDownLatch(1);
        router.get("/slow", Access.READ, _ -> {
            entered.countDown();
            release.await();
            return Response.json(true);
        });
        var readers = new ArrayList<Thread>();
        for (int i = 0; i < WebServer.MAX_OTHER_REQUESTS; i++) {
            readers.add(Thread.startVirtualThread(() -> client.get("/slow", Boolean.class)));
        }
        entered.await();
        assertThat(send("GET /echo/a", "", "")).startsWith("HTTP/1.1 503");
        assertThat(send("POST /pools/p", JSON, "{}")).startsWith("HTTP/1.1 200");
        release.countDown();
        for (Thread reader : readers) {
            reader.join();
        }
        assertThat(send("GET /echo/a", "", "")).startsWith("HTTP/1.1 200");
    }

    @Test
    void mangledRequestsNeverFailTheServer() throws IOException {
        var random = new Random(1);
        List<String> samples = List.of(
                request("POST /pools/p%201?x=%41", JSON, "{\"seq\":12,\"target_kw\":-1.5e3}"),
                request("GET /echo/%C3%BC?q=a%20b&q", "", ""));
        for (int round = 0; round < 1_000; round++) {
            byte[] bytes = samples.get(round % samples.size()).getBytes(UTF_8);
            for (int damage = random.nextInt(3); damage >= 0; damage--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 128 : 256);
            }
            assertThat(exchange(bytes)).as(new String(bytes, UTF_8)).doesNotStartWith("HTTP/1.1 500");
        }
        assertThat(send("GET /echo/a", "", "")).startsWith("HTTP/1.1 200");
    }

    private String send(String line, String headers, String body) throws IOException {
        return exchange(request(line, headers, body).getBytes(UTF_8));
    }

    private static String request(String line, String headers, String body) {
        return line + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n" + headers + "Content-Length: "
                + body.length() + "\r\n\r\n" + body;
    }

    private String exchange(byte[] request) throws IOException {
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
            socket.getOutputStream().write(request);
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        } catch (SocketException reset) {
            return "connection reset";
        }
    }
}
