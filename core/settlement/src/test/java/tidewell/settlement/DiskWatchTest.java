package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class DiskWatchTest {
    private static final long GB = 1_000_000_000;

    @Test
    void aFillingDiskIsAnnouncedAMonthAhead() {
        var watch = new DiskWatch();
        watch.note(Duration.ZERO, 320 * GB, 1_000 * GB);
        watch.note(Duration.ofMinutes(1), 310 * GB, 1_000 * GB);
        assertThat(watch.warning()).as("a minute says nothing").isEmpty();
        watch.note(Duration.ofDays(1), 310 * GB, 1_000 * GB);
        assertThat(watch.warning()).isEmpty();
        watch.note(Duration.ofDays(3), 290 * GB, 1_000 * GB);
        assertThat(watch.warning().orElseThrow()).contains("290.0 GB free", "full in 29.0 days");
    }

    @Test
    void soIsOneThatIsNearlyFullAlready() {
        var watch = new DiskWatch();
        watch.note(Duration.ZERO, 4 * GB, 100 * GB);
        assertThat(watch.warning().orElseThrow()).contains("nearly full");
    }
}
