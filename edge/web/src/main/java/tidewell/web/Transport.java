package tidewell.web;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Linux's own sockets where Netty has a library for the processor, and the JDK's elsewhere. */
public final class Transport {
    private static final boolean EPOLL = Epoll.isAvailable();

    private static final long STOP_MILLIS = 1_000;

    private Transport() {}

    public static IoHandlerFactory io() {
        return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /** For a port whose clients may close their side first. */
    static IoHandlerFactory halfClosingIo() {
        return EPOLL ? thread -> new SteadyEpoll(io().newHandler(thread)) : io();
    }

    public static Class<? extends ServerChannel> listener() {
        return EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    public static Class<? extends Channel> connection() {
        return EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    /** Takes no more connections, and lets those that were taken reach their threads, before it stops the threads. */
    public static void stop(List<Channel> listeners, EventLoopGroup threads) {
        if (threads.isShuttingDown()) {
            return;
        }
        listeners.stream()
                .filter(Channel::isOpen)
                .forEach(listener -> listener.close().awaitUninterruptibly(STOP_MILLIS));
        threads.forEach(thread -> thread.submit(() -> {}).awaitUninterruptibly(STOP_MILLIS));
        threads.shutdownGracefully(0, STOP_MILLIS, TimeUnit.MILLISECONDS).awaitUninterruptibly();
    }

    /** Since the kernel last got data on this connection, however late it was read. The JDK's sockets always say 0. */
    public static long millisSinceData(Channel channel) {
        return channel instanceof EpollSocketChannel socket ? socket.tcpInfo().lastDataRecv() : 0;
    }
}
