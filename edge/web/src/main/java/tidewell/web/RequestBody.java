package tidewell.web;

import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;

/** A request's body as it arrives. A body that is cut short or malformed throws, and never just ends. */
final class RequestBody extends InputStream {
    /** A body that comes more slowly than this, after the grace, would hold its place and memory for nothing. */
    private static final long MIN_BYTES_PER_SECOND = 16 << 10;

    private static final Duration GRACE = Duration.ofSeconds(10);

    private final Connection connection;
    private final long deadlineNanos;
    private ByteBuffer piece = ByteBuffer.allocate(0);
    private boolean withheld;
    private boolean last;
    private long bytesRead;
    private long maxBytes = Long.MAX_VALUE;
    private Runnable recheck = () -> {};

    RequestBody(Connection connection, boolean awaitsContinue, Duration maxTime) {
        this.connection = connection;
        withheld = awaitsContinue;
        deadlineNanos = System.nanoTime() + maxTime.toNanos();
    }

    void limit(long declaredBytes, long allowedBytes) {
        maxBytes = allowedBytes;
        refuseBeyondLimit(declaredBytes);
    }

    /** It runs after each piece, and may throw. */
    void recheckWith(Runnable check) {
        recheck = check;
    }

    private void refuseBeyondLimit(long bytes) {
        if (bytes > maxBytes) {
            throw new HttpException(413, "the body is larger than the limit of " + maxBytes + " bytes");
        }
    }

    /** Whether the client still waits to be asked for it. */
    boolean withheld() {
        return withheld;
    }

    boolean isRead() {
        return last && !piece.hasRemaining();
    }

    /** Whatever its length, and whoever sends it. */
    void skipRest() throws IOException {
        maxBytes = Long.MAX_VALUE;
        recheck = () -> {};
        while (hasMore()) {
            piece.position(piece.limit());
        }
    }

    /** The JDK's own takes 16 KB for the shortest. */
    @Override
    public byte[] readAllBytes() throws IOException {
        var all = new ByteArrayOutputStream(0);
        while (hasMore()) {
            all.write(piece.array(), piece.position(), piece.remaining());
            piece.position(piece.limit());
        }
        return all.toByteArray();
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
            long patienceNanos =
                    GRACE.plusSeconds(bytesRead / MIN_BYTES_PER_SECOND).toNanos() - connection.waitedNanos();
            long nowNanos = System.nanoTime();
            if (!(connection.read(nowNanos + Math.min(deadlineNanos - nowNanos, patienceNanos))
                    instanceof Connection.Piece next)) {
                connection.close();
                throw new IOException("the request's body is malformed");
            }
            piece = ByteBuffer.wrap(next.bytes());
            bytesRead += next.bytes().length;
            last = next.last();
            recheck.run();
            refuseBeyondLimit(bytesRead);
        }
        return piece.hasRemaining();
    }
}
