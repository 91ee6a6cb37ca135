package tidewell.simulator.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.scenario.SimulatorRun;
import tidewell.simulator.conformance.Examination.Result;
import tidewell.simulator.live.RunningSimulator;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Identity;

@Tag("slow")
class SimulatorOverMqttTest {
    @TempDir
    Path folder;

    private final class Simulated implements Subject {
        private final Path scenario;
        private final String[] option;
        private @Nullable RunningSimulator running;

        Simulated(String link, String... option) throws IOException {
            this.scenario = RunningSimulator.scenario(folder, List.of("u,p,m," + link));
            this.option = option;
        }

        RunningSimulator running() {
            return Optional.ofNullable(running).orElseThrow();
        }

        @Override
        public void powerOn(String node) {
            running = new RunningSimulator(scenario.toString(), "--nodes", node, option[0], option[1]);
        }

        @Override
        public void powerOff() {
            running().close();
        }

        @Override
        public long bootMillis() {
            return 30_000;
        }
    }

    @Test
    void aDirectUnitReconnectsAndFollowsItsShardOverTls() throws IOException, InterruptedException {
        Path pki = folder.resolve("pki");
        var unit = new Simulated("direct", "--tls", pki.toString());
        try (var ports = new Ports(Authority.create(pki).credentials(Identity.node(0)))) {
            var probe = new Probe(ports, ports.listen("127.0.0.1", 0), unit, 1_000);
            assertThat(Examination.run(probe, ConformanceTest.rules("holders", "hold", "welcome"), _ -> {}))
                    .hasSize(5)
                    .allMatch(verdict -> verdict.result() == Result.KEPT);
        } finally {
            unit.powerOff();
        }
    }

    @Test
    void aCloudObeysTheDrillAndWritesItsHistory() throws IOException, InterruptedException {
        var cloud = new Simulated("cloud", "--out", folder.toString(), "--threads", "2");
        try (var ports = new Ports(null)) {
            var probe = new Probe(ports, ports.listen("127.0.0.1", 0), cloud, 1_000);
            assertThat(probe.boot()).isPresent();
            RunningSimulator simulator = cloud.running();
            awaitOutput(probe, simulator, "ready");

            simulator.tell("start " + System.currentTimeMillis() * 1_000);
            long stamp = probe.nextEpoch(3);
            probe.apply(stamp, probe.command(1_000));
            probe.expectRefusal(List.of(-probe.watts), probe.token() - 1, stamp + 1, probe.command(), "a stale token");
            simulator.tell("finish");
            simulator.tell("explode");
            awaitOutput(probe, simulator, "ignored the line 'explode'");
            assertThat(probe.settledReport().getRecordsCount()).isEqualTo(1);
            assertThat(simulator.output()).doesNotContain("drained");
            probe.sendReceipt(stamp);
            awaitOutput(probe, simulator, "drained");
        } finally {
            cloud.powerOff();
        }

        assertThat(rows("commands"))
                .satisfiesExactly(
                        row -> assertThat(row).matches("u,p,10,101,3,1000,\\d{16},\\d{16},applied,-1,0"),
                        row -> assertThat(row).matches("u,p,9,101,4,-1000,\\d{16},\\d{16},stale_token,-1,0"));
        assertThat(rows("reports")).singleElement().asString().matches("u,p,101,3,\\d{3},1000,0,0");
        List<Long> ticks = rows("power").stream()
                .map(row -> Long.parseLong(row.substring(0, 16)))
                .toList();
        assertThat(ticks).allMatch(micros -> micros % 100_000 == 0).doesNotHaveDuplicates();
        assertThat(ticks).hasSize((int) ((ticks.getLast() - ticks.getFirst()) / 100_000 + 1));
        assertThat(rows("traces")).hasSameSizeAs(ticks);
        assertThat(SimulatorRun.readOnly(folder))
                .returns(List.of("p"), SimulatorRun::pools)
                .returns(0L, SimulatorRun::recordsWithoutReceipt);
    }

    private static void awaitOutput(Probe probe, RunningSimulator simulator, String text) throws InterruptedException {
        probe.nodes.await(30_000, () -> Optional.of(simulator.output()).filter(output -> output.contains(text)));
        assertThat(simulator.output()).contains(text);
    }

    private List<String> rows(String kind) throws IOException {
        try (var packed = new GZIPInputStream(Files.newInputStream(folder.resolve(kind, "part-0.csv.gz")))) {
            return new String(packed.readAllBytes(), UTF_8).lines().skip(1).toList();
        }
    }
}
