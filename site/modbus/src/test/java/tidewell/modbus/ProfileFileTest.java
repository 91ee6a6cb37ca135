package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import tidewell.common.InputException;
import tidewell.common.Yaml;
import tidewell.modbus.probe.ProbeFolder;
import tidewell.modbus.profile.Profile;
import tidewell.protocol.Reverts;

class ProfileFileTest {
    private static final Path SHIPPED = Path.of("src/main/resources/tidewell/modbus/profile");

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            'timer_s: 60' | 'timer: 60' | 5 | unknown key
            'timer_s: 60' | 'timer_s: 5' | 5 | 10
            'timer_s: 60' | 'timer_s: 90' | 30 | does not fit
            'timer_s: 60' | '' | 30 | has no timer_s
            'type: int32' | 'type: int24' | 8 | is not known
            'address: 102' | 'address: 101' | 9 | overlaps ac
            'address: 102' | 'address: 65535' | 9 | an address is
            'exponent_at: 112' | 'exponent_at: 400' | 10 | too far away
            'scale: 0.1' | 'scale: 0' | 11 | scale
            'scale: 60' | 'scale: 60, flash: true' | 17 | needs a budget
            'scale: 60' | 'scale: 60, sources: [me]' | 17 | not under sources
            'ac_w: ac' | 'ac_w: acc' | 20 | not under registers
            'ac_w: ac' | 'ac_kw: ac' | 20 | unknown key
            'ac_w: ac' | 'capacity_wh: ac' | 19 | ac_w is missing
            'battery_w: -charging' | 'sun_w: charging' | 19 | the sun counts as delivery
            '{mode: 7, direction: 0xD, ' | '{mode: 7, ' | 32 | only neighbouring
            'power: power_w' | 'power: 5' | 31 | sets no power
            'power: power_w' | 'power: watts' | 32 | is no number
            'power: power_w' | 'power: grid_w' | 32 | setpoint: ac
            'power: -power_w' | 'power: power_w' | 34 | has no sign
            '{mode: 0}' | '{fault: 0}' | 36 | can only be read
            '{mode: 0}' | '{mode: 70000}' | 36 | does not fit
            '{mode: 0}' | '{power: power_w}' | 36 | a release has no setpoint
            '{mode: 0}' | '{power: max_charge_w}' | 36 | read has no max_charge_w
            '{minutes: timer_s}' | '{minutes: as_found}' | 30 | what a release puts back
            '{mode: 0}' | '{}' | 36 | a step writes
            'take:' | 'set:' | 29 | either set
            """)
    void aWrongProfileIsRefusedWithItsLine(String right, String wrong, int line, String cause) {
        assertThatThrownBy(() -> AcmeInverter.profile(folder, right, wrong))
                .isInstanceOf(InputException.class)
                .hasMessageMatching(".*acme.yaml line " + line + "\\b.*")
                .hasMessageContaining(cause);
    }

    @Test
    void howAnEditorSavedItMakesNoDifferenceToItsProbe() throws IOException {
        String digest = AcmeInverter.profile(folder).digest();

        assertThat(AcmeInverter.profile(folder, "\n", "  \r\n", "# A make", "\uFEFF# Another")
                        .digest())
                .isEqualTo(digest);
        assertThat(AcmeInverter.profile(folder, "0xD", "0xE").digest()).isNotEqualTo(digest);
    }

    @Test
    void eachShippedOneSaysThatItIsUntestedAndHasTwoSourcesForEachRegister() throws IOException {
        try (var files = Files.list(SHIPPED)) {
            assertThat(files.map(file -> file.getFileName().toString().replace(".yaml", "")))
                    .containsExactlyInAnyOrderElementsOf(Profile.SHIPPED);
        }
        for (String name : Profile.SHIPPED) {
            assertThat(Profile.load(name).settings().metHardware()).isFalse();
            assertThat(Yaml.read(SHIPPED.resolve(name + ".yaml"))
                            .get("registers")
                            .entries())
                    .allSatisfy((_, register) -> assertThat(register.get("sources").items().stream()
                                    .map(Yaml::text)
                                    .distinct())
                            .hasSizeGreaterThan(1));
        }
    }

    @ParameterizedTest
    @CsvSource({"maker: acme, has not met hardware", "maker: [acme, line 3"})
    void neitherAnUnprobedNorAWrongOneReachesTheInverter(String maker, String cause) throws IOException {
        Path file = Files.writeString(folder.resolve("acme.yaml"), AcmeInverter.profileText("maker: acme", maker));
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var command = new CommandLine(new AgentCommand());
            command.parseArgs(
                    "--profile=" + file,
                    "--inverter=127.0.0.1:" + server.getLocalPort(),
                    "--nodes=127.0.0.1:" + server.getLocalPort(),
                    "--pool=north",
                    "--unit=garage",
                    "--journal=" + folder.resolve("journal"));

            assertThatThrownBy(command.<AgentCommand>getCommand()::call).hasMessageContaining(cause);
            server.setSoTimeout(1);
            assertThatThrownBy(server::accept).isInstanceOf(SocketTimeoutException.class);
        }
    }

    @Test
    void aProbeCountsOnlyForItsOwnSetupAndOneProcessHasItsFolder() throws IOException {
        try (var probed = new ProbeFolder(folder)) {
            var passed = new ProbeFolder.Passed("abc 1 NaN", Reverts.NEVER, 6_000);
            probed.save(passed);

            assertThat(probed.passed("abc 1 NaN")).contains(passed);
            assertThat(probed.passed("abc 2 NaN")).isEmpty();
            assertThatThrownBy(() -> new ProbeFolder(folder)).hasMessageContaining("Stop it first");
            probed.forget();
            assertThat(probed.passed("abc 1 NaN")).isEmpty();
        }
    }
}
