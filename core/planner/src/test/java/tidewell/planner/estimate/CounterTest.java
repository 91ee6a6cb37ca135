package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import tidewell.protocol.ReportRow;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/** A unit of 5 kW is believed to give 2 kW, and closes a record with each report. */
class CounterTest {
    private static final double METER_LAG_SECONDS = 4;

    private final Counter counter = new Counter();
    private int reports;

    private double offAfter(double seconds, int countedWatts, boolean metered) {
        for (int i = 0; i < 2 * seconds; i++) {
            double nowSeconds = ++reports / 2.0;
            if (metered) {
                counter.meteredUntil(nowSeconds - METER_LAG_SECONDS, nowSeconds, 5_000);
            }
            var record = DeliveryRecord.newBuilder()
                    .setEpoch(reports)
                    .setInForceMs(500)
                    .setDeliveredW(countedWatts);
            counter.read(
                    ReportRow.of(Report.newBuilder()
                            .setSetpointW(2_000)
                            .addRecords(record)
                            .build()),
                    0.5,
                    2_000,
                    2_000,
                    5_000);
        }
        return counter.offWatts();
    }

    @Test
    void aLackStandsUntilTheMeterHasLongDeniedIt() {
        offAfter(20, 2_000, true);

        assertThat(offAfter(2 * METER_LAG_SECONDS, 0, true)).isCloseTo(-2_000, within(1.0));
        assertThat(offAfter(15, 0, true)).isCloseTo(0, within(1.0));
    }

    @Test
    void withNoSoundReadingItStands() {
        assertThat(offAfter(60, 0, false)).isCloseTo(-2_000, within(1.0));
    }

    @Test
    void aCounterThatReadsLowStillShowsAFault() {
        assertThat(offAfter(30, 1_800, true)).isCloseTo(0, within(1.0));
        assertThat(offAfter(1, 0, true)).isCloseTo(-1_800, within(1.0));
    }

    @Test
    void oneThatIsRefreshedOnlyNowAndThenIsPassedOver() {
        offAfter(1.5, 0, false);
        offAfter(0.5, 8_000, false);

        assertThat(offAfter(1.5, 0, false)).isZero();
    }

    @Test
    void oneThatLeapsIsPassedOverForAWhile() {
        assertThat(offAfter(0.5, 72_000, false)).isZero();
        assertThat(offAfter(60, 0, false)).isZero();
        assertThat(offAfter(70, 0, false)).isCloseTo(-2_000, within(1.0));
    }

    private boolean showsTheEndAfter(boolean fromReadings, int... countedWatts) {
        for (int watts : countedWatts) {
            var record = DeliveryRecord.newBuilder()
                    .setEpoch(++reports)
                    .setInForceMs(500)
                    .setDeliveredW(watts);
            var report =
                    Report.newBuilder().setRecordsFromReadings(fromReadings).setOpenRecord(record);
            counter.read(ReportRow.of(report.build()), 0.5, 0, 0, 5_000);
        }
        return counter.showsEndOf(2_000);
    }

    @Test
    void onlyOneThatStillMovesShowsTheEndOfALoad() {
        assertThat(showsTheEndAfter(false, 2_000, 2_000, 2_000))
                .as("the load goes on")
                .isFalse();
        assertThat(showsTheEndAfter(false, 2_000, 30, 0, 0, 0)).as("it freezes").isFalse();
        assertThat(showsTheEndAfter(true, 2_000, 30, -20, 10))
                .as("it is made of readings")
                .isFalse();
        assertThat(showsTheEndAfter(false, 2_000, 30, -20)).isTrue();
        assertThat(counter.showsEndOf(40)).as("of a load within the noise").isFalse();
    }
}
