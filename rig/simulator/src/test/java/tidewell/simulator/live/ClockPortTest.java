package tidewell.simulator.live;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.common.Address;
import tidewell.scenario.ClockProbe;

class ClockPortTest {
    @Test
    void onlyAQuestionIsAnswered() throws IOException {
        try (var port = new ClockPort(
                        new Address(InetAddress.getLoopbackAddress().getHostAddress(), 0), 7, () -> 1_234);
                var operator = new DatagramSocket()) {
            operator.connect(InetAddress.getLoopbackAddress(), port.number());
            operator.setSoTimeout(30_000);
            for (byte[] bytes : List.of(
                    new byte[3],
                    new ClockProbe(1, 2, 3).encode(),
                    ClockProbe.question(99).encode())) {
                operator.send(new DatagramPacket(bytes, bytes.length));
            }
            var answer = new DatagramPacket(new byte[ClockProbe.BYTES], ClockProbe.BYTES);
            operator.receive(answer);

            assertThat(ClockProbe.decode(ByteBuffer.wrap(answer.getData()))).contains(new ClockProbe(99, 7, 1_234));
        }
    }
}
