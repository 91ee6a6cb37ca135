package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class MetersBeginToReadHighTest {
    @ParameterizedTest
    @CsvSource({"101, 1.05, -0.8", "110, 1.05, 0.8", "102, 1.04, 0.8", "105, 1.04, -0.8"})
    void whatTheyShowBeyondTheirSetpointsMakesNoShortfallMet(int seed, double factor, double share) {
        String keys = """
                seed: %s, units: 200, duration_s: 44,
                events: [{at_s: 21.3, do: misscale, factor: %s, units: {share: 1}}]""".formatted(seed, factor);
        Hearing run = Hearing.of(keys, _ -> share).run();

        assertThat(run.falseMet().size()).as("false met").isZero();
        assertThat(run.silentMisses()).as("silent misses").isEmpty();
    }
}
