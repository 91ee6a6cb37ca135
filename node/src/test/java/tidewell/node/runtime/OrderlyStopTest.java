package tidewell.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OrderlyStopTest {
    /** Netty logs an exception for each connection that is accepted and then finds its thread stopping. */
    @Test
    void aConnectionThatIsBeingAcceptedStillGetsItsThread() throws IOException, InterruptedException {
        var accepting = new CountDownLatch(1);
        var setUp = new AtomicInteger();
        var slowDoor = new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) throws InterruptedException {
                accepting.countDown();
                Thread.sleep(300);
                context.fireChannelRead(accepted);
            }
        };
        var sockets = new Sockets("test", 2, null);
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        Channel listener = sockets.bind(address, slowDoor, _ -> setUp.incrementAndGet());
        listener.config().setAutoRead(true);

        try (var client = new Socket()) {
            client.connect(listener.localAddress());
            accepting.await();
            sockets.close();
        }

        assertThat(setUp).hasValue(1);
    }
}
