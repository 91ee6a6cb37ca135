package tidewell.gateway.api;

import java.io.ByteArrayOutputStream;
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
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.async.CloseableHttpAsyncClient;
import org.apache.hc.client5.http.impl.async.HttpAsyncClients;
import org.apache.hc.client5.http.impl.nio.PoolingAsyncClientConnectionManager;
import org.apache.hc.client5.http.impl.nio.PoolingAsyncClientConnectionManagerBuilder;
import org.apache.hc.client5.http.impl.routing.SystemDefaultRoutePlanner;
import org.apache.hc.core5.concurrent.FutureCallback;
import org.apache.hc.core5.http.EntityDetails;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpMessage;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.nio.AsyncResponseConsumer;
import org.apache.hc.core5.http.nio.CapacityChannel;
import org.apache.hc.core5.http.nio.support.AsyncRequestBuilder;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.reactor.IOReactorConfig;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/**
 * Makes one request within a time and a size. It follows no redirect, repeats nothing, and its failures name nothing that was sent.
 *
 * <p>A request that is given up must not arrive later. So each has a connection to itself, with HTTP/2 too, which is reset when
 * it is closed, even by a kill. The JDK's client can do neither.
 */
final class Http {
    private static final int MAX_ANSWER_BYTES = 32 << 20;
    private static final long MAX_WAIT_SECONDS = 86_400;

    /** Routers forget an idle connection without a word. */
    private static final TimeValue MOST_IDLE = TimeValue.ofSeconds(30);

    record Response(int status, OptionalLong retryAfterMillis, byte[] body) {}

    /** No request waits longer. */
    private static final Timeout MOST_CONNECTING = Timeout.ofSeconds(10);

    private static final int THREADS = 2;

    private final PoolingAsyncClientConnectionManager connections;
    private final CloseableHttpAsyncClient client;

    /** Its callers bound the requests in flight. */
    Http() {
        connections = PoolingAsyncClientConnectionManagerBuilder.create()
                .useSystemProperties()
                .setMaxConnTotal(Integer.MAX_VALUE)
                .setMaxConnPerRoute(Integer.MAX_VALUE)
                .setMessageMultiplexing(false)
                .setDefaultConnectionConfig(ConnectionConfig.custom()
                        .setConnectTimeout(MOST_CONNECTING)
                        .build())
                .build();
        client = HttpAsyncClients.custom()
                .setConnectionManager(connections)
                .setIOReactorConfig(IOReactorConfig.custom()
                        .setIoThreadCount(THREADS)
                        .setSoLinger(TimeValue.ZERO_MILLISECONDS)
                        .build())
                .setRoutePlanner(new SystemDefaultRoutePlanner(ProxySelector.getDefault()))
                .setDefaultRequestConfig(RequestConfig.custom()
                        .setHardCancellationEnabled(true)
                        .setAuthenticationEnabled(false)
                        .setProtocolUpgradeEnabled(false)
                        .build())
                .addRequestInterceptorLast(Http::stateLength)
                .setUserAgent("tidewell-gateway")
                .disableAutomaticRetries()
                .disableRedirectHandling()
                .disableCookieManagement()
                .build();
        client.start();
    }

    /** HTTP/2 does not need it, but a proxy in front of the API may. */
    private static void stateLength(HttpMessage request, @Nullable EntityDetails body, HttpContext context) {
        if (body != null) {
            request.setHeader(HttpHeaders.CONTENT_LENGTH, body.getContentLength());
        }
    }

    /** An {@link Extension} signs a request in the JDK's form. */
    Response send(HttpRequest request, long timeoutMillis) throws IOException {
        var sent = AsyncRequestBuilder.create(request.method()).setUri(request.uri());
        request.headers().map().forEach((name, values) -> values.forEach(value -> sent.addHeader(name, value)));
        request.bodyPublisher()
                .filter(body -> body.contentLength() != 0)
                .ifPresent(body -> sent.setEntity(bytes(body), null));
        connections.closeIdle(MOST_IDLE);
        Future<Response> answer = client.execute(sent.build(), new Reader(), null);
        try {
            return answer.get(timeoutMillis, TimeUnit.MILLISECONDS);
        } catch (TimeoutException | InterruptedException late) {
            answer.cancel(true);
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

    /** The library's own readers refuse a charset that Java lacks, though only the bytes matter. */
    private static final class Reader implements AsyncResponseConsumer<Response> {
        private final ByteArrayOutputStream body = new ByteArrayOutputStream();
        private Runnable finish = () -> {};

        @Override
        public void consumeResponse(
                HttpResponse response,
                @Nullable EntityDetails entity,
                HttpContext context,
                FutureCallback<Response> result) {
            finish = () ->
                    result.completed(new Response(response.getCode(), retryAfterMillis(response), body.toByteArray()));
            if (entity == null) {
                finish.run();
            }
        }

        @Override
        public void updateCapacity(CapacityChannel channel) throws IOException {
            channel.update(MAX_ANSWER_BYTES);
        }

        @Override
        public void consume(ByteBuffer part) throws IOException {
            if (body.size() + part.remaining() > MAX_ANSWER_BYTES) {
                throw new IOException("the answer is too long");
            }
            byte[] bytes = new byte[part.remaining()];
            part.get(bytes);
            body.writeBytes(bytes);
        }

        @Override
        public void streamEnd(@Nullable List<? extends Header> trailers) {
            finish.run();
        }

        @Override
        public void informationResponse(HttpResponse response, HttpContext context) {}

        @Override
        public void failed(Exception cause) {}

        @Override
        public void releaseResources() {}
    }

    /** In seconds or as a date. A date is counted from the server's own, since the clocks may differ. */
    private static OptionalLong retryAfterMillis(HttpResponse response) {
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

    private static Optional<String> header(HttpResponse response, String name) {
        return Optional.ofNullable(response.getFirstHeader(name)).map(Header::getValue);
    }

    private static Instant date(String text) {
        return ZonedDateTime.parse(text, DateTimeFormatter.RFC_1123_DATE_TIME).toInstant();
    }
}
