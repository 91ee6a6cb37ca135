package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidewell.planner.Figures;
import tidewell.planner.Outlook;
import tidewell.protocol.log.Notice;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

class SkimmingTest {
    private static final int PERIOD_MILLIS = 500;
    private static final int SETPOINT_WATTS = 5_000;

    private final Bench bench = new Bench();
    private final TestLink link = new TestLink(bench, 0, "acme");
    private final List<Report> leaders = bench.node(0).planner.heard;
    private final List<Report> followers = bench.node(2).planner.heard;

    @BeforeEach
    void settle() {
        report(SETPOINT_WATTS, Attention.STEADY_MILLIS + 2 * Skimmer.PERIOD_MILLIS);
        leaders.clear();
        followers.clear();
    }

    @Test
    void aFollowerHearsAnObedientUnitAsOneThatReportsSeldom() {
        report(SETPOINT_WATTS, 2 * Skimmer.PERIOD_MILLIS);
        assertThat(leaders).hasSize(2 * Skimmer.PERIOD_MILLIS / PERIOD_MILLIS);
        assertThat(followers).hasSize(2).allMatch(report -> report.getPeriodMs() == Skimmer.PERIOD_MILLIS);
    }

    @Test
    void itHearsEveryReportOfAUnitThatFallsShort() {
        report(0, 2_000);
        assertThat(followers).endsWith(leaders.toArray(Report[]::new));
    }

    @Test
    void whateverTheUnitBeforeItInTheBatchDelivers() {
        var cloud = new TestLink(bench, 0, TestLink.ANY_MAKER);
        for (int watts : new int[] {SETPOINT_WATTS, SETPOINT_WATTS, SETPOINT_WATTS, 0, 0}) {
            var own = Report.newBuilder()
                    .setBootId(link.bootId)
                    .setClockMs(TestLink.UNIT_ORIGIN_MILLIS + bench.time.nowMillis())
                    .setSetpointW(SETPOINT_WATTS);
            var batch = Reports.newBuilder()
                    .addReports(own.clone().setDeliveredW(-SETPOINT_WATTS))
                    .addReports(own.setSlot(1).setDeliveredW(watts));
            bench.node(0)
                    .replica
                    .reports(cloud, batch.build().toByteString(), bench.node(0).nowMillis());
            bench.run(PERIOD_MILLIS);
        }

        assertThat(followers)
                .filteredOn(report -> report.getDeliveredW() == 0)
                .containsExactlyElementsOf(leaders.stream()
                        .filter(report -> report.getDeliveredW() == 0)
                        .toList())
                .hasSize(2);
    }

    @Test
    void itHearsBothEndsOfASilence() {
        bench.run(2_000);
        report(SETPOINT_WATTS, PERIOD_MILLIS);
        assertThat(followers).hasSize(2);
        assertThat(followers.getLast().getClockMs() - followers.getFirst().getClockMs())
                .isEqualTo(2_000 + PERIOD_MILLIS);
        assertThat(followers.getFirst().getPeriodMs()).isEqualTo(PERIOD_MILLIS);
    }

    @Test
    void itHasTheNewestReportSoonAfterItsLeaderFallsSilent() {
        report(SETPOINT_WATTS, PERIOD_MILLIS);
        assertThat(followers).isEmpty();
        bench.node(0).paused = true;
        bench.run(400);
        assertThat(followers)
                .extracting(Report::getClockMs)
                .containsExactly(leaders.getLast().getClockMs());
    }

    @Test
    void itShowsItsLeadersFiguresForAsLongAsTheyCome() {
        Figures none = Figures.NONE;
        bench.node(0).planner.figures = new Figures(0, 0, 1_234, 0, 0, none.up(), none.down(), List.of());
        bench.run(1_100);
        assertThat(bench.node(2).status().figures().deliveredWatts()).isEqualTo(1_234);
        bench.node(0).paused = true;
        bench.run(1_400);
        assertThat(bench.node(2).status().figures().deliveredWatts()).isZero();
    }

    @Test
    void itDoesNotContradictAVerdictThatItsCoordinatorGivesAtTheLastCall() {
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        offerAndRun(3_660);
        bench.node(0).planner.outlook = new Outlook.Met();
        bench.run(500);
        assertThat(bench.node(2).verdicts).extracting(Notice::getKind).containsExactly(Notice.Kind.MET);
    }

    @Test
    void itWarnsInTimeWheneverItsCoordinatorIsLost() {
        for (int lostMillis = 3_300; lostMillis <= 3_660; lostMillis += 40) {
            var story = new SkimmingTest();
            story.settle();
            story.bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
            story.offerAndRun(lostMillis);
            story.bench.node(0).paused = true;
            story.bench.run(3_800 - lostMillis);
            assertThat(story.bench.node(2).notices)
                    .as("lost at %d ms", lostMillis)
                    .isNotEmpty();
        }
    }

    private void offerAndRun(int millis) {
        bench.node(0).offer(1, SETPOINT_WATTS, 0);
        bench.run(millis);
    }

    private void report(int deliveredWatts, int forMillis) {
        for (int passed = 0; passed < forMillis; passed += PERIOD_MILLIS) {
            link.send(Report.newBuilder().setSetpointW(SETPOINT_WATTS).setDeliveredW(deliveredWatts));
            bench.run(PERIOD_MILLIS);
        }
    }
}
