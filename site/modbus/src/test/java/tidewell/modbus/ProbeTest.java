package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.common.FleetRow;
import tidewell.modbus.driver.Pause;
import tidewell.modbus.probe.Findings;
import tidewell.modbus.probe.Probe;
import tidewell.modbus.profile.Profile;
import tidewell.modbus.sunspec.SunSpecDriver;
import tidewell.protocol.Reverts;

class ProbeTest {
    @TempDir
    Path folder;

    private final AcmeInverter device = new AcmeInverter();
    private final List<String> said = new ArrayList<>();
    private Pause pause = device::pass;

    private Probe probe(String... changes) throws IOException {
        Profile profile = AcmeInverter.profile(folder, changes);
        return new Probe(
                device.driver(profile, folder, said::add),
                null,
                new Probe.Expected(60_000, profile.setsItsTimer(), true, profile.holdsTheGrid()),
                () -> device.nowMillis,
                pause,
                said::add);
    }

    private Findings whole(String... changes) throws IOException, InterruptedException {
        Probe probe = probe(changes);
        probe.read();
        return probe.load();
    }

    @Test
    void aReadingWritesNothing() throws Exception {
        probe().read();

        assertThat(said).anyMatch(line -> line.contains("62%")).anyMatch(line -> line.contains("plausible"));
        assertThat(device.writesByAddress).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            low_first | high_first | beyond its rating
            'scale: 0.1' | 'scale: 1' | no charge
            'scale: 100' | 'scale: 1' | its rating reads 50 W
            'ac_w: ac' | 'ac_w: -ac' | wrong sign
            'address: 100' | 'address: 130' | illegal address
            """)
    void aWrongReadingIsFoundBeforeAnyWrite(String right, String wrong, String cause) {
        assertThatThrownBy(() -> whole(right, wrong)).hasMessageContaining(cause);
        assertThat(device.writesByAddress).isEmpty();
    }

    @Test
    void itMeasuresAQuickSiteAndPrintsItsRow() throws Exception {
        device.delayMillis = 600;
        device.meterLagMillis = 1_000;
        device.rampWattsPerSecond = 1_000;
        device.timerMillis = 80_000;

        Findings found = whole();

        assertThat(device.isSteered()).isFalse();
        assertThat(found.reachMillis()).isBetween(2_600L, 2_900L);
        assertThat(found.revertMillis()).isBetween(102_000, 105_000);
        assertThat(said).anyMatch(line -> line.matches(".* after 0\\.[78] s, and rose by (9|10)\\d\\d W a second\\."));
        assertThat(found.verdict(0)).startsWith("This site can meet 4 s");
        assertThat(found.verdict(900_000)).contains("cannot meet 4 s", "every 900 s");
        var row = new StringWriter();
        found.writeRow(new PrintWriter(row), "garage", "north", "acme", 0);
        assertThat(row.toString().lines())
                .containsExactly(
                        String.join(",", FleetRow.ALL_COLUMNS),
                        "garage,north,acme,direct,5,5,,1000,0,," + found.revertMillis() + ",0,0,0");
    }

    @Test
    void aSlowSitePassesAndIsToldThatItCannotMeetTheDeadline() throws Exception {
        device.delayMillis = 7_000;

        Findings found = whole();

        assertThat(found.verdict(0)).contains("cannot meet 4 s", "deadline_ms of 9000");
        assertThat(found.settleMillis()).isBetween(7_000L, 7_500L);
    }

    @Test
    void aTimerThatNeverEndsALoadIsStatedAsNever() throws Exception {
        device.timerMillis = Integer.MAX_VALUE;

        assertThat(whole().revertMillis()).isEqualTo(Reverts.NEVER);
        assertThat(device.isSteered()).isFalse();
    }

    @Test
    void withNoReleaseTheTimerThatTheInstallerSetCounts() throws Exception {
        device.timerMillis = 15_000;
        String[] changes = Stream.concat(
                        Stream.of(ProfileDriverTest.NO_RELEASE), Stream.of("take:\n  - {minutes: timer_s}\n", ""))
                .toArray(String[]::new);

        assertThat(whole(changes).revertMillis()).isBetween(20_750, 21_500);
        assertThat(device.isSteered()).isFalse();
    }

    @Test
    void withNeitherItFailsAndLeavesTheFormerPower() {
        device.timerMillis = Integer.MAX_VALUE;

        assertThatThrownBy(() -> whole(ProfileDriverTest.NO_RELEASE))
                .hasMessageContaining("nothing else gives it back");
        device.pass(2_000);
        assertThat(device.deliveredWatts()).isBetween(-20.0, 20.0);
    }

    @Test
    void aTimerThatIsShorterThanAHoldFails() {
        device.timerMillis = 5_000;

        assertThatThrownBy(this::whole).hasMessageContaining("Set its timer to 10 s or more");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            'direction: 0xD' | 'direction: 0xC' | it went the other way | 15
            '0x202, type: uint32' | '0x202, type: uint32, scale: 0.4' | it gave 34 | 15
            'grid_w: -export' | 'grid_w: export' | its site meter went the other way | 21
            '{mode: 7, direction: 0xD' | '{mode: 6, direction: 0xD' | allows remote control | 57
            """)
    void aWrongLoadIsEndedSoon(String right, String wrong, String cause, int seconds) {
        assertThatThrownBy(() -> whole(right, wrong)).hasMessageContaining(cause);
        assertThat(device.isSteered()).isFalse();
        assertThat(device.nowMillis).isLessThan(1_000L * seconds);
    }

    @Test
    void aSetpointForTheGridNeedsASiteMeterThatShowsALoad() {
        device.holdsTheGrid = true;
        device.meterLagMillis = 20_000;

        assertThatThrownBy(() -> whole(ProfileDriverTest.FOR_THE_GRID)).hasMessageContaining("needs both readings");
        assertThat(device.isSteered()).isFalse();
    }

    @Test
    void aBatteryThatIsNearlyEmptyGetsNoLoad() {
        device.chargePermille = 80;

        assertThatThrownBy(this::whole).hasMessageContaining("its charge is 8%");
        assertThat(device.writesByAddress).isEmpty();
    }

    @Test
    void anInterruptOrALostLinkStillEndsInARelease() {
        pause = millis -> {
            device.pass(millis);
            if (device.isSteered() && device.reachable) {
                device.reachable = false;
                throw new InterruptedException();
            }
            device.reachable = true;
        };

        assertThatThrownBy(this::whole).isInstanceOf(InterruptedException.class);
        assertThat(device.writesByAddress).containsEntry(AcmeInverter.MODE, 2);
        assertThat(device.isSteered()).isFalse();
    }

    @Test
    void aSunSpecInverterIsProbedToo() throws Exception {
        var inverter = new ModelledInverter();
        var probe = new Probe(
                new SunSpecDriver(inverter, true, () -> inverter.nowMillis, said::add),
                null,
                new Probe.Expected(0, false, false, false),
                () -> inverter.nowMillis,
                millis -> {
                    for (long passed = 0; passed < millis; passed += 20) {
                        inverter.pass(20);
                    }
                },
                said::add);

        probe.read();
        Findings found = probe.load();

        assertThat(found.revertMillis()).isEqualTo(12_500);
        assertThat(found.verdict(0)).startsWith("This site can meet 4 s");
        assertThat(inverter.batteryWatts).isEqualTo(inverter.ownWatts);
    }
}
