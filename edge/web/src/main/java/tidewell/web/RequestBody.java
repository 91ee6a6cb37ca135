package tidewell.web;

import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;

/** A request's body as it arrives. A body that is cut short or malformed throws, and never just ends. */
final class RequestBody extends InputStream {
    private final Connection connection;
    private final long deadlineNanos;
    private ByteBuffer piece = ByteBuffer.allocate(0);
    private boolean withheld;
    private boolean last;

    RequestBody(Connection connection, boolean awaitsContinue, Duration maxTime) {
        this.connection = connection;
        withheld = awaitsContinue;
        deadlineNanos = System.nanoTime() + maxTime.toNanos();
    }

    /** Whether the client still waits to be asked for it. */
    boolean withheld() {
        return withheld;
    }

    @Override
    public int read() throws IOException {
        return hasMore() ? Byte.toUnsignedInt(piece.get()) : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (length > 0 && !hasMore()) {
            return -1;
        }
        int count = Math.min(length, piece.remaining());
        piece.get(into, offset, count);
        return count;
    }

    private boolean hasMore() throws IOException {
        if (withheld) {
            withheld = false;
            connection.write(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        while (!piece.hasRemaining() && !last) {
            if (!(connection.read(deadlineNanos) instanceof Connection.Piece next)) {
                connection.close();
                throw new IOException("the request's body is malformed");
            }
            piece = ByteBuffer.wrap(next.bytes());
            last = next.last();
        }
        return piece.hasRemaining();
    }
}
