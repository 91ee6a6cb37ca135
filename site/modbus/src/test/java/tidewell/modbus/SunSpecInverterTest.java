package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.modbus.driver.Bus;
import tidewell.modbus.driver.ModbusTcp;
import tidewell.protocol.unit.Report;

/** Against pymodbus's server, over a socket. The agent's time stands still unless a test moves it. */
@Timeout(60)
@Tag("slow")
class SunSpecInverterTest {
    private static final String PYTHON = "/usr/bin/python3";
    private static final Options OPTIONS = Bench.STEADY;
    private static final int METER = 40_070;
    private static final int CONTROLS = 40_296;

    private final List<Process> servers = new ArrayList<>();
    private long nowMillis;

    @AfterEach
    void stop() {
        servers.forEach(Process::destroy);
    }

    private ModbusTcp serve(String mode) throws IOException, InterruptedException {
        assumeTrue(
                new ProcessBuilder("sh", "-c", PYTHON + " -c 'import pymodbus.server'")
                                .start()
                                .waitFor()
                        == 0,
                "needs Debian's python3-pymodbus and python3-serial-asyncio");
        servers.add(new ProcessBuilder(PYTHON, "src/test/python/inverter.py", mode)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start());
        int port = Integer.parseInt(servers.getLast().inputReader().readLine());
        return new ModbusTcp(InetSocketAddress.createUnresolved("127.0.0.1", port), 1, 5_000, 0);
    }

    private ModbusInverter polled(Bus bus) throws IOException {
        var inverter = Bench.sunSpec(bus, null, OPTIONS, () -> nowMillis, _ -> {});
        inverter.poll();
        return inverter;
    }

    private ModbusInverter settled(ModbusInverter inverter) throws IOException {
        nowMillis += 5_000;
        for (int look = 0; look < Delivery.BASELINE_READINGS; look++) {
            inverter.poll();
        }
        return inverter;
    }

    private static Report reading(ModbusInverter inverter) {
        var report = Report.newBuilder();
        inverter.read(report);
        return report.build();
    }

    private static void awaitDelivery(ModbusInverter inverter, int watts) throws IOException, InterruptedException {
        do {
            Thread.sleep(20);
            inverter.poll();
        } while (reading(inverter).getDeliveredW() != watts);
    }

    @ParameterizedTest
    @ValueSource(strings = {"watts", "percent"})
    void aSetpointGoesOnTopOfTheBaselineAndWithinTheLimits(String mode) throws Exception {
        var inverter = settled(polled(serve(mode)));
        assertThat(reading(inverter))
                .isEqualTo(Report.newBuilder()
                        .setDeliveredW(0)
                        .setDoubtW(0)
                        .setBaselineW(300)
                        .setChargePct(62)
                        .setDischargeLimitW(5_000)
                        .setChargeLimitW(4_000)
                        .build());
        inverter.steer(2_000, 10_000);
        awaitDelivery(inverter, 2_000);
        nowMillis += 500;
        assertThat(inverter.deliveredJoules()).isEqualTo(1_000);
        inverter.steer(-9_000, 10_000);
        awaitDelivery(inverter, -4_300);
        assertThat(reading(inverter).getBaselineW()).isEqualTo(300);
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "1, 5300"})
    void aSiteMeterUnderAnotherIdTakesTheDoubtOffItsDelivery(int meterId, int doubtWatts) throws Exception {
        var bus = serve("watts");
        var inverter = Bench.sunSpec(bus, bus.beside(meterId), OPTIONS, () -> nowMillis, _ -> {});
        inverter.poll();
        settled(inverter).steer(2_000, 10_000);
        awaitDelivery(inverter, 2_000);
        for (int look = 0; look < 10; look++) {
            nowMillis += 100;
            inverter.poll();
        }
        assertThat(reading(inverter).getDoubtW()).isEqualTo(doubtWatts);
    }

    @Test
    void theInvertersOwnTimerEndsASetpointThatNobodyEnds() throws Exception {
        var bus = serve("watts");
        var inverter = settled(polled(bus));
        inverter.steer(2_000, 2_500);
        assertThat(bus.read(CONTROLS + 30, 3)).containsExactly(0, 0, 3);
        awaitDelivery(inverter, 2_000);
        awaitDelivery(inverter, 0);
    }

    @Test
    void aSetpointFromBeforeARestartIsEndedAndNotTakenForTheBaseline() throws Exception {
        var bus = serve("watts");
        var earlier = settled(polled(bus));
        earlier.steer(2_000, 10_000);
        awaitDelivery(earlier, 2_000);
        var inverter = polled(bus);
        assertThat(bus.read(CONTROLS + 22, 1)).containsExactly(0);
        assertThat(reading(inverter).hasBaselineW()).isFalse();
        assertThatThrownBy(() -> inverter.steer(1_000, 4_000)).hasMessageContaining("baseline is not known");
        while (bus.read(METER + 10, 1)[0] != 30) {
            Thread.sleep(20);
        }
        assertThat(reading(settled(inverter)).getBaselineW()).isEqualTo(300);
    }

    @Test
    void aLostInverterHasNoReadingsAndNoEnergy() throws Exception {
        var inverter = settled(polled(serve("watts")));
        inverter.steer(2_000, 10_000);
        awaitDelivery(inverter, 2_000);
        servers.getLast().destroyForcibly().waitFor();
        assertThatThrownBy(() -> inverter.steer(0, 0)).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(inverter::poll).isInstanceOf(IOException.class);
        nowMillis += 60_000;
        assertThat(reading(inverter)).isEqualTo(Report.getDefaultInstance());
        assertThat(inverter.deliveredJoules()).isEqualTo(2_000);
    }

    @Test
    void aTimerThatWasResetIsSetAgainBeforeAnotherSetpoint() throws Exception {
        var bus = serve("watts");
        var inverter = settled(polled(bus));
        bus.write(CONTROLS + 31, 0, 0);
        assertThatThrownBy(inverter::poll).hasMessageContaining("changed the revert timer");
        assertThatThrownBy(() -> inverter.steer(1_000, 4_000)).isInstanceOf(UncheckedIOException.class);
        bus.close();
        inverter.poll();
        assertThat(bus.read(CONTROLS + 30, 3)).containsExactly(0, 0, 10);
    }

    @Test
    void anUnfitDeviceIsRefusedWithTheCause() throws Exception {
        var bus = serve("watts");
        bus.connect();
        bus.write(CONTROLS + 31, 0xFFFF, 0xFFFF);
        assertThatThrownBy(() -> polled(bus)).hasMessageContaining("no revert timer");
        bus.write(CONTROLS, 123);
        assertThatThrownBy(() -> polled(bus)).hasMessageContaining("[1, 123, 701, 702, 703, 713], and needs");
        bus.write(40_000, 0);
        assertThatThrownBy(() -> polled(bus)).hasMessageContaining("no SunSpec marker");
    }
}
