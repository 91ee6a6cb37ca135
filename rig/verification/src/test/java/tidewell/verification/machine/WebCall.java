package tidewell.verification.machine;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpConnectTimeoutException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tidewell.web.VirtualServer;

/** One HTTP request to a node, on a connection of its own. */
public final class WebCall {
    private static final long CONNECT_MILLIS = 3_000;

    /** A whole response. */
    public record Reply(int status, Map<String, List<String>> headers, ByteString body) {}

    /** It completes as a task of the client. To cancel it hangs up. */
    public final CompletableFuture<Reply> reply = new CompletableFuture<>();

    private final Program client;
    private final Network network;
    private final int node;
    private final Pipe back;
    private final Map<String, List<String>> headers = new TreeMap<>();
    private Consumer<ByteString> reader;
    private ByteString received = ByteString.EMPTY;
    private int status;
    private boolean arrived;

    public WebCall(Program client, String method, URI address, Map<String, List<String>> sent, byte[] body) {
        this.client = client;
        network = client.world();
        node = address.getPort() - Network.HTTP_PORT;
        back = network.pipe(node, client.computer.id);
        reader = bytes -> received = received.concat(bytes);
        String query = address.getRawQuery() == null ? "" : "?" + address.getRawQuery();
        var head =
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.valueOf(method), address.getRawPath() + query);
        head.headers().set("Host", address.getAuthority()).setInt("Content-Length", body.length);
        sent.forEach(head.headers()::set);
        Pipe out = network.pipe(client.computer.id, node);
        out.send(client.life.trueMicros(), () -> arrive(head, body));
        client.schedule(
                () -> {
                    if (!arrived) {
                        out.breakOff();
                        reply.completeExceptionally(new HttpConnectTimeoutException("no connection in time"));
                    }
                },
                CONNECT_MILLIS);
    }

    /** The body goes there piece by piece, and not into the reply. */
    public WebCall streamTo(Consumer<ByteString> pieces) {
        reader = pieces;
        return this;
    }

    private void arrive(DefaultHttpRequest head, byte[] body) {
        arrived = true;
        Optional<Network.Listener> listener = network.listener(node);
        if (listener.isEmpty()) {
            toClient(network.timeline.nowMicros(), () -> reply.completeExceptionally(new ConnectException("refused")));
            return;
        }
        Program server = listener.get().program();
        var end = new ServersEnd(server, network.timeline.nowMicros());
        server.atDeath(() -> end.closeAt(network.timeline.nowMicros()));
        server.thread(() -> listener.get().web().answer(head, body, end));
    }

    private void toClient(long sentMicros, Runnable task) {
        if (!reply.isDone()) {
            back.send(sentMicros, () -> client.execute(task));
        }
    }

    private final class ServersEnd implements VirtualServer.Caller {
        private final Program server;
        private final long arrivedMicros;
        private final int powerCutsBefore = network.powerCuts(node);

        ServersEnd(Program server, long arrivedMicros) {
            this.server = server;
            this.arrivedMicros = arrivedMicros;
        }

        @Override
        public long ageMillis() {
            return (server.life.trueMicros() - arrivedMicros) / 1_000;
        }

        @Override
        public void write(HttpObject part) throws IOException {
            if (reply.isDone()) {
                throw new IOException("the client has gone");
            }
            ByteString bytes = part instanceof HttpContent piece
                    ? ByteString.copyFrom(piece.content().nioBuffer())
                    : ByteString.EMPTY;
            toClient(server.life.trueMicros(), () -> {
                // What a computer has not sent is lost with its power. The client sees only that the connection closes.
                if (network.powerCuts(node) != powerCutsBefore) {
                    return;
                }
                if (part instanceof HttpResponse response) {
                    status = response.status().code();
                    response.headers().forEach(header -> headers.put(header.getKey(), List.of(header.getValue())));
                }
                reader.accept(bytes);
                if (part instanceof LastHttpContent) {
                    reply.complete(new Reply(status, headers, received));
                }
            });
        }

        @Override
        public void close() {
            closeAt(server.life.trueMicros());
        }

        void closeAt(long trueMicros) {
            toClient(trueMicros, () -> {
                if (!reply.isDone()) {
                    reply.completeExceptionally(new IOException("the connection was closed"));
                }
            });
        }
    }
}
