package tidewell.web;

import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** What a {@link WebServer} does with a connection, without the socket. It is here since that is private to this package. */
public final class VirtualServer {
    private static final long ROOM_BYTES = 1L << 30;

    /** The other end of a connection. */
    public interface Caller {
        long ageMillis();

        /** Throws once the client has gone. */
        void write(HttpObject part) throws IOException;

        void close();
    }

    private final Router router;
    private final Places places = new Places(1_000, Duration.ofSeconds(1), false);
    private final MemoryBudget memory = new MemoryBudget(ROOM_BYTES, ClientHeap.OF_THE_PROCESS);
    private final ReadingRoom largeAnswers = new ReadingRoom(ROOM_BYTES, Duration.ofSeconds(10));

    public VirtualServer(Router router) {
        this.router = router;
    }

    public static ClientHeap emptyHeap() {
        return new ClientHeap(Runtime.getRuntime().maxMemory());
    }

    /** Blocks until the one request of a new connection is answered. */
    public void answer(HttpRequest head, byte[] body, Caller client) {
        var input = new ArrayDeque<Connection.Input>(
                List.of(new Connection.Head(head, client::ageMillis), new Connection.Piece(body, true)));
        new Conversation(
                        new Once(input, client),
                        Client.LOCAL,
                        false,
                        router,
                        places,
                        memory,
                        largeAnswers,
                        Runnable::run)
                .run();
    }

    private record Once(Queue<Input> input, Caller client) implements Connection {
        @Override
        public Input read(long deadlineNanos) throws IOException {
            if (input.isEmpty()) {
                throw new IOException("the client has gone");
            }
            return input.remove();
        }

        @Override
        public void write(HttpObject part) throws IOException {
            client.write(part);
        }

        @Override
        public long ageMillis() {
            return client.ageMillis();
        }

        @Override
        public long millisSince(Arrival arrival) {
            return arrival.millisAgo();
        }

        @Override
        public void close() {
            client.close();
        }

        @Override
        public void evict() {
            close();
        }

        @Override
        public long waitedNanos() {
            return 0;
        }

        @Override
        public long stalledNanos() {
            return -1;
        }

        @Override
        public boolean operates() {
            return false;
        }

        @Override
        public void forgetWaits() {}

        @Override
        public void markOperating() {}

        @Override
        public void resetOnClose(boolean reset) {}
    }
}
