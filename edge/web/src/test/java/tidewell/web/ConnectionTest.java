package tidewell.web;

import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import org.junit.jupiter.api.Test;

class ConnectionTest {
    @Test
    void aClosedConnectionLeavesTheNextOwnerOfItsDescriptorAlone() throws InterruptedException {
        var threads = new MultiThreadIoEventLoopGroup(1, Transport.io());
        try {
            var sockets = new Bootstrap().group(threads).channel(Transport.connection());
            Channel first = sockets.handler(new ChannelInboundHandlerAdapter())
                    .register()
                    .sync()
                    .channel();
            var closed = new SocketConnection(first);
            first.close().sync();
            sockets.handler(new ChannelInboundHandlerAdapter()).register().sync();

            assertThatIOException().isThrownBy(() -> closed.millisSince(new Arrivals().ofRequest(0, 0)));
            assertThatIOException().isThrownBy(() -> closed.resetOnClose(true));
        } finally {
            var _ = threads.shutdownGracefully();
        }
    }
}
