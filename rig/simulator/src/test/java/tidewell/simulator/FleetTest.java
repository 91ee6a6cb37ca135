package tidewell.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tidewell.agent.Outcome;
import tidewell.common.FleetRow.Link;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Receipt;
import tidewell.protocol.unit.Receipts;
import tidewell.protocol.unit.Report;
import tidewell.scenario.SimUnit;
import tidewell.scenario.UnitFault;

class FleetTest {
    private static List<SimUnit> flaky(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> Rig.unit("u" + i, Link.CLOUD).nameplate())
                .map(row -> new SimUnit(row, 50, 60, 300, 100, 200, 1, 0.5, 12, 100))
                .toList();
    }

    @Test
    void aSetpointIsAppliedOnceRunsOutAndIsRecorded() {
        Rig rig = new Rig(List.of(Rig.unit("u", Link.DIRECT))).until(2);
        assertThat(rig.command(3_000, 4_000).until(5.9).truth().deliveredWatts())
                .isCloseTo(3_000, within(1.0));
        assertThat(rig.until(9).truth().deliveredWatts()).isCloseTo(0, within(1.0));

        assertThat(rig.handled).extracting(Rig.Handled::outcome).containsExactly(Optional.of(Outcome.APPLIED));
        assertThat(rig.records).containsExactlyElementsOf(rig.lastReport().getRecordsList());
        assertThat(rig.records.getFirst().getInForceMs()).isEqualTo(4_000);
        // 0.3 s dead, 0.4 s on the ramp, then settling: 1,900 J short of 12,000.
        assertThat(rig.records.getFirst().getDeliveredW()).isCloseTo(2_525, within(25));

        assertThat(rig.fleet.drained()).isFalse();
        var receipt = Receipts.newBuilder().addReceipts(Receipt.newBuilder().setEpoch(1));
        rig.fleet.receive(Rig.POOL, Downlink.newBuilder().setReceipts(receipt).build(), 9_000_000);
        assertThat(rig.until(10).fleet.drained()).isTrue();
    }

    @Test
    void samplesEveryHundredMillisecondsEvenAfterAStall() {
        var rig = new Rig(List.of(Rig.unit("u", Link.CLOUD)));
        rig.fleet.advanceTo(10_050_000);
        rig.fleet.flushHistory();
        assertThat(rig.power)
                .extracting(Rig.Power::atMicros)
                .containsExactlyElementsOf(LongStream.rangeClosed(1, 100)
                        .mapToObj(i -> i * 100_000)
                        .toList());
        assertThat(rig.power.getLast()).isEqualTo(new Rig.Power(10_000_000, 0, 5_000, 4_000));
    }

    @Test
    void aSampleIsTheTruthAtItsInstantThoughItIsTakenLater() {
        var fault = new UnitFault.Derate(20);
        Rig undisturbed = Rig.with(fault).command(3_000, 5_000).until(10);
        Rig watched = Rig.with(fault).command(3_000, 5_000);
        assertThat(undisturbed.power).hasSize(100);
        for (Rig.Power sample : undisturbed.power.subList(20, 100)) {
            // Just before the sample, since a fault that starts at the same instant is not in it.
            watched.fleet.advanceTo(sample.atMicros() - Timeline.MILLISECOND);
            assertThat(sample.deliveredWatts()).isCloseTo(watched.truth().deliveredWatts(), within(5.1));
            assertThat(sample.upWatts()).isEqualTo(watched.truth().upWatts());
        }
    }

    @Test
    void reportsTwiceASecondThroughANoisyMeter() {
        List<Report> reports =
                new Rig(List.of(Rig.unit("u", Link.DIRECT))).until(500).reports(0, 500);
        assertThat(reports.size()).isBetween(999, 1_000);
        assertThat(reports).extracting(Report::getClockMs).isSorted();
        double meanSquare = reports.stream()
                .mapToDouble(report -> Math.pow(report.getDeliveredW(), 2))
                .average()
                .orElseThrow();
        assertThat(Math.sqrt(meanSquare)).isCloseTo(15, within(1.5));
    }

    @Test
    void delaysAreLogNormalAndKeepTheirOrder() {
        var line = new DelayLine(60, new SplittableRandom(1));
        long[] apart = LongStream.range(0, 10_000)
                .map(i -> line.pass(i * Timeline.SECOND) - i * Timeline.SECOND)
                .sorted()
                .toArray();
        assertThat((double) apart[5_000]).isCloseTo(60_000, within(1_000.0));
        assertThat(Math.log((double) apart[8_413] / apart[5_000])).isCloseTo(0.35, within(0.02));
        assertThat(LongStream.range(0, 100).map(_ -> line.pass(1L << 40)).toArray())
                .isSorted();
    }

    @Test
    void clocksHaveTheirOwnOriginAndDrift() {
        var random = new SplittableRandom(1);
        var clocks =
                IntStream.range(0, 500).mapToObj(_ -> UnitClock.boot(7, random)).toList();
        LongSummaryStatistics gainedMillis = clocks.stream()
                .mapToLong(clock -> clock.millisAt(7 + 1_000 * Timeline.SECOND) - clock.millisAt(7) - 1_000_000)
                .summaryStatistics();
        assertThat(gainedMillis.getMin()).isBetween(-600L, -550L);
        assertThat(gainedMillis.getMax()).isBetween(550L, 600L);
        assertThat(clocks).extracting(UnitClock::originMillis).doesNotHaveDuplicates();
        assertThat(clocks)
                .allSatisfy(clock -> assertThat(clock.millisAt(clock.microsAt(5_000_000_000L)))
                        .isEqualTo(5_000_000_000L));
    }

    @Test
    void randomSilencesTakeTheirShareUntilTheFinish() {
        Rig rig = new Rig(flaky(1_000)).until(60);
        // 100 s silent for every 300 s up.
        assertThat(rig.power.getLast().downWatts() / 4_500).isCloseTo(750, within(50.0));
        rig.fleet.finish();
        assertThat(rig.until(90).power.getLast().downWatts() / 4_500).isCloseTo(1_000, within(5.0));
    }

    @Test
    void aRestartedSimulatorHasNewBootIds() {
        var units = List.of(Rig.unit("u", Link.CLOUD));
        Rig first = new Rig(units).until(2);
        Rig second = new Rig(Timeline.micros(2), units).until(4);
        assertThat(second.lastReport().getBootId())
                .isNotEqualTo(first.lastReport().getBootId());
    }

    @Test
    void theSameSeedGivesTheSameRun() {
        Rig first = new Rig(flaky(50)).until(2).command(1_000, 4_000).until(20);
        Rig second = new Rig(flaky(50)).until(2).command(1_000, 4_000).until(20);
        assertThat(first.sent).isNotEmpty().isEqualTo(second.sent);
        assertThat(first.power).isEqualTo(second.power);
    }
}
