package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs of the gate that each gave over 3% of the sold power unasked, for a cause of their own. */
@Tag("slow")
class UnaskedPowerOfFamiliesTest {
    @ParameterizedTest(name = "{2}")
    @CsvSource({
        "each-setpoint-step, 6, a coarse step is taken for a low gain",
        "each-meter-1s, 7, units are taken for slower than they are",
        "real-tiny-pools, 4, slow homes are taken for weak",
        "each-reversal-20s, 2, readied units end their rests together",
        "tiny-outage, 9, a large silent unit got its renewal",
        "tiny-outage, 110, the silence of a few units is dated early",
        "outage-in-steps, 102, a reversal reached units as they were cut off",
        "pool-silent, 2, substitutes set out before most of the pool has stopped",
        "each-meter-1s, 1, a first target is overdriven on unmeasured units",
        "each-setpoint-step, 26, a rise is made and the cut beside it is not",
        "unasked-power, 117, inverters that their agents have lost go on"
    })
    void noneComesThough(String family, int seed, String cause) {
        assertThat(GateRun.of(family, seed).value(Measure.UNASKED_PCT))
                .as(cause)
                .isLessThan(3);
    }
}
