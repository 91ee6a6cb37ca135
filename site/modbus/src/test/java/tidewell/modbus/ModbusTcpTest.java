package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import tidewell.modbus.driver.ModbusTcp;

class ModbusTcpTest {
    /** Only a reset makes the system forget what it has yet to deliver. */
    @Test
    void aWriteThatIsGivenUpResetsItsConnection() throws IOException {
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var bus = new ModbusTcp((InetSocketAddress) server.getLocalSocketAddress(), 1, 1_000)) {
            bus.connect();
            try (var inverter = server.accept()) {
                assertThatThrownBy(() -> bus.write(40_000, 1)).isInstanceOf(IOException.class);

                assertThatThrownBy(inverter.getInputStream()::readAllBytes).hasMessageContaining("reset");
            }
        }
    }
}
