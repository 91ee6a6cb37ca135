package tidewell.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SocketsTest {
    @Test
    void newcomersDoNotWaitForTheReadGap() throws IOException, InterruptedException {
        var accepted = new Semaphore(0);
        try (var sockets = new Sockets("test", 1, null, Duration.ofHours(1))) {
            Channel listener = sockets.bind(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    new Doorman(sockets, 100, 10_000, new ProcessClock()),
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
