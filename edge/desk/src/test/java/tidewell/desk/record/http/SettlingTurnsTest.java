package tidewell.desk.record.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.testkit.VirtualTime;

class SettlingTurnsTest {
    private static final long MINUTE_MILLIS = 60_000;

    /** Five minutes past a whole hour, so the next quarter-hour is ripe in thirteen. */
    private final VirtualTime time = new VirtualTime(1_800_000_300_000_000L);

    private boolean strained;
    private final SettlingTurns turns = new SettlingTurns(time, () -> strained);

    @Test
    void aPoolIsSettledOnceAQuarterHourAndOnlyNearItsMark() {
        time.pass(12 * MINUTE_MILLIS);
        assertThat(turns.isDue("p1", 10_000)).isFalse();

        time.pass(MINUTE_MILLIS);
        assertThat(turns.isDue("p1", 100_000)).isFalse();
        assertThat(turns.isDue("p1", 10_000)).isTrue();

        turns.ended("p1", time.wallSeconds());
        assertThat(turns.isDue("p1", 10_000)).isFalse();
        assertThat(turns.isDue("p2", 10_000)).isTrue();

        time.pass(15 * MINUTE_MILLIS);
        assertThat(turns.isDue("p1", 10_000)).isTrue();
    }

    @Test
    void aStrainedNodeWaitsForUnderAnHour() {
        strained = true;
        time.pass(57 * MINUTE_MILLIS);
        assertThat(turns.mustWait("p1")).isTrue();
        assertThat(turns.isDue("p1", 10_000)).isFalse();

        time.pass(MINUTE_MILLIS);
        assertThat(turns.mustWait("p1")).isFalse();
        assertThat(turns.isDue("p1", 10_000)).isTrue();
    }
}
