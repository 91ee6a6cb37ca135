package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.log.Notice;

/** A weak battery sends what a meter that reads low does, unless that meter is known to be good. */
@Tag("slow")
class EnrolledAccuracyTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void weakBatteriesWithGoodMetersGetTheirMet(int seed) {
        assertThat(metShare(seed, 0)).isLessThan(0.25);
        assertThat(metShare(seed, 0.5)).isGreaterThan(0.75);
    }

    private static double metShare(int seed, double errorPct) {
        String keys = "seed: %d, units: 200, duration_s: 60, columns: {sim_gain: 0.93, meter_error_pct: %s}"
                .formatted(seed, errorPct);
        Hearing run = Hearing.of(keys, _ -> 0.8);
        run.trial.runPastTheLastTarget(8_000);

        assertThat(run.falseMet()).isEmpty();
        long met = run.told.stream().filter(told -> told.is(Notice.Kind.MET)).count();
        return (double) met / run.pool.targets().size();
    }
}
