package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.protocol.ReportRow;
import tidewell.protocol.unit.Report;

class LinkEstimateTest {
    private static final long CLOCK_ORIGIN_MILLIS = 987_654_321;

    private final LinkEstimate link = new LinkEstimate(new CommandDelays());

    private void report(double madeSeconds, double heardSeconds) {
        long clockMillis = CLOCK_ORIGIN_MILLIS + Math.round(madeSeconds * 1000);
        link.heard(
                ReportRow.of(
                        Report.newBuilder().setBootId(7).setClockMs(clockMillis).build()),
                heardSeconds);
    }

    private void reportSteadily(int fromSeconds, int toSeconds) {
        for (int half = 2 * fromSeconds; half <= 2 * toSeconds; half++) {
            report(half / 2.0, half / 2.0 + 0.05);
        }
    }

    @Test
    void aReportThatWasHeldUpIsDatedByTheUnitsClock() {
        reportSteadily(0, 5);
        report(5.5, 15);

        assertThat(link.reportSeconds()).isCloseTo(5.55, within(0.02));
        assertThat(link.answering(15)).isFalse();
    }

    @Test
    void silenceIsRelativeToAPeriodThatWasNeverStated() {
        for (int seconds = 0; seconds <= 30; seconds += 3) {
            report(seconds, seconds + 0.05);
        }

        assertThat(link.trusted(30)).isTrue();
        assertThat(link.answering(33.2)).isTrue();
        assertThat(link.answering(33.6)).isFalse();
    }

    @Test
    void aSteadyLinkIsSilentAfterLessThanASecond() {
        reportSteadily(0, 20);

        assertThat(link.answering(20.7)).isTrue();
        assertThat(link.answering(21)).isFalse();
    }

    @Test
    void reportsThatAreSteadilyLateKeepAUnitAnsweringButOnProbation() {
        reportSteadily(0, 20);
        for (double madeSeconds = 20.5; madeSeconds < 25; madeSeconds += 0.5) {
            report(madeSeconds, madeSeconds + 2.2);

            assertThat(link.answering(madeSeconds + 2.7)).isTrue();
            assertThat(link.trusted(madeSeconds + 2.7)).isFalse();
        }
    }

    @Test
    void anOverdueCommandIsTakenToBeAsLateAsTheReportsIfTheFenceAllows() {
        reportSteadily(0, 20);
        link.commandApplied(0.1);
        assertThat(link.presumeSlowBothWays(0.6)).isFalse();

        report(20.5, 22.55);
        assertThat(link.presumeSlowBothWays(0.6)).isFalse();

        report(22, 23.05);
        assertThat(link.presumeSlowBothWays(0.6)).isTrue();
        assertThat(link.latencySeconds()).isCloseTo(1.1, within(0.02));
        assertThat(link.overdueSeconds()).isCloseTo(1.55, within(0.01));
    }

    @Test
    void eachFlapDoublesTheTimeThatALinkMustStayUp() {
        reportSteadily(0, 2);
        List<Long> waits = new ArrayList<>();
        for (int back = 5; back < 25; back += 5) {
            reportSteadily(back, back + 2);
            waits.add(Math.round(link.trustedFromSeconds() - back));
        }

        assertThat(waits).containsExactly(3L, 6L, 12L, 24L);
    }

    @Test
    void theBudgetAllowsFewerThanTwentyCommandsInAnyTenSeconds() {
        List<Integer> sentMillis = new ArrayList<>();
        for (int millis = 0; millis < 60_000; millis += 10) {
            if (millis / 1e3 >= LinkEstimate.sparesFromSeconds(link.paidUntilSeconds(), 1)) {
                link.commandSent(millis / 1e3);
                sentMillis.add(millis);
            }
        }

        assertThat(sentMillis).hasSizeGreaterThan(80);
        for (int i = 19; i < sentMillis.size(); i++) {
            assertThat(sentMillis.get(i) - sentMillis.get(i - 19)).isGreaterThan(10_000);
        }
    }

    @Test
    void aSilenceAmongUnitsThatReportSeldomIsNotOneOfAll() {
        var delays = new CommandDelays();
        var seldom = new LinkEstimate(delays);
        IntConsumer reportAt = seconds -> seldom.heard(
                ReportRow.of(Report.newBuilder()
                        .setBootId(7)
                        .setClockMs(seconds * 1_000L)
                        .setPeriodMs(10_000)
                        .build()),
                seconds);

        IntStream.of(0, 10, 20, 30).forEach(reportAt);
        assertThat(delays.allWereSilentAfter(5)).isFalse();
        reportAt.accept(50);
        assertThat(delays.allWereSilentAfter(5)).isTrue();
    }
}
