package tidewell.web;

import io.netty.channel.Channel;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** Linux's own sockets where Netty has a library for the processor, and the JDK's elsewhere. */
public final class Transport {
    private static final boolean EPOLL = Epoll.isAvailable();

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

    /** Since the kernel last got data on this connection, however late it was read. The JDK's sockets always say 0. */
    public static long millisSinceData(Channel channel) {
        return channel instanceof EpollSocketChannel socket ? socket.tcpInfo().lastDataRecv() : 0;
    }
}
