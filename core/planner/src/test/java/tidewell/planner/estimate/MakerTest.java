package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.protocol.ReportRow;
import tidewell.protocol.unit.Report;

class MakerTest {
    private static final int LAST_REPORT_MILLIS = 30_000;
    private static final int BEAT_MILLIS = 200;

    private final Maker maker = new Maker("m1", 0);

    private void reportSteadily(int units) {
        LinkEstimate[] links = IntStream.range(0, units)
                .mapToObj(_ -> new LinkEstimate(new CommandDelays()))
                .toArray(LinkEstimate[]::new);
        for (int i = 0; i <= LAST_REPORT_MILLIS / 500 * units; i++) {
            double atSeconds = i * LinkEstimate.REPORT_PERIOD_SECONDS / units;
            LinkEstimate link = links[i % units];
            link.heard(
                    ReportRow.of(Report.newBuilder()
                            .setBootId(7)
                            .setClockMs(Math.round(atSeconds * 1000))
                            .build()),
                    atSeconds);
            maker.cloudHeard(atSeconds);
            maker.unitHeard(link);
        }
    }

    /** Whether the maker is seen to be quiet within this time of the last report, if the cloud's empty messages span these times. */
    private boolean seesQuiet(int withinMillis, int firstBeatMillis, int lastBeatMillis) {
        boolean seen = false;
        for (int millis = 0; millis <= withinMillis; millis += 10) {
            double nowSeconds = (LAST_REPORT_MILLIS + millis) / 1e3;
            if (millis >= firstBeatMillis
                    && millis <= lastBeatMillis
                    && (millis - firstBeatMillis) % BEAT_MILLIS == 0) {
                maker.cloudHeard(nowSeconds);
            }
            maker.judge(nowSeconds);
            seen |= maker.isQuiet();
        }
        return seen;
    }

    @ParameterizedTest
    @CsvSource({"20, 150", "150, 50", "2000, 100"})
    void anEmptyMessageJustBeforeAnOutageDoesNotHideIt(int units, int beatMillis) {
        reportSteadily(units);

        assertThat(seesQuiet(3_000, beatMillis, beatMillis)).isTrue();
        assertThat(maker.isCloudDown()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"20, 600", "150, 400", "2000, 400"})
    void aCloudThatGoesOnSpeakingWithoutItsUnitsIsQuietAndNotDown(int units, int withinMillis) {
        reportSteadily(units);

        assertThat(seesQuiet(withinMillis, BEAT_MILLIS, Integer.MAX_VALUE)).isTrue();
        assertThat(maker.isCloudDown()).isFalse();
    }

    @Test
    void oneWhoseUnitsReportTogetherIsNotQuietAfterAnEarlyRound() {
        var links = Stream.generate(() -> new LinkEstimate(new CommandDelays()))
                .limit(40)
                .toList();
        for (int round = 0; round < 20; round++) {
            long millis = round * 2_000L + round % 2 * 50L;
            for (LinkEstimate link : links) {
                var report = Report.newBuilder().setBootId(7).setClockMs(millis).setPeriodMs(2_000);
                link.heard(ReportRow.of(report.build()), millis / 1e3);
                maker.unitHeard(link);
            }
            maker.judge(millis / 1e3 + 1.5);

            assertThat(maker.isQuiet()).as("round %d", round).isFalse();
        }
    }
}
