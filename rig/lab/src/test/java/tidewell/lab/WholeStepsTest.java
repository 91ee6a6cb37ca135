package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Setpoints;

/** Each change of setpoint costs a command, a record and seconds of the estimator's long way, however small it is. */
@Tag("slow")
class WholeStepsTest {
    private static final int UNITS = 3_000;

    /** A twentieth of the smallest nameplate. */
    private static final int SLIVER_WATTS = 250;

    @Test
    void aLargeLogSeldomMovesAUnitByASliver() {
        int[] setpoints = new int[UNITS];
        int changes = 0;
        int slivers = 0;
        for (Capture capture : Capture.ofReplicas("seed: 1, hardware: real, duration_s: 30, units: " + UNITS)) {
            for (Capture.Call call : capture.calls) {
                if (call instanceof Capture.Other other
                        && other.method().getName().equals("commanded")
                        && other.arguments().get(1) instanceof Setpoints sent) {
                    for (int i = 0; i < sent.getSlotsCount(); i++) {
                        int movedWatts = Math.abs(sent.getWatts(i) - setpoints[sent.getSlots(i)]);
                        setpoints[sent.getSlots(i)] = sent.getWatts(i);
                        changes += movedWatts > 0 ? 1 : 0;
                        slivers += movedWatts > 0 && movedWatts < SLIVER_WATTS ? 1 : 0;
                    }
                }
            }
        }

        assertThat(changes).isGreaterThan(UNITS);
        assertThat((double) slivers / changes).isLessThan(0.15);
    }
}
