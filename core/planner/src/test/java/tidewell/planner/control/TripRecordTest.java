package tidewell.planner.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.planner.control.TripRecord.Trips;

class TripRecordTest {
    private final TripRecord record = new TripRecord();

    private Trips afterReturnOf(int units, boolean rebooted, double atSeconds) {
        for (int unit = 0; unit < units; unit++) {
            record.returned(rebooted, 1_000, atSeconds + unit * 0.01);
        }
        return record.trips(atSeconds + 10);
    }

    @Test
    void tripsArePresumedOnlyAfterTwoInARow() {
        assertThat(afterReturnOf(100, true, 0)).isEqualTo(Trips.POSSIBLE);
        assertThat(afterReturnOf(100, true, 30)).isEqualTo(Trips.LIKELY);
        assertThat(afterReturnOf(100, false, 60)).isEqualTo(Trips.UNLIKELY);
    }

    @Test
    void aFewUnitsAreNoIncident() {
        assertThat(afterReturnOf(5, true, 0)).isEqualTo(Trips.UNLIKELY);
    }

    @Test
    void oldTripsAreForgotten() {
        afterReturnOf(100, true, 0);

        assertThat(record.trips(3_600)).isEqualTo(Trips.UNLIKELY);
    }
}
