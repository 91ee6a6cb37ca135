package tidewell.web;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The socket is read only when the connection's thread has run out of input, so at most one read of it is held in memory.
 */
final class SocketConnection extends SimpleChannelInboundHandler<HttpObject> implements Connection {

    private static final Duration MAX_WRITE_TIME = Duration.ofMinutes(2);

    /** Each costs far more memory than its bytes. */
    static final int MAX_HEADERS = 100;

    private final Channel channel;
    private final EventLoop ahead;
    private final BlockingQueue<Input> unread = new LinkedBlockingQueue<>();
    private final Arrivals arrivals = new Arrivals();
    private final long openedNanos = System.nanoTime();
    private volatile long askedNanos = System.nanoTime();
    /** The socket is also read unasked, when the client closes its side. */
    private volatile boolean asking;

    private volatile boolean resets;
    private volatile boolean operates;

    /** Of the present request: the waits for the client that are over, and when the one under way began. */
    private volatile long waitedNanos;

    private volatile long waitingSinceNanos = System.nanoTime();
    private volatile boolean waiting = true;
    private int headerCount;

    /** A write that asks for the next read itself. For the connection's own thread. */
    private @Nullable ChannelFuture readsOn;

    SocketConnection(Channel channel, EventLoop ahead) {
        this.ahead = ahead;
        this.channel = channel;
        var _ = channel.closeFuture().addListener(_ -> unread.add(new End()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (part.decoderResult().isFailure()) {
            unread.add(new Malformed(String.valueOf(part.decoderResult().cause().getMessage())));
        } else if (part instanceof HttpRequest request) {
            headerCount = 0;
            long millisSinceData = channel.isOpen() ? Transport.millisSinceData(channel) : 0;
            unread.add(new Head(request, arrivals.ofRequest(millisSinceData, asking ? askedNanos : System.nanoTime())));
        } else if (part instanceof HttpContent piece) {
            if (piece instanceof LastHttpContent) {
                arrivals.requestEnded();
            }
            unread.add(new Piece(ByteBufUtil.getBytes(piece.content()), piece instanceof LastHttpContent));
        }
    }

    /** It belongs at the head of the pipeline, ahead of TLS. */
    Arrivals arrivals() {
        return arrivals;
    }

    /** A client may close its side, and still wait for its answers. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            unread.add(new End());
        }
    }

    /** A reset, or bytes that are not TLS. Anyone can cause these, so they are not logged. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close();
    }

    @Override
    public Input read(long deadlineNanos) throws IOException {
        ChannelFuture writing = readsOn;
        readsOn = null;
        if (writing == null && unread.isEmpty() && channel.isOpen()) {
            ask();
        }

        try {
            long waitNanos = channel.isOpen() ? deadlineNanos - System.nanoTime() : 0;
            beginWait();
            Input next = unread.poll(waitNanos, TimeUnit.NANOSECONDS);
            asking = false;
            if (writing != null && next instanceof End) {
                writing.await(MAX_WRITE_TIME.toMillis());
            }
            endWait();
            if (next == null || next instanceof End) {
                close();
                throw new IOException("the client has gone, or was too slow");
            }
            return next;
        } catch (InterruptedException stopping) {
            throw interrupted();
        }
    }

    @Override
    public void write(HttpObject part) throws IOException {
        try {
            ChannelFuture written = channel.writeAndFlush(part);
            beginWait();
            written.await(MAX_WRITE_TIME.toMillis());
            endWait();
            if (!written.isSuccess()) {
                close();
                throw new IOException("the client has gone, or has stopped reading", written.cause());
            }
        } catch (InterruptedException stopping) {
            throw interrupted();
        }
    }

    /** It spares both threads a wake-up. Nothing more is read until the system has the bytes, so a slow reader fills no memory. */
    @Override
    public void writeAndReadOn(HttpObject whole) throws IOException {
        if (!unread.isEmpty()) {
            write(whole);
            return;
        }
        readsOn = channel.writeAndFlush(whole, channel.newPromise().addListener(written -> {
            if (written.isSuccess()) {
                ask();
            } else {
                close();
            }
        }));
    }

    private void ask() {
        askedNanos = System.nanoTime();
        asking = true;
        channel.read();
    }

    /** The decoder calls this for each header's name. */
    void countHeader(CharSequence name) {
        if (++headerCount > MAX_HEADERS) {
            throw new IllegalArgumentException("it has more than " + MAX_HEADERS + " headers");
        }
        DefaultHttpHeadersFactory.headersFactory().getNameValidator().validateName(name);
    }

    private void beginWait() {
        waitingSinceNanos = System.nanoTime();
        waiting = true;
    }

    private void endWait() {
        waiting = false;
        waitedNanos = waitedNanos() + System.nanoTime() - waitingSinceNanos;
    }

    @Override
    public long waitedNanos() {
        return waitedNanos;
    }

    @Override
    public void forgetWaits() {
        waitedNanos = 0;
    }

    @Override
    public void markOperating() {
        operates = true;
    }

    @Override
    public void putAhead() throws IOException {
        try {
            if (!channel.deregister().await().isSuccess()
                    || !ahead.register(channel).await().isSuccess()) {
                throw new IOException("the client has gone");
            }
        } catch (InterruptedException stopping) {
            throw interrupted();
        }
    }

    @Override
    public long stalledNanos() {
        return waiting ? waitedNanos + System.nanoTime() - waitingSinceNanos : -1;
    }

    @Override
    public boolean operates() {
        return operates;
    }

    @Override
    public void evict() {
        drop(channel);
    }

    @Override
    public boolean hasHungUp() {
        return unread.contains(new End());
    }

    @Override
    public long ageMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - openedNanos);
    }

    @Override
    public long millisSince(Arrival arrival) throws IOException {
        if (!channel.isOpen()) {
            throw new IOException("the client has gone");
        }
        return arrival.millisAgo();
    }

    private static IOException interrupted() {
        Thread.currentThread().interrupt();
        return new InterruptedIOException("the server is stopping");
    }

    @Override
    public void resetOnClose(boolean reset) throws IOException {
        whileOpen(() -> channel.config().setOption(ChannelOption.SO_LINGER, reset ? 0 : -1));
        resets = reset;
    }

    /** Epoll calls on a descriptor's bare number, which is the next connection's once the socket's thread closes it. */
    private <T> T whileOpen(Supplier<T> call) throws IOException {
        try {
            return channel.eventLoop()
                    .submit(() -> {
                        if (!channel.isOpen()) {
                            throw new ClosedChannelException();
                        }
                        return call.get();
                    })
                    .get();
        } catch (ExecutionException | RejectedExecutionException closed) {
            throw new IOException("the client has gone", closed);
        } catch (InterruptedException stopping) {
            throw interrupted();
        }
    }

    /** Closes at once, without the goodbye of TLS, which would wait for the client and tell it that all was sent. */
    static void drop(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        var _ = first == null ? channel.close() : first.close();
    }

    @Override
    public void close() {
        if (resets) {
            drop(channel);
        } else {
            var _ = channel.close();
        }
    }
}
