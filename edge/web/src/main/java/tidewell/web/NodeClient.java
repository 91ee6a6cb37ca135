package tidewell.web;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import tidewell.input.InputException;
import tidewell.web.identity.Credentials;
import tools.jackson.core.JacksonException;

/**
 * Talks to one node, and follows its redirects. Every method but {@link #send} throws an {@link InputException} with
 * the node's own message when a request fails, after waiting out a passing 503.
 */
public final class NodeClient implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration ANSWER_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RETRY_FOR = Duration.ofSeconds(15);
    private static final Duration RETRY_GAP = Duration.ofMillis(250);
    private static final int MAX_ERROR_BYTES = 1 << 20;

    private final URI address;
    private final HttpClient http;

    public NodeClient(URI address, @Nullable Credentials credentials) {
        this.address = address;
        this.http = httpClient(credentials);
    }

    /** The JDK's client, set up for nodes. */
    public static HttpClient httpClient(@Nullable Credentials credentials) {
        var builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .followRedirects(HttpClient.Redirect.NORMAL)
                .connectTimeout(CONNECT_TIMEOUT);
        return (credentials == null ? builder : builder.sslContext(credentials.sslContext())).build();
    }

    /** Makes a name safe as one segment of a path, or as a value in a query. */
    public static String encode(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    public URI address() {
        return address;
    }

    public <T> T get(String path, Class<T> type) {
        return Json.MAPPER.readValue(open(path), type);
    }

    /** A streamed body, which the caller closes. Reading it fails if the node could not finish it. */
    public InputStream open(String path) {
        return succeed(request(path).build());
    }

    public <T> T post(String path, Object json, Class<T> type) {
        return call("POST", path, Response.JSON, Json.MAPPER.writeValueAsBytes(json), type);
    }

    public <T> T call(String method, String path, String contentType, byte[] body, Class<T> type) {
        var request =
                request(path).header("Content-Type", contentType).method(method, BodyPublishers.ofByteArray(body));
        return Json.MAPPER.readValue(succeed(request.build()), type);
    }

    public HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(address.resolve(path)).timeout(ANSWER_TIMEOUT);
    }

    /** One attempt, whatever its status. */
    public HttpResponse<InputStream> send(HttpRequest request) throws IOException {
        try {
            return http.send(request, BodyHandlers.ofInputStream());
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted");
        }
    }

    private InputStream succeed(HttpRequest request) {
        long giveUpNanos = System.nanoTime() + RETRY_FOR.toNanos();
        try {
            while (true) {
                HttpResponse<InputStream> response = send(request);
                if (response.statusCode() / 100 == 2) {
                    return response.body();
                }
                String error = errorOf(response);
                if (response.statusCode() != 503 || System.nanoTime() - giveUpNanos > 0) {
                    throw new InputException(error);
                }
                Thread.sleep(RETRY_GAP);
            }
        } catch (ConnectException refused) {
            throw new InputException(
                    "no node answers at " + address + ": start it, or name another with --node", refused);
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

    private static String errorOf(HttpResponse<InputStream> response) throws IOException {
        String otherwise = response.uri() + " answered with status " + response.statusCode();
        try (InputStream body = response.body()) {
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
