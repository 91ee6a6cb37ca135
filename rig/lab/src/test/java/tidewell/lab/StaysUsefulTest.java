package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Notice;
import tidewell.testkit.ManySeeds;

/** A warning on every target is as useless as silence. */
@Tag("slow")
class StaysUsefulTest {
    private static final String DERATE = "events: [{at_s: 21.3, do: derate, to_pct: 15, units: {share: 1}, for_s: 10}]";

    /** The share of the targets that were reached which had such a notice by so long after their deadline. */
    private static double shareWith(Hearing run, long lateMillis, Predicate<Hearing.Told> sort) {
        var verdicts = run.score().verdicts();
        return IntStream.range(0, verdicts.size())
                .filter(target ->
                        verdicts.get(target).scored() && verdicts.get(target).reached())
                .map(target -> run.told.stream()
                                .filter(told -> told.target() == target)
                                .filter(told -> told.atMillis()
                                        <= run.pool.dueMillis(target) + run.settings.getDeadlineMs() + lateMillis)
                                .anyMatch(sort)
                        ? 1
                        : 0)
                .average()
                .orElseThrow();
    }

    @Test
    void anIdealFleetIsMetByTheDeadlineWithNoNotice() {
        Hearing run = Hearing.of("seed: 101, units: 500, duration_s: 60").run();

        assertThat(shareWith(run, 0, told -> told.is(Notice.Kind.MET))).isOne();
        assertThat(shareWith(run, 9_000, Hearing.Told::isWarning)).isZero();
    }

    @Test
    void aRealFleetIsMetOnceItsMetersHaveComeWithFewAlarms() {
        Hearing run = Hearing.of("seed: 101, units: 3000, duration_s: 90, hardware: real")
                .run();

        assertThat(shareWith(run, 8_000, told -> told.is(Notice.Kind.MET))).isGreaterThanOrEqualTo(0.95);
        assertThat(shareWith(
                        run, 9_000, told -> told.isWarning() && !told.notice().getAwaitingMeters()))
                .isLessThan(0.25);
    }

    @Test
    void aTargetBeyondAllUnitsIsShortInTimeByItsTrueLack() {
        Hearing run = Hearing.of("seed: 101, units: 500, duration_s: 32, hardware: real, " + DERATE, _ -> 0.9)
                .run();

        for (int target : List.of(12, 13)) {
            long dueMillis = run.pool.dueMillis(target);
            double lackKw = run.targetKw(target)
                    - run.kw(dueMillis, dueMillis + 4_000).max().orElseThrow();
            assertThat(run.told)
                    .anyMatch(told -> told.target() == target
                            && told.is(Notice.Kind.SHORT)
                            && told.atMillis() <= dueMillis + 4_000
                            && Math.abs((double) told.notice().getWatts() / 1e3 - lackKw) < lackKw / 5);
        }
    }

    @Test
    void aRealPoolIsSaidToBeRestoredWithinTwentyFiveSeconds() {
        ManySeeds.upTo(20).allPass(seed -> {
            Hearing run = Hearing.of(
                            "seed: " + seed + ", units: 120, duration_s: 80, hardware: real, " + DERATE, _ -> 0.9)
                    .run();
            long backMillis = 1_000L
                    * run.recording.samples.stream()
                            .filter(sample -> sample.micros() > 32_000_000)
                            .filter(sample -> Math.abs(sample.deliveredKw() - run.targetKw(0)) < run.bandKw(0))
                            .mapToLong(sample -> Math.ceilDiv(sample.micros(), 1_000_000))
                            .findFirst()
                            .orElseThrow();

            assertThat(run.told)
                    .filteredOn(told -> told.is(Notice.Kind.RESTORED) && told.atMillis() > 32_000)
                    .extracting(Hearing.Told::atMillis)
                    .anyMatch(millis -> millis <= backMillis + 25_000);
        });
    }

    /** A shard loses its leader too, and the new one has heard its units all along. */
    @Test
    void soIsOneOfShardsWhoseCoordinatorDiesWithTheDerate() {
        assertThat(warningsAfterADerateWithAFailover())
                .anyMatch(told -> told.is(Notice.Kind.SHORT) && told.atMillis() <= 30_000);
    }

    @Test
    void untilThenItIsUnconfirmed() {
        List<Hearing.Told> warnings = warningsAfterADerateWithAFailover();

        assertThat(warnings).anyMatch(told -> told.atMillis() <= 25_300);
        assertThat(warnings).anyMatch(told -> told.is(Notice.Kind.SHORT) && told.atMillis() <= 45_000);
    }

    private static List<Hearing.Told> warningsAfterADerateWithAFailover() {
        return Hearing.of("""
                seed: 101, units: 150, duration_s: 46, shards: 3,
                events: [{at_s: 21.3, do: derate, to_pct: 15, units: {share: 1}},
                {at_s: 21.3, do: kill, node: 0, for_s: 4}]""", _ -> 0.9).run().told.stream()
                .filter(told -> told.isWarning() && !told.notice().getAwaitingMeters() && told.atMillis() > 21_300)
                .toList();
    }

    @Test
    void anIdealPoolThatRecoversIsRestoredInTwelveSeconds() {
        assertRestoredInTime("ideal", 12_000);
    }

    @Test
    void aRealOneTakesAsLongAsItsMetersNeed() {
        assertRestoredInTime("real", 35_000);
    }

    private static void assertRestoredInTime(String hardware, int withinMillis) {
        Hearing run = Hearing.of(
                        "seed: 101, units: 60, duration_s: 60, hardware: " + hardware + ", " + DERATE, _ -> 0.6)
                .run();
        long backMillis = run.recording.samples.stream()
                        .filter(sample -> sample.micros() > 31_300_000
                                && Math.abs(sample.deliveredKw() - run.targetKw(0)) < run.bandKw(0))
                        .findFirst()
                        .orElseThrow()
                        .micros()
                / 1000;

        assertThat(run.told)
                .anyMatch(told -> told.is(Notice.Kind.RESTORED)
                        && told.atMillis() > backMillis
                        && told.atMillis() <= backMillis + withinMillis);
    }
}
