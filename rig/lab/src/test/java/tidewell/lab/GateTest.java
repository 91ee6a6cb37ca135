package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tidewell.common.InputException;

class GateTest {
    private static GateRun run(String family, int seed, Measure measure, double value) {
        return new GateRun(
                family,
                seed,
                Arrays.stream(Measure.values())
                        .map(each -> each == measure ? value : 1.0)
                        .toList(),
                0);
    }

    private static List<Gate.Pair> pairs(String family, Measure measure, double before, IntToDoubleFunction now) {
        return IntStream.rangeClosed(1, 10)
                .mapToObj(seed -> new Gate.Pair(
                        run(family, seed, measure, before), run(family, seed, measure, now.applyAsDouble(seed))))
                .toList();
    }

    @Test
    void luckThatIsDrawnAnewPasses() {
        assertThat(new Gate(pairs("calm", Measure.DELIVERED_PCT, 95, seed -> seed % 2 == 0 ? 92 : 96.5)).failures())
                .isEmpty();
    }

    @Test
    void aSteadyLossFailsAndTheSameGainPasses() {
        assertThat(new Gate(pairs("calm", Measure.DELIVERED_PCT, 95, seed -> 93 + seed % 2)).failures())
                .containsExactly("calm: delivered_pct was 95.000, and is 93.500");
        assertThat(new Gate(pairs("calm", Measure.DELIVERED_PCT, 95, seed -> 96 + seed % 2)).failures())
                .isEmpty();
    }

    @Test
    void aLargeLossFailsEvenIfFewSeedsBearIt() {
        assertThat(new Gate(pairs("ringing", Measure.DELIVERED_PCT, 100, seed -> seed > 8 ? 67.5 : 100)).failures())
                .containsExactly("ringing: delivered_pct was 100.000, and is 93.500");
    }

    @Test
    void aFamilyMayLoseOneAndAHalfPointsByLuckAndNoMore() {
        assertThat(new Gate(pairs("calm", Measure.DELIVERED_PCT, 100, seed -> seed == 1 ? 85 : 100)).failures())
                .isEmpty();
        assertThat(new Gate(pairs("calm", Measure.DELIVERED_PCT, 100, seed -> seed == 1 ? 84 : 100)).failures())
                .containsExactly("calm: delivered_pct was 100.000, and is 98.400");
    }

    @Test
    void aLossTooSmallForAnyFamilyFailsOverAll() {
        var gate = new Gate(Stream.of("calm", "sharp", "weak")
                .flatMap(family -> pairs(family, Measure.DELIVERED_PCT, 95, _ -> 94.7).stream())
                .toList());

        assertThat(gate.failures()).containsExactly("all: delivered_pct was 95.000, and is 94.700");
    }

    @Test
    void threeMoreWildOvershootsInAFamilyFail() {
        assertThat(new Gate(pairs("sharp", Measure.OVERSHOOT_PCT, 2, seed -> seed > 7 ? 44 : 2)).failures())
                .containsExactly("sharp: runs with a wild overshoot were 0, and are 3");
    }

    @Test
    void soDoFiveMoreOverAll() {
        var gate = new Gate(Stream.of("a", "b", "c", "d", "e")
                .flatMap(family -> pairs(family, Measure.OVERSHOOT_PCT, 2, seed -> seed == 7 ? 44 : 2).stream())
                .toList());

        assertThat(gate.failures()).containsExactly("all: runs with a wild overshoot were 0, and are 5");
    }

    @Test
    void oneBreachFailsEvenIfTheBaselineHadIt() {
        var breached = new GateRun("calm", 3, run("calm", 3, Measure.TRAVEL, 1).values(), 1);

        assertThat(new Gate(List.of(new Gate.Pair(breached, breached))).failures())
                .containsExactly("calm, seed 3: 1 silent misses or false met");
    }

    @Test
    void soDoesUnaskedPowerOfOverThreePercent() {
        GateRun within = run("calm", 2, Measure.UNASKED_PCT, 3);
        GateRun beyond = run("calm", 3, Measure.UNASKED_PCT, 3.001);

        assertThat(new Gate(List.of(new Gate.Pair(within, within), new Gate.Pair(beyond, beyond))).failures())
                .containsExactly("calm, seed 3: 3.001% of the sold power came unasked");
    }

    @Test
    void theStoredBaselineHasEveryRunOfTheGate() {
        var stored = GateRun.read(Path.of("baseline.csv"));

        assertThat(Families.names())
                .allSatisfy(family -> assertThat(stored)
                        .filteredOn(run -> run.family().equals(family))
                        .as(family)
                        .hasSize(GateCommand.seedsOf(family)));
    }

    @Test
    void aBaselineIsReadAsItWasWrittenAndMustHaveEveryRun(@TempDir Path folder) {
        Path file = folder.resolve("baseline.csv");
        List<GateRun> runs = List.of(run("calm", 1, Measure.TRAVEL, 1.234));
        GateRun.write(file, runs);
        var command = new GateCommand();
        new CommandLine(command).parseArgs("calm", "--baseline=" + file);

        assertThat(GateRun.read(file)).isEqualTo(runs);
        assertThatThrownBy(command::call)
                .isInstanceOf(InputException.class)
                .hasMessageContaining("no run of calm on seed 2");
    }
}
