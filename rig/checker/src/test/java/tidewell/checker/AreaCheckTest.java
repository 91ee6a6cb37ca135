package tidewell.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The area may give 100 kW until 20 s, and take nothing from 10 s on. Each of two simulators has half of it. */
@Tag("slow")
class AreaCheckTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        "102.9, 20, 150, true",
        "103.1, 20, 40, true",
        "103.1, 20, 41, false",
        "500, 160, 100, true",
        "-0.1, 20, 120, true",
        "-0.1, 20, 121, false"
    })
    void aLimitMayBePassedByOver3PercentForADeadlineAndNoLonger(double kw, int firstTick, int ticks, boolean kept)
            throws IOException {
        ModelHistory history = history(kw, firstTick, ticks);

        for (Result result : List.of(history.check(), history.checkInParts())) {
            assertThat(result.sanity()).isEmpty();
            assertThat(result.ok()).isEqualTo(kept);
            assertThat(result.text()).contains(kept ? "Limits     kept" : "F7 was past its limit for 4.1 s");
        }
    }

    @Test
    void aSumThatLacksOneSimulatorIsInDoubt() throws IOException {
        ModelHistory history = history(0, 0, 0);
        history.rows("areas").remove(100);

        assertThat(history.check().sanity()).containsExactly("areas: the power of F7 has gaps");
    }

    private ModelHistory history(double kw, int firstTick, int ticks) {
        var history = new ModelHistory(folder);
        history.hardware.put("area", "F7");
        history.limits = "F7,0,20,100.0,\nF7,10,,,0\n";
        for (int tick = 0; tick <= 320; tick++) {
            for (int simulator = 0; simulator < 2; simulator++) {
                boolean loaded = tick >= firstTick && tick < firstTick + ticks;
                history.add("areas", ModelHistory.at(tick / 10.0), "F7", loaded ? kw / 2 : 0, simulator);
            }
        }
        return history;
    }
}
