package tidewell.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SocketsTest {
    @Test
    void whatIsSentWaitsNeitherForTheReadGapNorBehindReading() throws IOException, InterruptedException {
        var accepted = new LinkedBlockingQueue<Channel>();
        var reads = new AtomicInteger();
        try (var sockets = new Sockets("test", 1, null, Duration.ofHours(1));
                var client = new Socket()) {
            var limiter = new AcceptLimiter(sockets, 100, 10_000, new ProcessClock());
            Channel listener =
                    sockets.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), limiter, channel -> {
                        channel.pipeline().addLast(new SimpleChannelInboundHandler<ByteBuf>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                                reads.incrementAndGet();
                            }
                        });
                        accepted.add(channel);
                    });
            listener.config().setAutoRead(true);
            client.connect(listener.localAddress());
            client.setSoTimeout(20_000);
            Channel channel = accepted.take();
            for (int i = 0; i < 10; i++) {
                client.getOutputStream().write(i);
                Sockets.send(channel, Unpooled.buffer().writeByte(i));
                assertThat(client.getInputStream().read()).isEqualTo(i);
            }
            assertThat(reads).hasValue(0);
        }
    }

    @Test
    void newcomersDoNotWaitForTheReadGap() throws IOException, InterruptedException {
        var accepted = new Semaphore(0);
        try (var sockets = new Sockets("test", 1, null, Duration.ofHours(1))) {
            Channel listener = sockets.bind(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    new AcceptLimiter(sockets, 100, 10_000, new ProcessClock()),
                    _ -> accepted.release());
            listener.config().setAutoRead(true);
            for (int i = 0; i < 10; i++) {
                try (var client = new Socket()) {
                    client.connect(listener.localAddress());
                    assertThat(accepted.tryAcquire(20, TimeUnit.SECONDS)).isTrue();
                }
            }
        }
    }
}
