package tidewell.web;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.input.InputException;

/** Serves a {@link Router} with the JDK's HTTP server, on a virtual thread for each request. */
public final class WebServer implements AutoCloseable {
    public static final int MAX_CONNECTIONS = 2_000;
    /** Of requests other than targets, which are never refused for the sake of these. */
    public static final int MAX_OTHER_REQUESTS = 256;

    public static final int MAX_HEADER_BYTES = 32 << 10;
    public static final int MAX_REQUEST_SECONDS = 120;

    private static final int STREAM_BUFFER_BYTES = 32 << 10;
    private static final Logger LOG = LoggerFactory.getLogger(WebServer.class);

    static {
        // The JDK reads these once for the process. Without nodelay, a body waits 40 ms for its headers' ACK.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTIONS));
        System.setProperty("sun.net.httpserver.maxIdleConnections", Integer.toString(MAX_CONNECTIONS));
        System.setProperty("sun.net.httpserver.maxReqHeaderSize", Integer.toString(MAX_HEADER_BYTES));
        System.setProperty("sun.net.httpserver.maxReqTime", Integer.toString(MAX_REQUEST_SECONDS));
    }

    private final HttpServer server;
    private final @Nullable Credentials credentials;
    private final Semaphore otherRequests = new Semaphore(MAX_OTHER_REQUESTS);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    private WebServer(HttpServer server, @Nullable Credentials credentials) {
        this.server = server;
        this.credentials = credentials;
    }

    /** Takes the port, and answers nothing until {@link #serve}. Without credentials every client is local. */
    public static WebServer bind(InetSocketAddress address, @Nullable Credentials credentials) throws IOException {
        if (credentials == null) {
            if (!address.getAddress().isLoopbackAddress()) {
                throw new InputException(address.getHostString() + " is not a loopback address, so it needs TLS");
            }
            return new WebServer(HttpServer.create(address, MAX_CONNECTIONS), null);
        }
        HttpsServer server = HttpsServer.create(address, MAX_CONNECTIONS);
        server.setHttpsConfigurator(new HttpsConfigurator(credentials.sslContext()) {
            @Override
            public void configure(HttpsParameters connection) {
                connection.setSSLParameters(Credentials.serverParameters());
            }
        });
        return new WebServer(server, credentials);
    }

    public WebServer serve(Router router) {
        server.createContext("/", exchange -> answer(router, exchange));
        server.setExecutor(threads);
        server.start();
        return this;
    }

    public int port() {
        return server.getAddress().getPort();
    }

    /** An exception that leaves this method makes the JDK drop the connection. */
    private void answer(Router router, HttpExchange exchange) throws IOException {
        try {
            String method = exchange.getRequestMethod();
            BrowserGuard.check(method, exchange.getRequestHeaders(), credentials != null);
            Identity identity = identify(exchange);
            Router.Match match = router.match(method, exchange.getRequestURI().getRawPath());
            match.route().access().check(identity, match.parameters().get("pool"));
            run(match.route(), exchange, new Request(exchange, identity, match.parameters()));
        } catch (IOException | InterruptedException | RuntimeException problem) {
            if (LazyBody.begun(exchange)) {
                if (!(problem instanceof IOException || problem instanceof UncheckedIOException)) {
                    explain(exchange, problem);
                }
                throw new IOException("the response was cut short", problem);
            }
            exchange.getResponseHeaders().clear();
            sendWhole(exchange, explain(exchange, problem));
        }
        exchange.close();
    }

    private void run(Router.Route route, HttpExchange exchange, Request request)
            throws IOException, InterruptedException {
        // The operator's targets and notices have limits of their own, so readers cannot crowd them out.
        int permits = route.access() == Access.OPERATE || route.access() == Access.LISTEN ? 0 : 1;
        if (!otherRequests.tryAcquire(permits)) {
            throw HttpException.unavailable("this node is busy with " + MAX_OTHER_REQUESTS + " requests: try again");
        }
        try {
            send(exchange, route.handler().handle(request));
        } finally {
            otherRequests.release(permits);
        }
    }

    private Identity identify(HttpExchange exchange) {
        if (credentials == null) {
            return Identity.LOCAL;
        }
        return credentials
                .identify(((HttpsExchange) exchange).getSSLSession())
                .orElseThrow(() -> new HttpException(403, "this certificate is revoked or expired: ask for a new one"));
    }

    private static Response explain(HttpExchange exchange, Exception problem) {
        String message = Objects.requireNonNullElse(problem.getMessage(), problem.toString());
        return switch (problem) {
            case HttpException refusal -> refusal.response();
            case InputException _ -> Response.error(400, message);
            case InterruptedException _ -> Response.error(503, "this node is stopping: try another");
            case IOException _, UncheckedIOException _ -> Response.error(503, "reading or writing failed: " + message);
            default -> {
                LOG.error("{} {} failed", exchange.getRequestMethod(), exchange.getRequestURI(), problem);
                yield Response.error(500, "the node failed on this request: its log says why");
            }
        };
    }

    private void send(HttpExchange exchange, Response response) throws IOException, InterruptedException {
        if (response.body() instanceof Response.Streamed streamed) {
            setHeaders(exchange, response);
            var out = new BufferedOutputStream(
                    new LazyBody(exchange, response.status(), () -> identify(exchange)), STREAM_BUFFER_BYTES);
            streamed.writeTo(out);
            out.flush();
        } else {
            sendWhole(exchange, response);
        }
    }

    private static void sendWhole(HttpExchange exchange, Response response) throws IOException {
        byte[] bytes = ((Response.Whole) response.body()).bytes();
        setHeaders(exchange, response);
        if (bytes.length == 0 || exchange.getRequestMethod().equals("HEAD")) {
            exchange.sendResponseHeaders(response.status(), -1);
        } else {
            exchange.sendResponseHeaders(response.status(), bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }

    private static void setHeaders(HttpExchange exchange, Response response) {
        exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
        exchange.getResponseHeaders().set("Cache-Control", "no-store");
        response.headers().forEach(exchange.getResponseHeaders()::set);
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }
}
