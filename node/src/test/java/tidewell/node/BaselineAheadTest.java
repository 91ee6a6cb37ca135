package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openmuc.j60870.ASdu;
import org.openmuc.j60870.CauseOfTransmission;
import org.openmuc.j60870.ClientConnectionBuilder;
import org.openmuc.j60870.Connection;
import org.openmuc.j60870.ConnectionEventListener;
import org.openmuc.j60870.ie.IeQualifierOfSetPointCommand;
import org.openmuc.j60870.ie.IeQuality;
import org.openmuc.j60870.ie.IeShortFloat;
import tidewell.common.Table;
import tools.jackson.databind.JsonNode;

/** OpenMUC's j60870 notes what a pool announces, and judges the true power of real agents by that alone. */
@Timeout(180)
@Tag("slow")
class BaselineAheadTest {
    private static final int UNITS = 24;
    private static final int LEAD_SECONDS = 5;
    private static final int BASELINE_AHEAD = 106;
    private static final float TARGET_KW = 30;
    private static final double BAND_KW = 0.03 * TARGET_KW;

    @TempDir
    Path root;

    private final List<Integer> stationPorts = new ArrayList<>();
    private TestCluster cluster;
    private LiveUnits units;

    private static final class Master implements ConnectionEventListener {
        /** By the millisecond of its arrival. NaN if it was marked invalid. */
        final NavigableMap<Long, Float> announcedKw = new ConcurrentSkipListMap<>();

        @Override
        public void newASdu(ASdu asdu) {
            Arrays.stream(asdu.getInformationObjects())
                    .filter(object -> object.getInformationObjectAddress() == BASELINE_AHEAD)
                    .map(object -> object.getInformationElements()[0])
                    .forEach(parts -> announcedKw.put(
                            System.currentTimeMillis(),
                            ((IeQuality) parts[1]).isInvalid() ? Float.NaN : ((IeShortFloat) parts[0]).getValue()));
        }

        double baselineKwAt(long millis) {
            Map.Entry<Long, Float> then = announcedKw.floorEntry(millis - LEAD_SECONDS * 1_000L);
            return then == null ? Double.NaN : then.getValue();
        }

        @Override
        public void connectionClosed(IOException cause) {}

        @Override
        public void dataTransferStateChanged(boolean stopped) {}
    }

    @BeforeEach
    void start() throws Exception {
        cluster = new TestCluster(root, 3, null);
        for (int id = 0; id < 3; id++) {
            stationPorts.add(cluster.freePort());
            Files.writeString(
                    cluster.config(id), "iec104_port: " + stationPorts.getLast() + "\n", StandardOpenOption.APPEND);
            cluster.start(id);
        }
        enrol("pools", "pool,sold_kw,baseline_lead_s\na,40," + LEAD_SECONDS + "\n");
        enrol("units", BackupFixture.UNITS + BackupFixture.units("a", 0, UNITS));
        units = new LiveUnits(
                "a", IntStream.range(0, 3).mapToObj(cluster::mqttPort).toList());
        // The forecast trails these houses by over two bands.
        units.houses(millis -> (int) (millis / 200) - 500);
        IntStream.range(0, UNITS).forEach(number -> units.add("a-" + number));
    }

    private void enrol(String what, String table) throws Exception {
        Eventually.holds(
                what,
                () -> cluster.send(0, "POST", "/v1/" + what, "text/csv", table).statusCode() == 200);
    }

    @AfterEach
    void stop() throws InterruptedException {
        units.close();
        cluster.close();
    }

    @Test
    void truePowerLessWhatWasAnnouncedFollowsTheSetpointThroughAFailover() throws Exception {
        Eventually.holds("the pool is heard", () -> pool(0).path("answering").asInt() == UNITS);
        while (!pool(0).has("baseline_ahead")) {
            Thread.sleep(200);
        }
        int coordinator = pool(0).path("coordinator").asInt();
        int survivor = (coordinator + 1) % 3;
        var master = new Master();
        var totalKw = new TreeMap<Long, Double>();
        var overHttp = new HashMap<String, Double>();
        try (Connection link = new ClientConnectionBuilder(InetAddress.getLoopbackAddress())
                .setPort(stationPorts.get(survivor))
                .build()) {
            link.startDataTransfer(master, 10_000);
            for (int tick = 0; tick < 280; tick++) {
                if (tick % 20 == 0) {
                    link.setShortFloatCommand(
                            1,
                            CauseOfTransmission.ACTIVATION,
                            1,
                            new IeShortFloat(TARGET_KW),
                            new IeQualifierOfSetPointCommand(0, false));
                }
                if (tick == 130) {
                    cluster.stop(coordinator);
                }
                if (tick >= 100) {
                    totalKw.put(System.currentTimeMillis(), units.totalWatts() / 1e3);
                }
                JsonNode ahead = pool(survivor).path("baseline_ahead");
                if (ahead.has("at")) {
                    double kw = ahead.path("kw").asDouble();
                    assertThat(overHttp.computeIfAbsent(ahead.path("at").asString(), _ -> kw))
                            .isEqualTo(kw);
                }
                Thread.sleep(100);
            }
        }

        assertThat(pool(survivor).path("coordinator").asInt()).isNotEqualTo(coordinator);
        assertThat(master.announcedKw
                        .tailMap(totalKw.firstKey() - LEAD_SECONDS * 1_000L)
                        .values())
                .doesNotContain(Float.NaN);
        Map<Long, Double> nearestByDeadline = totalKw.entrySet().stream()
                .collect(Collectors.toMap(
                        sample -> (sample.getKey() - totalKw.firstKey()) / 4_000,
                        sample -> Math.abs(sample.getValue() - master.baselineKwAt(sample.getKey()) - TARGET_KW),
                        Math::min));
        assertThat(nearestByDeadline.values()).hasSizeGreaterThan(3).allMatch(kw -> kw <= BAND_KW);
        assertTheSeriesHas(overHttp, survivor, totalKw);
    }

    private void assertTheSeriesHas(Map<String, Double> overHttp, int node, NavigableMap<Long, Double> totalKw)
            throws Exception {
        Instant from = Instant.ofEpochSecond(totalKw.firstKey() / 1_000);
        Instant to = Instant.ofEpochSecond(totalKw.lastKey() / 1_000 - 2);
        var declared = new HashMap<String, Double>();
        var energy = new ArrayList<Double>();
        Table.read(
                "the series",
                new StringReader(cluster.get(node, "/v1/pools/a/series.csv?resettle=true&from=" + from + "&to=" + to)
                        .body()),
                List.of("declared_baseline_kw"),
                row -> {
                    declared.put(row.text("time"), row.number("declared_baseline_kw"));
                    assertThat(row.number("schedule_kw", -1e3, 1e3, 0)).isZero();
                    if (row.has("energy_up_kwh")) {
                        energy.add(row.number("energy_up_kwh"));
                    }
                });
        assertThat(declared).hasSizeGreaterThan(15);
        declared.forEach((time, kw) ->
                assertThat(Objects.requireNonNullElse(overHttp.get(time), kw)).isEqualTo(kw));
        assertThat(overHttp.keySet()).containsAnyElementsOf(declared.keySet());
        assertThat(energy).isNotEmpty().allMatch(kwh -> kwh > 4 * UNITS && kwh <= 5 * UNITS);
    }

    private JsonNode pool(int node) throws Exception {
        return TestCluster.json(cluster.get(node, "/v1/status")).path("pools").path(0);
    }
}
