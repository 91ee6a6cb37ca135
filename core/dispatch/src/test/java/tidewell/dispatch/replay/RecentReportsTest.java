package tidewell.dispatch.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.ReportRow;
import tidewell.protocol.ReportRows;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

class RecentReportsTest {
    private final RecentReports reports = new RecentReports();

    /** A gap would look like a failed link, and the unit would get no load for a while. */
    @ParameterizedTest
    @ValueSource(ints = {1, 300, 8_000})
    void eachUnitKeepsAnUnbrokenRunOfItsNewestAtAnyPace(int units) {
        int endMillis = 40_000;
        var random = new SplittableRandom(units);
        List<List<Long>> sent =
                Stream.<List<Long>>generate(ArrayList::new).limit(units).toList();
        long[] dueMillis = new long[units];
        reports.grow(units);
        for (long nowMillis = 0; nowMillis <= endMillis; nowMillis += 100) {
            for (int slot = 0; slot < units; slot++) {
                if (nowMillis >= dueMillis[slot]) {
                    dueMillis[slot] = nowMillis + (random.nextInt(40) == 0 ? random.nextInt(11_000) : 500);
                    sent.get(slot).add(nowMillis);
                    reports.add(
                            ReportRow.of(Report.newBuilder()
                                    .setSlot(slot)
                                    .setClockMs(nowMillis)
                                    .build()),
                            nowMillis);
                }
            }
            reports.dropOld(nowMillis);
        }

        List<List<Long>> kept = read(endMillis);

        for (int slot = 0; slot < units; slot++) {
            assertThat(kept.get(slot)).hasSizeGreaterThanOrEqualTo(RecentReports.LAST_FEW);
            assertThat(sent.get(slot)).endsWith(kept.get(slot).toArray(Long[]::new));
        }
        assertThat(kept.stream().mapToInt(List::size).sum())
                .isLessThan(RecentReports.MOST_WHOLE + RecentReports.LAST_FEW * units);
    }

    @Test
    void aFloodOfBacklogsLeavesOnlyItsNewest() {
        var backlog = Report.newBuilder()
                .addAllRecords(Collections.nCopies(
                        3_000, DeliveryRecord.newBuilder().setEpoch(1).build()));
        reports.grow(1);
        for (int millis = 0; millis < 100; millis++) {
            reports.add(ReportRow.of(backlog.setClockMs(millis).build()), millis);
        }

        assertThat(read(100).getFirst()).containsExactly(95L, 96L, 97L, 98L, 99L);
    }

    private List<List<Long>> read(long nowMillis) {
        List<List<Long>> kept = Stream.<List<Long>>generate(ArrayList::new)
                .limit(reports.slots())
                .toList();
        var rows = new ReportRows();
        reports.cut(nowMillis);
        var reader = reports.new Reader();
        for (var report = reader.next(); report != null; report.advance(), report = reader.next()) {
            assertThat(report.decode(rows).getClockMs()).isEqualTo(report.heardMillis());
            kept.get(report.slot()).add(report.heardMillis());
        }
        return kept;
    }
}
