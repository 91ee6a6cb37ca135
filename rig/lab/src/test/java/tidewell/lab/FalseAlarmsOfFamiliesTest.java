package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class FalseAlarmsOfFamiliesTest {
    /** See journal/bugs/N220-a-path-that-seemed-to-reach.md. */
    @Test
    void weakUnitsThatDeliverTheirTargetsRaiseNone() {
        assertThat(GateRun.of("weak", 1).value(Measure.FALSE_ALARMS_PCT)).isZero();
    }
}
