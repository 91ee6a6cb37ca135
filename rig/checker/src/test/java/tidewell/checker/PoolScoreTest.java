package tidewell.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.scenario.Target;

/** A pool that sold 1000 kW is asked for 100 kW, and from 12 s for 500 kW. */
class PoolScoreTest {
    private static final List<Target> TARGETS = IntStream.range(0, 11)
            .mapToObj(i -> new Target(2 * i, "p", i < 6 ? 100 : 500))
            .toList();
    private static final int STEP = 6;

    @Test
    void aRampThatEndsWithinTheDeadlineDeliversEveryTarget() {
        PoolScore score = judge(seconds -> Math.clamp(100 + (seconds - 12) * 100, 100, 500));

        assertThat(score.verdicts()).allMatch(verdict -> verdict.delivered(true));
        assertThat(score.verdicts()).noneMatch(verdict -> verdict.delivered(false));
        assertThat(score.verdicts()).filteredOn(PoolScore.Verdict::scored).hasSize(6);
        assertThat(score.errorKwSeconds()).isCloseTo(400 * 4 / 2.0, within(0.3));
        assertThat(score.wantedKwSeconds()).isEqualTo(100 * 2 + 500 * 10);
    }

    @Test
    void aSlowerRampMissesTheStepAndFallsOutOfTheCorridor() {
        PoolScore score = judge(seconds -> Math.clamp(100 + (seconds - 12) * 77, 100, 500));

        assertThat(score.verdicts().get(STEP).reached()).isFalse();
        assertThat(score.verdicts().get(STEP).silentMiss(true, false)).isTrue();
        assertThat(score.verdicts().get(STEP).silentMiss(true, true)).isFalse();
        assertThat(score.verdicts().get(STEP + 2).inCorridor()).isFalse();
        assertThat(score.outsideSeconds()).isCloseTo(1, within(0.002));
        assertThat(score.overshoot()).isZero();
    }

    @Test
    void passingThroughTheBandBetweenSamplesReachesItAndOvershoots() {
        PoolScore score = judge(seconds -> seconds <= 12 ? 100 : 615);

        assertThat(score.verdicts().get(STEP).reached()).isTrue();
        assertThat(score.verdicts().get(STEP).inCorridor()).isFalse();
        assertThat(score.overshoot()).isCloseTo(0.2, within(1e-9));
    }

    @Test
    void powerIsLateAndNotUnaskedUntilEightSecondsAfterALongDeadline() {
        assertThat(unaskedIfPowerEndsAt(69)).isZero();
        assertThat(unaskedIfPowerEndsAt(71)).isCloseTo(0.497, within(1e-6));
    }

    /** A target of 500 kW is replaced by zero at 2 s, in a pool with a deadline of a minute. */
    private static double unaskedIfPowerEndsAt(int seconds) {
        List<Target> targets = List.of(new Target(0, "p", 500), new Target(2, "p", 0), new Target(80, "p", 0));
        long[] micros = IntStream.rangeClosed(0, 150)
                .mapToLong(second -> second * Rules.SECOND_MICROS)
                .toArray();
        double[] kw = IntStream.rangeClosed(0, 150)
                .mapToDouble(second -> second <= seconds ? 500 : 0)
                .toArray();
        return PoolScore.judge(1000, 60_000, targets, new PowerTrace(micros, kw, kw, kw))
                .unaskedShare();
    }

    @Test
    void theBandHasAFloor() {
        assertThat(Rules.bandKw(1000, 0)).isCloseTo(3, within(1e-6));
        assertThat(Rules.bandKw(1000, -500)).isCloseTo(15, within(1e-6));
    }

    @Test
    void unknownPowerDeliversNothingAndExcusesNothing() {
        double[] none = {};
        PoolScore score = PoolScore.judge(1000, TARGETS, new PowerTrace(new long[0], none, none, none));

        assertThat(score.verdicts())
                .noneMatch(verdict -> verdict.reached() || verdict.inCorridor() || verdict.impossible());
    }

    private static PoolScore judge(DoubleUnaryOperator kwAt) {
        double[] limit = IntStream.rangeClosed(0, 240).mapToDouble(_ -> 2000).toArray();
        return PoolScore.judge(
                1000,
                TARGETS,
                new PowerTrace(
                        IntStream.rangeClosed(0, 240)
                                .mapToLong(tick -> tick * Rules.TICK_MICROS)
                                .toArray(),
                        IntStream.rangeClosed(0, 240)
                                .mapToDouble(tick -> kwAt.applyAsDouble(tick / 10.0))
                                .toArray(),
                        limit,
                        limit));
    }
}
