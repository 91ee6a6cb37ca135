package tidewell.node.oncall;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.directory.Placement;
import tidewell.planner.model.Figures;
import tidewell.protocol.Layout;
import tidewell.protocol.Pools;
import tidewell.web.Json;
import tools.jackson.databind.DeserializationFeature;

class ClusterDiagnosisTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final Map<String, Object> AMPLE = Map.of("covered", true);

    private @Nullable Double busyShare;
    private List<String> pools = List.of("p1", "p2");
    private final Map<String, Object> view = new HashMap<>(Map.of(
            "ready",
            true,
            "units",
            100,
            "answering",
            100,
            "epoch",
            5,
            "target_kw",
            500,
            "band_kw",
            15,
            "up",
            AMPLE,
            "down",
            AMPLE,
            "suspects",
            List.of(),
            "makers",
            List.of(new Figures.Maker("acme", 98, 2, 0))));

    @Test
    void aHealthyClusterHasNoFindings() {
        assertThat(screen(0, 1, 2))
                .startsWith("All is well. Node 0 sees 3 of 3 nodes, and 200 of 200 units answering.");
    }

    /** Node 0 leads all, so either of the others would lead half, at three times what it costs now. */
    @Test
    void aNodeWithoutRoomForALostOnesPoolsIsNamedBeforeThatIsLost() {
        view.putAll(Map.of("replicas", NODES, "coordinator", 0));
        busyShare = 0.23;
        assertThat(screen(0, 1, 2)).startsWith("All is well.");

        busyShare = 0.24;
        assertThat(screen(0, 1, 2))
                .contains("0 critical, 2 to watch", "node 2 would be short of processor if node 0 were lost");
        assertThat(screen(1, 2)).doesNotContain("short of processor");
    }

    @Test
    void aDeadNodeIsNamedOnceWithThePoolsThatHaveNoSpare() {
        assertThat(screen(0, 1))
                .contains("0 critical, 2 to watch", "node 2 (h:2) does not answer")
                .contains("one more failed replica would stop dispatch (p1, p2)");
    }

    @Test
    void neitherATargetThatHasRunOutNorTheFiguresOfAReplicaThatIsBehindAreListed() {
        view.put("delivered_kw", 490);
        assertThat(screen(0, 1, 2)).contains("500", "490");
        view.put("target_stands", false);
        assertThat(screen(0, 1, 2)).contains("490").doesNotContain("500");
        view.putAll(Map.of("target_stands", true, "ready", false));
        assertThat(screen(0, 1, 2)).doesNotContain("500", "490");
    }

    @Test
    void norIsThatTargetInTheMetrics() {
        view.putAll(Map.of("replicas", NODES, "waiting_for", List.of(), "target_stands", false));
        assertThat(values("tidewell_pool_target_watts")).containsExactly(0.0);
    }

    /** Prometheus takes the most over a pool's replicas, so one that is cut off would show a replaced target. */
    @Test
    void aReplicaThatIsNotReadyHasNoFiguresInTheMetrics() {
        assertThat(series()).contains("tidewell_pool_target_watts", "tidewell_pool_covered", "tidewell_pool_units");
        view.put("ready", false);
        assertThat(series())
                .containsExactlyInAnyOrder(
                        "tidewell_pool_ready",
                        "tidewell_pool_coordinator",
                        "tidewell_pool_replicas",
                        "tidewell_pool_waiting_for",
                        "tidewell_pool_token",
                        "tidewell_pool_condition",
                        "tidewell_pool_sold_watts");
    }

    @Test
    void gridLimitsAreNamedOnlyWhileThePoolIsUncovered() {
        view.put("up", Map.of("covered", true, "limited_areas", List.of("north")));
        assertThat(screen(0, 1, 2)).doesNotContain("limits");
        view.put("up", Map.of("covered", false, "lacks", "power", "limited_areas", List.of("north")));
        assertThat(screen(0, 1, 2)).contains("advice    the grid's limits keep back", "north");
    }

    @Test
    void aFindingOfSeveralNodesNamesItsPoolOnce() {
        Finding same = Finding.warning("it went on without node 0", "", "p1");
        assertThat(Finding.merge(Stream.of(same, same, same))).containsExactly(same);
    }

    @Test
    void aMakersOutageIsSummedOverPools() {
        view.put("makers", List.of(new Figures.Maker("acme", 10, 90, 0)));
        assertThat(screen(0, 1, 2)).contains("180 of the 200 units of maker acme are silent");
    }

    @Test
    void unitsThatAreSetAsideAreAmongThoseThatAnswer() {
        view.put("makers", List.of(new Figures.Maker("acme", 100, 0, 30)));
        assertThat(screen(0, 1, 2)).contains("60 of the 200 units of maker acme answer, but are given no load");
    }

    @Test
    void aUnitWhoseRecordsPileUpIsNamedWithTheRemedy() {
        view.put("suspects", List.of(new PoolView.Suspect("u9", "meter_high")));
        assertThat(screen(0, 1, 2)).startsWith("All is well");

        view.put("suspects", List.of(new PoolView.Suspect("u7", "records_pile_up")));
        assertThat(screen(0, 1, 2)).contains("WARNING   records pile up on unit u7", "upgrade agents");
    }

    @Test
    void aUnitThatNeverRevertsIsNamedWithTheSettingThatLoadsIt() {
        view.put("suspects", List.of(new PoolView.Suspect("u7", "never_reverts")));
        assertThat(screen(0, 1, 2)).contains("no load is given to unit u7", "unfenced_kw");
    }

    @Test
    void silentMakersDoNotPushADeadNodeOffTheScreen() {
        view.put(
                "makers",
                IntStream.range(0, 8)
                        .mapToObj(number -> new Figures.Maker("m" + number, 0, 90, 0))
                        .toList());
        assertThat(screen(0, 1)).contains("node 2 (h:2) does not answer", "more findings");
    }

    @Test
    void lostCoverIsAdviceThatIsListedOnceWithWhatIsMissing() {
        view.put("up", lacking("charge"));
        view.put("findings", List.of(finding("lacks_charge", "advice", 120), finding("lacks_charge", "advice", -7.5)));
        assertThat(screen(0, 1, 2))
                .startsWith("All is well.")
                .containsOnlyOnce("advice    the charge would not hold what is sold for 45 minutes (p1, p2)")
                .contains("Missing: 240 kW upward and 15.0 kW downward. Trade energy", "thin     normal")
                .doesNotContain("WARNING", "covers");
    }

    @Test
    void anAlarmIsAFindingWithItsSizeAndOrigin() {
        view.put("findings", List.of(new PoolView.Judged("short", "critical", 300, "maker acme")));
        assertThat(screen(0, 1, 2))
                .contains("CRITICAL  a target is not being met, with units of maker acme silent (p1, p2)")
                .contains("1 critical", "Missing: 600 kW upward.");
        view.put("findings", List.of(finding("at_risk", "warning", 0), finding("operator_silent", "warning", 0)));
        assertThat(screen(0, 1, 2))
                .contains("WARNING   a target is at risk", "the operator has fallen silent")
                .doesNotContain("CRITICAL", "Missing");
    }

    @Test
    void anAlarmThatNeedsNobodyIsNeitherInTheStatusNorInTheMetrics() {
        view.putAll(Map.of("replicas", NODES, "waiting_for", List.of()));
        view.put("alarm", Map.of("pool", "p1", "severity", "warning", "cause", "at_risk"));
        assertThat(screen(0, 1, 2)).startsWith("All is well.");
        assertThat(values("tidewell_pool_alarm")).containsOnly(0.0);
        view.put("findings", List.of(finding("at_risk", "warning", -40)));
        assertThat(values("tidewell_pool_alarm")).containsExactlyInAnyOrder(0.0, 1.0);
        assertThat(values("tidewell_pool_finding_watts")).containsExactly(40_000.0);
    }

    @Test
    void twoHundredPoolsInTroubleStillFitOneScreen() {
        pools = IntStream.range(0, 200).mapToObj(number -> "p" + number).toList();
        view.put("ready", false);
        assertThat(screen(0))
                .contains("no coordinator", "and 192 more", "188 more pools")
                .satisfies(text -> assertThat(text.lines()).hasSizeLessThan(36));
    }

    private static PoolView.Judged finding(String cause, String severity, double kw) {
        return new PoolView.Judged(cause, severity, kw, "");
    }

    private List<Double> values(String name) {
        var gauges = new Gauges();
        gauges.ofPool(0, viewOf("p1"));
        return gauges.snapshots()
                .filter(gauge -> gauge.getMetadata().getName().equals(name))
                .flatMap(gauge -> gauge.getDataPoints().stream())
                .map(GaugeSnapshot.GaugeDataPointSnapshot::getValue)
                .toList();
    }

    private static Map<String, Object> lacking(String what) {
        return Map.of("covered", false, "lacks", what, "limited_areas", List.of());
    }

    private List<String> series() {
        view.putAll(Map.of("replicas", NODES, "waiting_for", List.of(), "conditions", List.of()));
        var gauges = new Gauges();
        gauges.ofPool(0, viewOf("p1"));
        return gauges.snapshots().map(gauge -> gauge.getMetadata().getName()).toList();
    }

    private PoolView viewOf(String pool) {
        view.put("pool", pool);
        view.putIfAbsent("conditions", List.of());
        view.putIfAbsent("target_stands", true);
        return Json.MAPPER
                .rebuild()
                .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                .build()
                .convertValue(view, PoolView.class);
    }

    private String screen(int... answering) {
        var views = pools.stream().map(this::viewOf).toList();
        var answers = new HashMap<Integer, NodeStatus>();
        for (int node : answering) {
            answers.put(
                    node,
                    new NodeStatus(
                            node,
                            "",
                            Release.VERSION,
                            true,
                            0,
                            0,
                            0,
                            busyShare,
                            0,
                            0L,
                            0,
                            0,
                            List.of(),
                            views,
                            List.of(),
                            List.of()));
        }
        var layout = new Layout(
                1, NODES.stream().map(node -> new Layout.Holder(node, "")).toList());
        Overview overview = ClusterDiagnosis.of(
                answers.values().iterator().next(),
                true,
                NODES.stream()
                        .map(node -> new NodeAddress(node, "h", node, 80, 1883))
                        .toList(),
                pools.stream()
                        .map(pool -> new Placement(Pools.defaults(pool, 1_000_000), layout, NODES, NODES, List.of()))
                        .toList(),
                answers);
        return String.join("\n", new StatusScreen(overview, false).lines());
    }
}
