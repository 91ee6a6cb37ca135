package tidewell.drill.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class NetworkTest {
    private static final int STALL_MILLIS = 200;

    @AutoClose
    private final Network network = new Network();

    @AutoClose
    private final ServerSocket server = Ports.listen(0);

    NetworkTest() throws IOException {}

    private Socket dial(int from, int to) throws IOException {
        return new Socket(InetAddress.ofLiteral(Ports.HOST), network.relay(from, to, server.getLocalPort()));
    }

    private static void assertStalled(Socket socket) throws IOException {
        socket.setSoTimeout(STALL_MILLIS);
        assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(0);
    }

    @Test
    void aCutHoldsBackBytesAndHangUpsUntilItIsMended() throws IOException {
        var cut = new Cut(Set.of(1), false, false);
        Socket caller = dial(0, 1);
        try (Socket callee = server.accept()) {
            network.cut(cut);
            caller.getOutputStream().write(7);
            caller.close();
            assertStalled(callee);
            network.mend(cut);
            assertThat(callee.getInputStream().readAllBytes()).containsExactly(7);
        }
    }

    @Test
    void aConnectionStaysCutUntilTheLastOfTwoCutsEnds() throws IOException {
        var cut = new Cut(Set.of(0), false, false);
        try (Socket caller = dial(0, 1);
                Socket callee = server.accept()) {
            network.cut(cut);
            network.cut(cut);
            callee.getOutputStream().write(9);
            network.mend(cut);
            assertStalled(caller);
            network.mend(cut);
            assertThat(caller.getInputStream().read()).isEqualTo(9);
        }
    }

    @Test
    void aLagDelaysBothWaysAndKeepsOrderPastItsEnd() throws IOException {
        var lag = new SlowLinks(Set.of(0, 1), Duration.ofMillis(150).toNanos());
        try (Socket caller = dial(0, 1);
                Socket callee = server.accept()) {
            network.slow(lag);
            long startNanos = System.nanoTime();
            caller.getOutputStream().write(1);
            callee.getOutputStream().write(callee.getInputStream().read());
            assertThat(caller.getInputStream().read()).isEqualTo(1);
            assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(2 * lag.delayNanos());
            caller.getOutputStream().write(2);
            network.mend(lag);
            caller.getOutputStream().write(3);
            assertThat(callee.getInputStream().readNBytes(2)).containsExactly(2, 3);
        }
    }

    @Test
    void aLagHitsEachLinkOfItsNodesOnceAndNoClient() {
        var lag = new SlowLinks(Set.of(0, 1), 7);
        assertThat(List.of(lag.delayNanos(0, 1), lag.delayNanos(2, 0), lag.delayNanos(1, 3)))
                .containsOnly(7L);
        assertThat(List.of(lag.delayNanos(2, 3), lag.delayNanos(Cut.CLIENT, 0))).containsOnly(0L);
    }

    @Test
    void aOneWayCutLetsTheSideHearTheOthers() {
        network.cut(new Cut(Set.of(0, 1), true, false));
        assertThat(network.blocks(0, 2)).isTrue();
        assertThat(network.blocks(2, 0)).isFalse();
        assertThat(network.blocks(0, 1)).isFalse();
        assertThat(network.blocks(2, 3)).isFalse();
    }

    @Test
    void clientsAreCutOffOnlyWhenTheCutSaysSo() {
        network.cut(new Cut(Set.of(0), false, false));
        network.cut(new Cut(Set.of(1), true, true));
        assertThat(network.blocks(Cut.CLIENT, 0)).isFalse();
        assertThat(network.blocks(Cut.CLIENT, 1)).isTrue();
        assertThat(network.blocks(Cut.CLIENT, 2)).isFalse();
    }
}
