package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import tidewell.modbus.driver.ModbusTcp;
import tidewell.modbus.profile.Profile;

class ModbusTcpTest {
    @Test
    void nothingIsSentInTheFirstSecondOfAConnectionToHuaweisDongle() throws IOException {
        int pauseMillis = Profile.load("huawei-sun2000").settings().connectPauseMillis();
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var bus = new ModbusTcp((InetSocketAddress) server.getLocalSocketAddress(), 1, 1_000, pauseMillis)) {
            long beganNanos = System.nanoTime();
            bus.connect();

            assertThat(Duration.ofNanos(System.nanoTime() - beganNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
        }
    }

    /** Only a reset makes the system forget what it has yet to deliver. */
    @Test
    void aWriteThatIsGivenUpResetsItsConnection() throws IOException {
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var bus = new ModbusTcp((InetSocketAddress) server.getLocalSocketAddress(), 1, 1_000, 0)) {
            bus.connect();
            try (var inverter = server.accept()) {
                assertThatThrownBy(() -> bus.write(40_000, 1)).isInstanceOf(IOException.class);

                assertThatThrownBy(inverter.getInputStream()::readAllBytes).hasMessageContaining("reset");
            }
        }
    }
}
