package tidewell.web;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.concurrent.TimeUnit;

/**
 * When each request of a connection reached this machine, at the earliest. The kernel dates only the last bytes. So a
 * request that lay in the socket with any byte behind it counts from the one before it. Only the socket's thread uses
 * this, which must be the first to see what it reads.
 */
final class Arrivals extends SimpleChannelInboundHandler<ByteBuf> {
    /** It is final once its request has been read whole. */
    static final class Arrival implements Connection.Arrival {
        private final long presumedNanos;
        private long nanos;

        private Arrival(long nanos, long presumedNanos) {
            this.nanos = nanos - presumedNanos;
            this.presumedNanos = presumedNanos;
        }

        @Override
        public long presumedMillis() {
            return TimeUnit.NANOSECONDS.toMillis(presumedNanos);
        }

        @Override
        public long millisAgo() {
            return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
        }
    }

    /** A read that has bytes this soon after it was asked for may have found them waiting. */
    private static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A first request that comes this soon after the answer to a hello of TLS may have been waiting for that. */
    private static final long AFTER_HELLO_NANOS = TimeUnit.SECONDS.toNanos(5);

    private Arrival newest = new Arrival(System.nanoTime(), 0);
    /** What the newest counts from if it turns out to have bytes behind it. */
    private long ifFollowedNanos;

    private boolean moreBytes;
    private long helloAnsweredNanos;
    private long helloWaitedNanos;

    /** The last byte goes on alone, which shows whether a request ends before it. A read that is full may have left more. */
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        moreBytes = true;
        if (bytes.readableBytes() > 1) {
            context.fireChannelRead(bytes.readRetainedSlice(bytes.readableBytes() - 1));
        }
        moreBytes = !bytes.isWritable();
        context.fireChannelRead(bytes.readRetainedSlice(bytes.readableBytes()));
    }

    /** @param askedNanos since when the bytes that end its head were waited for */
    Arrival ofRequest(long millisSinceData, long askedNanos) {
        long lastBytesNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(millisSinceData);
        boolean mayHaveLain = lastBytesNanos - askedNanos < PROMPT_NANOS;
        ifFollowedNanos = mayHaveLain ? Math.min(newest.nanos, lastBytesNanos) : lastBytesNanos;
        long heldNanos = lastBytesNanos - helloAnsweredNanos < AFTER_HELLO_NANOS ? helloWaitedNanos : 0;
        helloWaitedNanos = 0;
        newest = new Arrival(lastBytesNanos, heldNanos);
        ifFollowedNanos = Math.min(ifFollowedNanos, newest.nanos);
        return newest;
    }

    void helloAnswered(long arrivedNanos) {
        helloAnsweredNanos = System.nanoTime();
        helloWaitedNanos = helloAnsweredNanos - arrivedNanos;
    }

    void requestEnded() {
        if (moreBytes) {
            newest.nanos = ifFollowedNanos;
        }
    }
}
