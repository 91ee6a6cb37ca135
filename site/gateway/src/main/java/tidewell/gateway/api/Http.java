package tidewell.gateway.api;

import java.io.IOException;
import java.net.ProxySelector;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.impl.routing.SystemDefaultRoutePlanner;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.SocketConfig;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.util.TimeValue;

/**
 * Makes one request within a time and a size. It follows no redirect, repeats nothing, and its failures name nothing that was sent.
 *
 * <p>A request that is given up must not arrive later. So each has a connection of HTTP/1.1 to itself, which is reset when it is
 * closed, even by a kill. The JDK's client can do neither.
 */
final class Http {
    private static final int MAX_ANSWER_BYTES = 32 << 20;
    private static final long MAX_WAIT_SECONDS = 86_400;

    /** Routers forget an idle connection without a word. */
    private static final TimeValue MOST_IDLE = TimeValue.ofSeconds(30);

    record Response(int status, OptionalLong retryAfterMillis, byte[] body) {}

    private final PoolingHttpClientConnectionManager connections;
    private final CloseableHttpClient client;

    Http(int mostAtOnce) {
        connections = PoolingHttpClientConnectionManagerBuilder.create()
                .useSystemProperties()
                .setMaxConnTotal(mostAtOnce)
                .setMaxConnPerRoute(mostAtOnce)
                .setDefaultSocketConfig(SocketConfig.custom()
                        .setSoLinger(TimeValue.ZERO_MILLISECONDS)
                        .build())
                .setDefaultConnectionConfig(ConnectionConfig.custom()
                        .setValidateAfterInactivity(TimeValue.ZERO_MILLISECONDS)
                        .build())
                .build();
        client = HttpClients.custom()
                .setConnectionManager(connections)
                .setRoutePlanner(new SystemDefaultRoutePlanner(ProxySelector.getDefault()))
                .setDefaultRequestConfig(RequestConfig.custom()
                        .setAuthenticationEnabled(false)
                        .setProtocolUpgradeEnabled(false)
                        .build())
                .setUserAgent("tidewell-gateway")
                .disableAutomaticRetries()
                .disableRedirectHandling()
                .disableCookieManagement()
                .disableContentCompression()
                .build();
    }

    /** An {@link Extension} signs a request in the JDK's form. */
    Response send(HttpRequest request, long timeoutMillis) throws IOException {
        var sent = new HttpUriRequestBase(request.method(), request.uri());
        request.headers().map().forEach((name, values) -> values.forEach(value -> sent.addHeader(name, value)));
        var answer = new FutureTask<>(() -> {
            request.bodyPublisher()
                    .filter(body -> body.contentLength() != 0)
                    .ifPresent(body -> sent.setEntity(new ByteArrayEntity(bytes(body), null)));
            connections.closeIdle(MOST_IDLE);
            return client.execute(sent, Http::response);
        });
        Thread.startVirtualThread(answer);
        try {
            return answer.get(timeoutMillis, TimeUnit.MILLISECONDS);
        } catch (TimeoutException | InterruptedException late) {
            sent.cancel();
            // What has lost this connection may have lost the others too.
            connections.closeIdle(TimeValue.ZERO_MILLISECONDS);
            throw new IOException("no answer came within " + timeoutMillis + " ms", late);
        } catch (ExecutionException failure) {
            Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
            throw new IOException("the connection failed (" + cause.getClass().getSimpleName() + ")", cause);
        }
    }

    private static byte[] bytes(HttpRequest.BodyPublisher body) {
        BodySubscriber<byte[]> whole = BodySubscribers.ofByteArray();
        body.subscribe(new Flow.Subscriber<>() {
            @Override
            public void onSubscribe(Flow.Subscription subscription) {
                whole.onSubscribe(subscription);
            }

            @Override
            public void onNext(ByteBuffer part) {
                whole.onNext(List.of(part));
            }

            @Override
            public void onError(Throwable failure) {
                whole.onError(failure);
            }

            @Override
            public void onComplete() {
                whole.onComplete();
            }
        });
        return whole.getBody().toCompletableFuture().join();
    }

    private static Response response(ClassicHttpResponse response) throws IOException {
        HttpEntity entity = response.getEntity();
        byte[] body = entity == null ? new byte[0] : entity.getContent().readNBytes(MAX_ANSWER_BYTES + 1);
        if (body.length > MAX_ANSWER_BYTES) {
            throw new IOException("the answer is too long");
        }
        return new Response(response.getCode(), retryAfterMillis(response), body);
    }

    /** In seconds or as a date. A date is counted from the server's own, since the clocks may differ. */
    private static OptionalLong retryAfterMillis(ClassicHttpResponse response) {
        String after = header(response, "Retry-After").orElse("").strip();
        try {
            long seconds = after.matches("\\d{1,18}")
                    ? Long.parseLong(after)
                    : Duration.between(header(response, "Date").map(Http::date).orElseGet(Instant::now), date(after))
                            .toSeconds();
            return OptionalLong.of(1_000 * Math.clamp(seconds, 0, MAX_WAIT_SECONDS));
        } catch (DateTimeParseException _) {
            return OptionalLong.empty();
        }
    }

    private static Optional<String> header(ClassicHttpResponse response, String name) {
        return Optional.ofNullable(response.getFirstHeader(name)).map(Header::getValue);
    }

    private static Instant date(String text) {
        return ZonedDateTime.parse(text, DateTimeFormatter.RFC_1123_DATE_TIME).toInstant();
    }
}
