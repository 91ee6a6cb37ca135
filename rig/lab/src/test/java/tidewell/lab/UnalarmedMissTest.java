package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.checker.AlarmScore;
import tidewell.testkit.ExpectedToFail;
import tidewell.testkit.ManySeeds;

/** A target from which power stays over one and a half bands away has an alarm within a deadline. */
class UnalarmedMissTest {
    private static Hearing runOfASignalThatJumps(int units, int seed) {
        return Hearing.of("seed: " + seed + ", units: " + units + ", duration_s: 120, hardware: real, shape: sharp")
                .run();
    }

    private static AlarmScore ofASignalThatJumps(int units, int seed) {
        Hearing run = runOfASignalThatJumps(units, seed);
        return run.recording.alarms(run.score());
    }

    private static AlarmScore ofSmallPools() {
        return IntStream.rangeClosed(1, 50)
                .parallel()
                .mapToObj(seed -> ofASignalThatJumps(40, seed))
                .reduce(AlarmScore.NONE, AlarmScore::plus);
    }

    @Test
    void nearlyAlwaysInASmallRealPoolAndNotByWarningOfEverything() {
        AlarmScore score = ofSmallPools();

        assertThat(score.unalarmedMisses()).as("%s", score).isLessThanOrEqualTo(score.plainMisses() * 3 / 100);
        assertThat(score.falseAlarms()).as("%s", score).isLessThanOrEqualTo(score.soundTargets() * 8 / 100);
    }

    @Test
    void itsFalseAlarmsStayUnderSixPercent() {
        AlarmScore score = ofSmallPools();

        assertThat(score.falseAlarms()).as("%s", score).isLessThanOrEqualTo(score.soundTargets() * 6 / 100);
    }

    /** In each the estimate touches a target for a moment, and the next reports show that power was far from it. */
    @ParameterizedTest
    @ValueSource(ints = {169, 264, 316})
    void alsoWhereCountersRefuteAnEstimateThatWasSure(int seed) {
        assertThat(ofASignalThatJumps(40, seed).unalarmedMisses()).isZero();
    }

    /** The bound that holds of every miss, with an alarm or not. */
    @Test
    void noneIsMetAndEachHasANoticeByItsDeadline() {
        ManySeeds.upTo(50).allPass(seed -> {
            Hearing run = runOfASignalThatJumps(40, seed);

            assertThat(run.falseMet()).isEmpty();
            assertThat(run.silentMisses()).isEmpty();
            assertThat(run.untoldLapses()).isEmpty();
        });
    }

    @Test
    @ExpectedToFail("N30")
    void alsoInASmallRealPoolUnderASignalThatJumps() {
        for (int seed = 1; seed <= 500; seed++) {
            assertThat(ofASignalThatJumps(120, seed).unalarmedMisses())
                    .as("seed %d", seed)
                    .isZero();
            assertThat(ofASignalThatJumps(40, seed).unalarmedMisses())
                    .as("seed %d, 40 units", seed)
                    .isZero();
        }
    }
}
