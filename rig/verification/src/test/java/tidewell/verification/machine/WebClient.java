package tidewell.verification.machine;

import com.google.protobuf.ByteString;
import java.net.Authenticator;
import java.net.CookieHandler;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Flow;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** The JDK's HTTP client, over {@link WebCall}s. A response is handed over once it is whole. */
final class WebClient extends HttpClient {
    private final Program program;

    WebClient(Program program) {
        this.program = program;
    }

    @Override
    public <T> CompletableFuture<HttpResponse<T>> sendAsync(HttpRequest request, HttpResponse.BodyHandler<T> handler) {
        var body = new Gathered();
        request.bodyPublisher().ifPresent(publisher -> publisher.subscribe(body));
        var call = new WebCall(
                program, request.method(), request.uri(), request.headers().map(), body.bytes.toByteArray());
        request.timeout()
                .ifPresent(limit -> program.after(
                        limit, () -> call.reply.completeExceptionally(new HttpTimeoutException("no answer"))));
        return call.reply.thenCompose(reply -> {
            program.lastStatus = reply.status();
            return read(request, reply, handler);
        });
    }

    private static <T> CompletableFuture<HttpResponse<T>> read(
            HttpRequest request, WebCall.Reply reply, HttpResponse.BodyHandler<T> handler) {
        var head = new Head(reply.status(), HttpHeaders.of(reply.headers(), (_, _) -> true), Version.HTTP_1_1);
        HttpResponse.BodySubscriber<T> reader = handler.apply(head);
        reader.onSubscribe(new Flow.Subscription() {
            @Override
            public void request(long count) {}

            @Override
            public void cancel() {}
        });
        reader.onNext(List.of(reply.body().asReadOnlyByteBuffer()));
        reader.onComplete();
        return reader.getBody()
                .<HttpResponse<T>>thenApply(body ->
                        new Response<>(head.statusCode(), head.headers(), head.version(), request, request.uri(), body))
                .toCompletableFuture();
    }

    private record Head(int statusCode, HttpHeaders headers, Version version) implements HttpResponse.ResponseInfo {}

    private record Response<T>(
            int statusCode, HttpHeaders headers, Version version, HttpRequest request, URI uri, T body)
            implements HttpResponse<T> {
        @Override
        public Optional<HttpResponse<T>> previousResponse() {
            return Optional.empty();
        }

        @Override
        public Optional<SSLSession> sslSession() {
            return Optional.empty();
        }
    }

    /** The publishers of bytes in memory give them all at once. */
    private static final class Gathered implements Flow.Subscriber<ByteBuffer> {
        private ByteString bytes = ByteString.EMPTY;

        @Override
        public void onSubscribe(Flow.Subscription subscription) {
            subscription.request(Long.MAX_VALUE);
        }

        @Override
        public void onNext(ByteBuffer piece) {
            bytes = bytes.concat(ByteString.copyFrom(piece));
        }

        @Override
        public void onError(Throwable problem) {
            throw new IllegalStateException(problem);
        }

        @Override
        public void onComplete() {}
    }

    @Override
    public <T> CompletableFuture<HttpResponse<T>> sendAsync(
            HttpRequest request,
            HttpResponse.BodyHandler<T> handler,
            HttpResponse.@Nullable PushPromiseHandler<T> pushes) {
        return sendAsync(request, handler);
    }

    @Override
    public <T> HttpResponse<T> send(HttpRequest request, HttpResponse.BodyHandler<T> handler) {
        throw new UnsupportedOperationException("the product never waits for a node without a limit");
    }

    @Override
    public Optional<CookieHandler> cookieHandler() {
        return Optional.empty();
    }

    @Override
    public Optional<Duration> connectTimeout() {
        return Optional.empty();
    }

    @Override
    public Redirect followRedirects() {
        return Redirect.NEVER;
    }

    @Override
    public Optional<ProxySelector> proxy() {
        return Optional.empty();
    }

    @Override
    public SSLContext sslContext() {
        throw new UnsupportedOperationException("the world has no TLS");
    }

    @Override
    public SSLParameters sslParameters() {
        return new SSLParameters();
    }

    @Override
    public Optional<Authenticator> authenticator() {
        return Optional.empty();
    }

    @Override
    public Version version() {
        return Version.HTTP_1_1;
    }

    @Override
    public Optional<Executor> executor() {
        return Optional.empty();
    }
}
