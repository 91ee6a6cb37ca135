package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class LeapTest {
    private static final Instant START = Instant.parse("2027-01-15T08:00:00Z");

    @Test
    void aLaterRestoreLeapsFurtherWhicheverBackupItIsFrom() {
        var first = new Leap.Reached(7, START);
        long once = Leap.after(first, START.plusSeconds(60));
        long twice = Leap.after(new Leap.Reached(once + 7, START.plusSeconds(120)), START.plusSeconds(180));

        assertThat(twice).isGreaterThan(once + 7);
        assertThat(Leap.after(first, START.plusSeconds(240))).isGreaterThan(twice + 7);
    }

    @Test
    void aCountThatEarlierRestoresDroveAheadOfTheClockIsStillLeaptOver() {
        long ahead = Leap.until(START.plus(Duration.ofDays(3)));

        assertThat(Leap.after(new Leap.Reached(ahead, START), START.plusSeconds(60)))
                .isGreaterThan(ahead + 6_000);
    }

    @Test
    void aRecordWhoseClockWasAheadIsLeaptOverToo() {
        long count = Leap.until(START);

        assertThat(Leap.after(new Leap.Reached(count, START), START.minusSeconds(60)))
                .isGreaterThan(count + 100_000);
        assertThat(Leap.beyond(count, START.minusSeconds(60))).isGreaterThan(count + 100_000);
    }
}
