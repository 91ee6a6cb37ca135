package tidewell.iec104;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import java.util.ArrayList;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tidewell.testkit.VirtualTime;
import tidewell.web.identity.Identity;

class StoppingTest {
    @Test
    void aPeersReplyThatComesAfterTheStationHasStoppedIsNoFailure() throws InterruptedException {
        var plant = new FakePlant();
        plant.reply = new CompletableFuture<>();
        EventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
        var channel = new LocalChannel() {
            @Override
            public ChannelFuture writeAndFlush(Object frame, ChannelPromise promise) {
                return newSucceededFuture();
            }
        };
        threads.register(channel).sync();
        new Station(plant, PointTable.STANDARD, new VirtualTime(0), _ -> {})
                .attach(channel, () -> Optional.of(Identity.LOCAL));
        threads.submit(() -> channel.pipeline()
                        .fireChannelRead(Unpooled.wrappedBuffer(Frame.Control.START_ACT.encode()))
                        .fireChannelActive())
                .sync();
        assertThat(plant.reply.getNumberOfDependents()).as("reads that wait").isPositive();
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();

        var failures = new ArrayList<Throwable>();
        Thread.ofPlatform()
                .uncaughtExceptionHandler((_, failure) -> failures.add(failure))
                .start(() -> plant.reply.complete(true))
                .join();

        assertThat(failures).isEmpty();
    }
}
