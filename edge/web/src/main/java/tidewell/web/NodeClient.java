package tidewell.web;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidewell.common.InputException;
import tidewell.web.identity.Credentials;
import tools.jackson.core.JacksonException;

/**
 * Talks to one node, and follows its redirects. Every method but {@link #send} throws an {@link InputException} with
 * the node's own message when a request fails, after waiting out a passing 503.
 */
public final class NodeClient implements AutoCloseable {
    public static final String TICKET_ROUTE = "/v1/ticket";
    public static final String TICKET_HEADER = "Tidewell-Ticket";

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration ANSWER_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RETRY_FOR = Duration.ofSeconds(15);
    private static final Duration RETRY_FOR_EACH_LOG = Duration.ofSeconds(1);
    private static final Duration RETRY_GAP = Duration.ofMillis(250);
    private static final int MAX_ERROR_BYTES = 1 << 20;

    private static final Duration CHECK_GAP = Duration.ofSeconds(5);
    private static final int MAX_REDIRECTS = 4;

    private final URI address;
    private final @Nullable Credentials credentials;
    private final HttpClient http;
    private final Silence silence;
    private final Patience patience;
    private volatile boolean givesUpOnce;
    private volatile boolean wasAnswered;

    public NodeClient(URI address, @Nullable Credentials credentials) {
        this(address, credentials, CHECK_GAP);
    }

    NodeClient(URI address, @Nullable Credentials credentials, Duration checkGap) {
        this(address, credentials, checkGap, RETRY_FOR);
    }

    NodeClient(URI address, @Nullable Credentials credentials, Duration checkGap, Duration retryFor) {
        this.patience = new Patience(retryFor);
        this.address = address;
        this.credentials = credentials;
        // Redirects are followed here, so that a failure can name the node that it was with.
        this.http = builder(credentials).build();
        this.silence = new Silence(http, checkGap);
    }

    /** The JDK's client, set up for nodes. */
    public static HttpClient httpClient(@Nullable Credentials credentials) {
        return builder(credentials).followRedirects(HttpClient.Redirect.NORMAL).build();
    }

    private static HttpClient.Builder builder(@Nullable Credentials credentials) {
        var builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
        return credentials == null ? builder : builder.sslContext(credentials.sslContext());
    }

    /** Makes a name safe as one segment of a path, or as a value in a query. */
    public static String encode(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    /** For a command that goes on after a failure: once its node has fallen silent, all later requests fail at once. */
    public NodeClient givingUpOnce() {
        givesUpOnce = true;
        return this;
    }

    /** For a command that starts up to so many logs at once. Until they run, the catalog may have no leader. */
    public void waitForLogs(long logs, Consumer<String> toldOfWait) {
        patience.extendTo(RETRY_FOR_EACH_LOG.multipliedBy(logs), toldOfWait);
    }

    /** To the same node, as the same identity. The caller closes it. */
    public Line newLine() {
        return new Line(address, credentials, CONNECT_TIMEOUT);
    }

    public URI address() {
        return address;
    }

    public <T> T get(String path, Class<T> type) {
        return json(open(path), type);
    }

    /** A streamed body, which the caller closes. Reading it fails if the node could not finish it. */
    public InputStream open(String path) {
        return succeed(() -> send(request(path).build()));
    }

    public <T> T post(String path, Object json, Class<T> type) {
        return call("POST", path, Response.JSON, Json.MAPPER.writeValueAsBytes(json), type);
    }

    public <T> T call(String method, String path, String contentType, byte[] body, Class<T> type) {
        return json(succeed(() -> send(request(method, path, contentType, body).build())), type);
    }

    public <T> T change(String path, Object json, Class<T> type) {
        return change(path, Response.JSON, Json.MAPPER.writeValueAsBytes(json), type);
    }

    /** Posts a change of the catalog. Each attempt bears a new ticket, so that one which is held up cannot undo a later change. */
    public <T> T change(String path, String contentType, byte[] body, Class<T> type) {
        return json(succeed(() -> sendWithTicket(request("POST", path, contentType, body))), type);
    }

    private HttpResponse<InputStream> sendWithTicket(HttpRequest.Builder change) throws IOException {
        HttpResponse<InputStream> offer = send(request(TICKET_ROUTE).build());
        if (offer.statusCode() != 200) {
            return offer;
        }
        try (InputStream body = silence.watched(offer.body(), offer.uri())) {
            byte[] bytes = body.readNBytes(MAX_ERROR_BYTES);
            change.header(
                    TICKET_HEADER,
                    Json.MAPPER.readTree(bytes).required("ticket").asString());
        } catch (JacksonException unreadable) {
            throw new IOException("its answer is no ticket", unreadable);
        }
        return send(change.build());
    }

    private HttpRequest.Builder request(String method, String path, String contentType, byte[] body) {
        return request(path).header("Content-Type", contentType).method(method, BodyPublishers.ofByteArray(body));
    }

    private static <T> T json(InputStream body, Class<T> type) {
        try (body) {
            return Json.MAPPER.readValue(body.readAllBytes(), type);
        } catch (IOException broken) {
            throw new InputException(String.valueOf(broken.getMessage()), broken);
        }
    }

    public HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(address.resolve(path)).timeout(ANSWER_TIMEOUT);
    }

