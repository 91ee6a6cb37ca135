package tidewell.dispatch.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.Bench;
import tidewell.dispatch.TestLink;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/** The unit in slot 0 has applied 100 targets, and lists ten of their records at a time. */
class KeptRecordsTest {
    private final Bench bench = new Bench();
    private final Bench.Node holder = bench.node(0);
    private final TestLink link = new TestLink(bench, 0, TestLink.ANY_MAKER);
    private long clockMillis;

    @BeforeEach
    void steer() {
        for (int seq = 1; seq <= 100; seq++) {
            holder.offer(seq, 5_000, 0);
            bench.run(200);
        }
    }

    @Test
    void aUnitThatIgnoresItsReceiptsForAMinuteIsNamed() {
        reportFor(55, _ -> 1);
        assertThat(link.receiptEpochs()).contains(10L);
        assertThat(bench.nodes).allMatch(node -> node.planner.keepingRecords.isEmpty());

        reportFor(10, _ -> 1);
        assertThat(holder.planner.keepingRecords).containsOnly(0);
    }

    @Test
    void oneThatWorksOffALongBacklogIsNotNamed() {
        reportFor(80, second -> 1 + second);

        assertThat(bench.nodes).allMatch(node -> node.planner.keepingRecords.isEmpty());
    }

    @Test
    void norIsOneWhoseRecordsAreNotStored() {
        bench.committing = false;
        reportFor(80, _ -> 1);

        assertThat(bench.nodes).allMatch(node -> node.planner.keepingRecords.isEmpty());
    }

    private void reportFor(int seconds, IntUnaryOperator oldestEpoch) {
        for (int second = 0; second < seconds; second++) {
            clockMillis += 1_000;
            var report = Report.newBuilder().setBootId(7).setClockMs(clockMillis);
            for (int i = 0; i < 10; i++) {
                report.addRecords(DeliveryRecord.newBuilder().setEpoch(oldestEpoch.applyAsInt(second) + (long) i));
            }
            holder.replica.reports(
                    link, Reports.newBuilder().addReports(report).build().toByteString(), holder.nowMillis());
            bench.run(1_000);
        }
    }
}
