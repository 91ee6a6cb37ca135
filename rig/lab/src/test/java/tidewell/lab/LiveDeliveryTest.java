package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongToDoubleFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.status.MeterSumQuality;
import tidewell.dispatch.status.PoolStatus;
import tidewell.planner.model.Figures;
import tidewell.testkit.ManySeeds;

@Tag("slow")
class LiveDeliveryTest {
    /** The latest meter's lag, its time between reports, and the age of a status. */
    private static final long TRAILS_MILLIS = 8_000;

    @Test
    void itIsNoMoreThanUnitsHaveLatelyGiven() {
        ManySeeds.upTo(6).allPass(seed -> assertTrueOnceUnitsIgnoreTheirSetpoints(seed, 0.6));
    }

    @Test
    void alsoWhenAllOfThemFail() {
        ManySeeds.upTo(6).allPass(seed -> assertTrueOnceUnitsIgnoreTheirSetpoints(seed, 1));
    }

    @Test
    void metersThatCannotBeRightAreLeftOutAndLowerItsQuality() {
        Figures figures = Run.of("{at_s: 38, do: misscale, factor: 1000, units: {share: 0.5}}")
                .figuresAtTheEnd();

        assertThat(figures.answering()).isGreaterThan(950);
        assertThat(figures.deliveredWatts()).isBetween(0L, figures.up().usableWatts());
        assertThat(figures.lacksManyUnits()).isTrue();
    }

    @Test
    void itIsMarkedByThePowerThatItLeavesOutHoweverFewTheUnits() {
        Run run = Run.of("{at_s: 30, do: own_power, to_pct: -80, units: {share: 0.04}}");
        double bandWatts = 0.03 * (double) run.pool().pool().soldWatts();

        assertThat(run.figuresAtTheEnd().lacksManyUnits()).isFalse();
        assertThat(run.figuresAtTheEnd().mayLack(bandWatts)).isTrue();
        assertThat(Run.of("").figuresAtTheEnd().mayLack(bandWatts / 10)).isFalse();
    }

    @Test
    void afterAFallItIsAPowerThatThePoolHasLatelyHad() {
        Hearing run = Hearing.of("units: 600, hardware: real, duration_s: 100", seconds -> seconds < 50 ? 1 : 0.1);
        var shown = new AtomicLong();
        run.at(
                80_000,
                () -> shown.set(run.trial
                        .coordinator()
                        .replica
                        .status()
                        .orElseThrow()
                        .figures()
                        .deliveredWatts()));
        run.trial.runPastTheLastTarget(0);

        assertThat(shown.doubleValue() / 1e3)
                .isLessThan(run.kw(70_000, 80_000).max().orElseThrow() + run.bandKw(40));
    }

    @Test
    void withNoMarkItIsWithinABandOfSuchAPower() {
        ManySeeds.upTo(6).allPass(seed -> {
            var run = Hearing.of(
                    "seed: " + seed + ", units: 600, hardware: real, duration_s: 100",
                    seconds -> seconds < 50 ? 1 : 0.1);
            var shown = new TreeMap<Long, Figures>();
            LongStream.range(12, 98)
                    .map(second -> second * 1_000)
                    .forEach(at -> run.at(
                            at,
                            () -> shown.put(
                                    at,
                                    run.trial
                                            .coordinator()
                                            .replica
                                            .status()
                                            .orElseThrow()
                                            .figures())));
            run.trial.runPastTheLastTarget(0);
            LongToDoubleFunction bandKw = at -> run.bandKw((int) ((at - 1) / 2_000));
            shown.entrySet().removeIf(each -> each.getValue().mayLack(1e3 * bandKw.applyAsDouble(each.getKey())));

            assertThat(shown).hasSizeGreaterThan(20);
            shown.forEach((at, figures) -> {
                var had = run.kw(at - TRAILS_MILLIS - 2_000, at).summaryStatistics();
                assertThat((double) figures.deliveredWatts() / 1e3)
                        .as("kW shown at %d ms", at)
                        .isBetween(had.getMin() - bandKw.applyAsDouble(at), had.getMax() + bandKw.applyAsDouble(at));
            });
        });
    }

    /** Two seconds are a period, and the age that a status may have. */
    @Test
    void afterAJumpItIsMarkedUntilTheLateMetersHaveCaughtUp() {
        ManySeeds.upTo(6).allPass(seed -> {
            var run = Hearing.of(
                    "seed: " + seed + ", units: 400, hardware: real, duration_s: 120",
                    seconds -> seconds < 60 ? 1.6 : -0.15);
            var unmarkedKw = new TreeMap<Long, Double>();
            LongStream.range(58, 116)
                    .map(second -> second * 1_000 + 300)
                    .forEach(at -> run.at(at, () -> {
                        PoolStatus status =
                                run.trial.coordinator().replica.status().orElseThrow();
                        if (status.quality() == MeterSumQuality.GOOD) {
                            unmarkedKw.put(at, status.figures().deliveredWatts() / 1e3);
                        }
                    }));
            run.trial.runPastTheLastTarget(0);

            assertThat(unmarkedKw).hasSizeGreaterThan(5);
            unmarkedKw.forEach((at, kw) -> {
                var had = run.kw(at - 2_000, at).summaryStatistics();
                double slackKw = 2 * run.bandKw((int) (at / 2_000));
                assertThat(kw).as("kW at %d ms", at).isBetween(had.getMin() - slackKw, had.getMax() + slackKw);
            });
        });
    }

    private static void assertTrueOnceUnitsIgnoreTheirSetpoints(int seed, double share) {
        String keys =
                "seed: %d, units: 200, hardware: real, duration_s: 70, events: [{at_s: 30.3, do: ignore, units: {share: %s}}]"
                        .formatted(seed, share);
        var run = Hearing.of(keys, seconds -> 0.7 + 0.2 * Math.sin(seconds / 4));
        var shownKw = new TreeMap<Long, Double>();
        for (long millis = 30_000; millis <= 66_000; millis += 1_000) {
            long at = millis;
            run.at(
                    at,
                    () -> shownKw.put(
                            at,
                            run.trial
                                            .coordinator()
                                            .replica
                                            .status()
                                            .orElseThrow()
                                            .figures()
                                            .deliveredWatts()
                                    / 1e3));
        }
        run.trial.runPastTheLastTarget(4_000);
        double slackKw = 0.05 * run.kw(20_000, 30_000).max().orElseThrow();

        shownKw.forEach((at, kw) -> assertThat(kw)
                .as("kW shown at %d ms", at)
                .isLessThan(run.kw(at - TRAILS_MILLIS, at).max().orElseThrow() + slackKw));
    }
}
