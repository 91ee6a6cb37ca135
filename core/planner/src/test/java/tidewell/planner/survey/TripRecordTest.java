package tidewell.planner.survey;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TripRecordTest {
    private final TripRecord record = new TripRecord();

    private boolean afterReturnOf(int units, boolean rebooted, double atSeconds) {
        for (int unit = 0; unit < units; unit++) {
            record.returned(rebooted, 1_000, atSeconds + unit * 0.01);
        }
        return record.isRecent(atSeconds + 10);
    }

    @Test
    void aTripIsRememberedUntilUnitsComeBackWithoutOne() {
        assertThat(afterReturnOf(100, true, 0)).isTrue();
        assertThat(afterReturnOf(100, true, 30)).isTrue();
        assertThat(afterReturnOf(100, false, 60)).isFalse();
        assertThat(record.hasAny(70)).isTrue();
    }

    @Test
    void aFewUnitsAreNoIncident() {
        assertThat(afterReturnOf(5, true, 0)).isFalse();
    }

    @Test
    void oldTripsAreForgotten() {
        afterReturnOf(100, true, 0);

        assertThat(record.isRecent(3_600)).isFalse();
    }
}
