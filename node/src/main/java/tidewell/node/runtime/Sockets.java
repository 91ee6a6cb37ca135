package tidewell.node.runtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.Certificate;
import java.security.cert.CertificateEncodingException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import tidewell.web.Handshakes;
import tidewell.web.Transport;
import tidewell.web.identity.Admission;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;

/** The I/O threads and connections of one port, with mutual TLS on each if the node has credentials. */
public final class Sockets implements AutoCloseable {
    private static final int ACCEPTS_AT_ONCE = 128;

    /** A new link's arithmetic takes up to four times as long as all that its I/O thread does for it. */
    private static final int HANDSHAKES_PER_THREAD = 2;

    private static final int BACKLOG = 16_384;
    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
    private static final long HANDSHAKE_TIMEOUT_MILLIS = 5_000;

    private static final AttributeKey<Admission> ADMISSION = AttributeKey.valueOf("admission");

    /** Makes a connection's handler of TLS, whose slow steps go to {@code steps}. */
    public interface Tls {
        SslHandler handler(Credentials credentials, ByteBufAllocator buffers, Executor steps);
    }

    private final EventLoopGroup threads;
    /** Netty accepts one connection for each look at the sockets, so the listener cannot share a thread that rests. */
    private final EventLoopGroup listening;

    private final @Nullable Credentials credentials;
    private final Handshakes handshakes;
    private final List<Channel> listeners = new CopyOnWriteArrayList<>();
    private final ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);

    public Sockets(String name, int threadCount, @Nullable Credentials credentials) {
        this(name, threadCount, credentials, Duration.ZERO);
    }

    /** What arrives may wait {@code readGap} to be read. What is sent never waits. */
    public Sockets(String name, int threadCount, @Nullable Credentials credentials, Duration readGap) {
        this.credentials = credentials;
        handshakes = new Handshakes(name, HANDSHAKES_PER_THREAD * threadCount);
        threads = startThreads(name, threadCount, readGap);
        listening = readGap.isZero() ? threads : startThreads(name + "-door", 1, Duration.ZERO);
    }

    private static EventLoopGroup startThreads(String name, int count, Duration readGap) {
        return new MultiThreadIoEventLoopGroup(
                count, new DefaultThreadFactory(name, true), PacedIo.around(Transport.io(), readGap));
    }

    public boolean secure() {
        return credentials != null;
    }

    public boolean linksAreOnTheHeap() {
        return credentials != null && credentials.linksAreOnTheHeap();
    }

    public EventLoop nextThread() {
        return threads.next();
    }

    public int connections() {
        return connections.size();
    }

    /** Those that wait for this node, and not for their clients. */
    public int waitingHandshakes() {
        return handshakes.waiting();
    }

    /** Takes a port for other nodes. Nothing is accepted until the returned channel is set to read. */
    public Channel bind(InetSocketAddress address, ChannelHandler limiter, Consumer<Channel> setUp) throws IOException {
        return bind(address, limiter, Credentials::peerServer, setUp);
    }

    public Channel bind(InetSocketAddress address, ChannelHandler limiter, Tls tls, Consumer<Channel> setUp)
            throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(listening, threads)
                .channel(Transport.listener())
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.AUTO_READ, false)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ACCEPTS_AT_ONCE))
                .handler(limiter)
                .childHandler(initializer(tls, setUp))
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(bound.cause().getMessage(), bound.cause());
        }
        listeners.add(bound.channel());
        return bound.channel();
    }

    /** Closing such a connection resets it, so that what was still unsent is not delivered late. */
    public ChannelFuture dial(EventLoop thread, InetSocketAddress address, Consumer<Channel> setUp) {
        return new Bootstrap()
                .group(thread)
                .channel(Transport.connection())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(ChannelOption.SO_LINGER, 0)
                .handler(initializer(Credentials::peerClient, setUp))
                .connect(address);
    }

    private ChannelHandler initializer(Tls kind, Consumer<Channel> setUp) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                connections.add(channel);
                if (credentials != null) {
                    SslHandler tls = kind.handler(credentials, channel.alloc(), handshakes.of(channel));
                    tls.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
                    channel.pipeline().addLast(tls);
                }
                setUp.accept(channel);
            }
        };
    }

    /** Who is at the other end of a connection that has carried data. Empty if its certificate no longer holds, or has other rights than at first. */
    public Optional<Identity> identify(Channel channel) {
        if (credentials == null) {
            return Optional.of(Identity.LOCAL);
        }
        return Optional.ofNullable(channel.pipeline().get(SslHandler.class))
                .filter(tls -> tls.handshakeFuture().isSuccess())
                .flatMap(tls -> admission(channel, tls, credentials).identity());
    }

    /** Of all that the other end has shown. */
    public static int certificateBytes(Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls == null) {
            return 0;
        }
        try {
            int bytes = 0;
            for (Certificate shown : tls.engine().getSession().getPeerCertificates()) {
                bytes += shown.getEncoded().length;
            }
            return bytes;
        } catch (SSLPeerUnverifiedException | CertificateEncodingException _) {
            return 0;
        }
    }

    private static Admission admission(Channel channel, SslHandler tls, Credentials own) {
        Attribute<Admission> first = channel.attr(ADMISSION);
        if (first.get() == null) {
            first.setIfAbsent(new Admission(own, tls.engine().getSession()));
        }
        return first.get();
    }

    /** Closes the connections whose certificates have expired, been revoked or got other rights since their handshakes. */
    public void closeUntrusted() {
        for (Channel channel : connections) {
            SslHandler tls = channel.pipeline().get(SslHandler.class);
            if (tls != null
                    && tls.handshakeFuture().isSuccess()
                    && identify(channel).isEmpty()) {
                drop(channel);
            }
        }
    }

    public static void close(Channel channel) {
        var _ = channel.close();
    }

    /** Past the TLS handler, which would keep the channel open while it says goodbye. */
    static void drop(Channel channel) {
        var first = channel.pipeline().firstContext();
        var _ = first == null ? channel.close() : first.close();
    }

    /** A write that fails reaches the pipeline as an exception. */
    public static void send(Channel channel, Object message) {
        var _ = channel.writeAndFlush(message, channel.voidPromise());
    }

    @Override
    public void close() {
        Transport.stop(listeners, listening);
        Transport.stop(List.of(), threads);
        handshakes.close();
    }
}
