package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class WeakUnitsTest {
    /** Many are left with less than twice the load that readies them. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aPoolThatIsShortTakesThemThroughTheirRestToo(int seed) {
        String keys = """
                seed: %d, units: 60, duration_s: 200, drops_per_h: 0, columns: {sim_house_kw: 0.2, sim_reverse_ms: 5000},
                events: [{at_s: 125, do: derate, to_pct: 20, for_s: 200}]""".formatted(seed);
        var run = Hearing.of(keys, seconds -> seconds < 100 ? 0.8 * Math.sin(seconds / 10.6) : seconds < 140 ? 0 : -3);
        run.trial.runPastTheLastTarget(2_000);

        double limitsKw = 0.2
                * run.pool.units().stream()
                        .mapToDouble(unit -> unit.nameplate().chargeWatts() / 1e3)
                        .sum();
        assertThat(-run.kw(190_000, 200_000).average().orElseThrow()).isGreaterThan(limitsKw);
    }
}
