package tidewell.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.node.runtime.Sockets;
import tidewell.testkit.TestPorts;

@Timeout(120)
class ReleaseSurveyTest {
    @Test
    void aNodeThatOpensItsPortMeanwhileIsNeverGreetedAsByAnEarlierRelease() throws Exception {
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), TestPorts.claim());
        try (var sockets = new Sockets("test", 1, null)) {
            for (int round = 0; round < 30; round++) {
                var greeted = new FutureTask<>(() -> listenLate(address));
                Thread.ofPlatform().start(greeted);
                while (!greeted.isDone()) {
                    assertThat(new ReleaseSurvey(sockets, "c", 0).inTheWay(Map.of(1, address)))
                            .isEmpty();
                }

                assertThat(greeted.get()).isEqualTo(Versions.OWN);
            }
        }
    }

    private static Versions listenLate(InetSocketAddress address) throws Exception {
        Thread.sleep(20);
        try (var server = new ServerSocket(address.getPort(), 1, address.getAddress());
                var caller = server.accept()) {
            byte[] greeting = caller.getInputStream().readNBytes(Greeting.BYTES);
            caller.getOutputStream().write(Versions.OWN.newest());
            return Greeting.read(Unpooled.wrappedBuffer(greeting)).versions();
        }
    }
}