    /** One attempt, whatever its status. */
    public HttpResponse<InputStream> send(HttpRequest request) throws IOException {
        HttpResponse<InputStream> response = sendOnce(request);
        for (int redirects = 0; redirects < MAX_REDIRECTS; redirects++) {
            Optional<URI> next = redirect(response);
            if (next.isEmpty()) {
                break;
            }
            response.body().close();
            try {
                response = sendOnce(HttpRequest.newBuilder(request, (_, _) -> true)
                        .uri(next.get())
                        .build());
            } catch (ConnectException | HttpConnectTimeoutException down) {
                throw new ReplicaDown(next.get(), down);
            }
        }
        return response;
    }

    /** Never from TLS to plain text. */
    private Optional<URI> redirect(HttpResponse<InputStream> response) {
        return response.headers()
                .firstValue("Location")
                .filter(_ -> response.statusCode() == 307)
                .map(response.uri()::resolve)
                .filter(next -> address.getScheme().equals(next.getScheme()));
    }

    private HttpResponse<InputStream> sendOnce(HttpRequest request) throws IOException {
        return silence.await(http.sendAsync(request, BodyHandlers.ofInputStream()), request.uri());
    }

    /** The node that was asked is up, and the one that it sent the request on to is not. */
    private static final class ReplicaDown extends IOException {
        private static final long serialVersionUID = 1;

        ReplicaDown(URI replica, IOException cause) {
            super(
                    "the replica at " + replica.getAuthority()
                            + " does not answer: start the nodes that have this pool",
                    cause);
        }
    }

    private interface Attempt {
        HttpResponse<InputStream> make() throws IOException;
    }

    private InputStream succeed(Attempt attempt) {
        Patience.Wait wait = patience.new Wait();
        try {
            while (true) {
                try {
                    if (givesUpOnce) {
                        silence.refuseIfGone(address);
                    }
                    HttpResponse<InputStream> response = attempt.make();
                    wasAnswered = true;
                    InputStream body = silence.watched(response.body(), response.uri());
                    if (response.statusCode() / 100 == 2) {
                        return body;
                    }
                    String error = errorOf(response, body);
                    if (response.statusCode() != 503 || wait.isOver(error)) {
                        throw new InputException(error);
                    }
                } catch (ReplicaDown down) {
                    if (wait.isOver(String.valueOf(down.getMessage()))) {
                        throw new InputException(String.valueOf(down.getMessage()), down);
                    }
                } catch (HttpConnectTimeoutException slow) {
                    if (givesUpOnce && wasAnswered) {
                        silence.giveUpUnlessThere(address);
                    }
                    throw slow;
                }
                Thread.sleep(RETRY_GAP);
            }
        } catch (Silence.Broken broken) {
            throw new InputException(String.valueOf(broken.getMessage()), broken);
        } catch (ConnectException | HttpConnectTimeoutException refused) {
            throw new InputException(
                    "no node answers at " + address + ": start it, or name another with --node", refused);
        } catch (HttpTimeoutException late) {
            throw new InputException(
                    "the node at " + address.getAuthority() + " gave no answer in " + ANSWER_TIMEOUT.toMinutes()
                            + " minutes: try again, or name another with --node",
                    late);
        } catch (IOException problem) {
            // It may quote what the other end sent, such as the bytes of a TLS alert.
            String cause = String.valueOf(problem.getMessage()).replaceAll("\\p{Cntrl}", "?");
            throw new InputException(
                    "talking to " + address + " failed (" + cause
                            + "): check that this is a node's HTTP port, and that --tls matches its setup",
                    problem);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InputException("interrupted while waiting for " + address, interrupted);
        }
    }

    private static String errorOf(HttpResponse<InputStream> response, InputStream body) throws IOException {
        String otherwise = response.uri() + " answered with status " + response.statusCode();
        try (body) {
            var json = Json.MAPPER.readTree(body.readNBytes(MAX_ERROR_BYTES));
            return json.path("error").asString(json.path("reason").asString(otherwise));
        } catch (JacksonException notJson) {
            return otherwise;
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
