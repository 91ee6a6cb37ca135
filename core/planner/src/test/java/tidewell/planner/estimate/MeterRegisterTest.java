package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import tidewell.planner.estimate.MeterRegister.News;
import tidewell.protocol.ReportRow;
import tidewell.protocol.unit.Report;

class MeterRegisterTest {
    private static final double LAG_SECONDS = 0.7;
    private static final int NOISE_WATTS = 15;

    private final MeterRegister register = new MeterRegister(LAG_SECONDS, NOISE_WATTS);
    private final LinkEstimate link = new LinkEstimate(new CommandDelays());
    private final Kind kind = new Kind(0);
    private int nowMillis;

    /** Reports twice a second for a while, and returns what each report brought. */
    private List<News> report(int seconds, IntFunction<Report.Builder> atMillis) {
        List<News> news = new ArrayList<>();
        for (int i = 0; i < 2 * seconds; i++) {
            nowMillis += 500;
            Report report =
                    atMillis.apply(nowMillis).setBootId(7).setClockMs(nowMillis).build();
            link.heard(ReportRow.of(report), nowMillis / 1e3);
            news.add(register.read(ReportRow.of(report), link, kind));
        }
        return news;
    }

    private static Report.Builder noisy(int refresh) {
        return Report.newBuilder()
                .setDeliveredW(2_000 + new Random(refresh * 7_919L).nextInt(2 * NOISE_WATTS) * 2 + (refresh & 1));
    }

    @Test
    void aDatedReadingIsUsedOnceAndForTheTimeThatItDescribes() {
        IntFunction<Report.Builder> dated = millis -> noisy((millis - 200) / 2_000)
                .setMeterAgeMs((millis - 200) % 2_000)
                .setMeterSpanMs(2_000);
        report(20, dated);

        assertThat(report(20, dated)).filteredOn(News::isReading).hasSize(10).containsOnly(News.FRESH);
        assertThat(register.readingSeconds()).isCloseTo(38.2 - LAG_SECONDS, within(0.1));
        assertThat(register.spanSeconds()).isEqualTo(2);
    }

    @Test
    void theRefreshOfAnUndatedRegisterIsLearned() {
        report(30, millis -> noisy(millis / 2_000));

        assertThat(report(20, millis -> noisy(millis / 2_000)))
                .filteredOn(News::isReading)
                .hasSize(10)
                .containsOnly(News.FRESH);
        assertThat(register.spanSeconds()).isCloseTo(2, within(0.1));
    }

    /** What looks like noise is its agent, which moves the power whenever the value has stood for 2 s. */
    @Test
    void aQuietMeterThatIsNudgedIsFrozenOnlyOnceItStopsAnswering() {
        IntFunction<Report.Builder> nudged = millis -> Report.newBuilder()
                .setRecordsFromReadings(true)
                .setDeliveredW(millis % 3_500 == 0 ? 1_975 - millis / 3_500 % 2 : 2_000)
                .setMeterAgeMs(Math.max(0, millis % 3_500 - 500))
                .setMeterSpanMs(200);

        assertThat(report(70, nudged)).doesNotContain(News.FROZEN);
        assertThat(report(7, millis -> nudged.apply(500).setMeterAgeMs(millis - 70_500)))
                .endsWith(News.FROZEN);
    }

    @Test
    void aNoisyMeterThatRepeatsItselfProvesNothingFromTheFirstRepeat() {
        report(10, millis -> noisy(millis / 500));

        assertThat(report(2, _ -> noisy(20))).doesNotContain(News.FRESH).endsWith(News.FROZEN);
    }

    @Test
    void aCoarseMeterIsBelievedOnlyWhileTheRestOfItsReportLives() {
        assertThat(report(60, millis -> Report.newBuilder().setDeliveredW(2_000).setBaselineW(millis % 97)))
                .contains(News.FRESH)
                .doesNotContain(News.FROZEN);

        assertThat(report(12, _ -> Report.newBuilder().setDeliveredW(2_000))).endsWith(News.FROZEN);
    }

    @Test
    void aMeterWithoutNoiseIsNotTakenForANoisyOneByItsSetpoints() {
        report(20, millis -> {
            int watts = 2_000 + 7 * (millis / 1_000 % 2) + millis / 5_000;
            return Report.newBuilder().setSetpointW(watts).setDeliveredW(watts);
        });

        assertThat(report(8, _ -> Report.newBuilder().setSetpointW(600).setDeliveredW(600)))
                .containsOnly(News.FRESH);
        assertThat(register.readingSeconds()).isCloseTo(28 - LAG_SECONDS, within(0.01));
    }

    @Test
    void aMeterThatShowsZeroWhileTheInverterIsOffIsNotFrozen() {
        report(10, millis -> noisy(millis / 500));

        assertThat(report(60, _ -> Report.newBuilder().setDeliveredW(0))).containsOnly(News.FRESH);
    }
}
