package tidewell.drill.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import tidewell.common.Address;
import tidewell.drill.support.WallClock;
import tidewell.scenario.ClockProbe;

class SimulatorClocksTest {
    private static final long AHEAD_MICROS = 3_600_000_000L;

    @Test
    void anOffsetIsFoundWithinItsErrorAndASilentSimulatorIsNamed() throws IOException {
        try (var answering = new DatagramSocket(0, InetAddress.getLoopbackAddress());
                var silent = new DatagramSocket(0, InetAddress.getLoopbackAddress());
                var clocks = new SimulatorClocks(List.of(addressOf(answering), addressOf(silent)))) {
            answering.setSoTimeout(30_000);
            while (clocks.unheard().contains(addressOf(answering))) {
                answerAsSimulator7(answering);
            }

            assertThat(clocks.unheard()).containsExactly(addressOf(silent));
            var reading =
                    Objects.requireNonNull(clocks.readings().get(7)).kept().getFirst();
            assertThat(Math.abs(reading.aheadMicros() - AHEAD_MICROS)).isLessThanOrEqualTo(reading.errorMicros());
        }
    }

    private static void answerAsSimulator7(DatagramSocket socket) throws IOException {
        var packet = new DatagramPacket(new byte[ClockProbe.BYTES], ClockProbe.BYTES);
        socket.receive(packet);
        long askedMicros = ClockProbe.decode(ByteBuffer.wrap(packet.getData()))
                .orElseThrow()
                .askedMicros();
        packet.setData(new ClockProbe(askedMicros, 7, WallClock.nowMicros() + AHEAD_MICROS).encode());
        socket.send(packet);
    }

    private static Address addressOf(DatagramSocket socket) {
        return new Address(socket.getLocalAddress().getHostAddress(), socket.getLocalPort());
    }
}
