package tidewell.node.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Clock;
import tidewell.testkit.VirtualTime;

class AgreedClockTest {
    private static final long START_MICROS = 1_800_000_000_000_000L;
    private static final long HOUR_MICROS = 3_600_000_000L;

    private final List<VirtualTime> machines = new ArrayList<>(
            Stream.generate(() -> new VirtualTime(START_MICROS)).limit(3).toList());
    private final List<AgreedClock> clocks =
            new ArrayList<>(machines.stream().map(AgreedClock::new).toList());
    private long trueMicros = START_MICROS;

    @ParameterizedTest
    @ValueSource(longs = {2_000_000, -2_000_000, HOUR_MICROS, -HOUR_MICROS, 9_600 * HOUR_MICROS})
    void oneWrongClockMovesNobodysTimeForAnyLengthOfTime(long errorMicros) {
        talk(2, 0, 1, 2);
        machines.get(0).setWall(trueMicros + errorMicros);
        expect(Clock.Trust.CONFIRMED, 0, 1, 2);
        talk(3_000, 0, 1, 2);
        expect(Clock.Trust.CONFIRMED, 0, 1, 2);
        assertThat(clocks.get(0).machineError()).hasMillis(errorMicros / 1_000);
        assertThat(clocks.get(1).machineError()).isZero();
    }

    @Test
    void withOneNodeDownTheCarriedTimeBreaksTheTieEvenAfterARestart() {
        talk(2, 0, 1, 2);
        machines.get(0).setWall(trueMicros - HOUR_MICROS);
        talk(20, 0, 1);
        expect(Clock.Trust.ALONE, 0, 1);
        restart(0);
        talk(1, 0, 1);
        expect(Clock.Trust.ALONE, 0, 1);
        restart(1);
        talk(1, 0, 1);
        expect(Clock.Trust.ALONE, 0, 1);
    }

    @Test
    void twoNewNodesThatDisagreeSaySoUntilAThirdComes() {
        machines.get(0).setWall(trueMicros + HOUR_MICROS);
        restart(0);
        talk(2, 0, 1);
        assertThat(clocks.subList(0, 2)).allMatch(clock -> clock.wallTrust() == Clock.Trust.DISPUTED);
        talk(1, 0, 1, 2);
        expect(Clock.Trust.CONFIRMED, 0, 1, 2);
    }

    @Test
    void aLoneNodeRidesOutAStepAndFollowsDrift() {
        machines.get(0).setWall(trueMicros + HOUR_MICROS);
        talk(600, 0);
        expect(Clock.Trust.DISPUTED, 0);
        for (int second = 0; second < 100; second++) {
            trueMicros += 20_000;
            machines.get(0).setWall(trueMicros);
            talk(1, 0);
        }
        expect(Clock.Trust.ALONE, 0);
    }

    @ParameterizedTest
    @CsvSource({"-30, 3", "30, 3", "30, 2", "-120, 2"})
    void aStepOfMostClocksIsInDoubtAndIsMadeUpWithoutAStepOfTheAgreedTime(long stepSeconds, int stepped) {
        talk(2, 0, 1, 2);
        trueMicros += stepSeconds * 1_000_000;
        machines.subList(0, stepped).forEach(machine -> machine.setWall(trueMicros));
        AgreedClock clock = clocks.get(0);

        for (long second = 0; second < (Math.abs(stepSeconds) - 1) * 200; second++) {
            long before = clock.wallMicros();
            talk(1, 0, 1, 2);
            assertThat(clock.wallMicros() - before).isBetween(995_000L, 1_005_000L);
            assertThat(clock.wallTrust()).isEqualTo(Clock.Trust.DISPUTED);
        }
        assertThat(clock.leap().abs()).isBetween(Duration.ofMillis(950), Duration.ofMillis(1_050));

        talk(210, 0, 1, 2);
        expect(Clock.Trust.CONFIRMED, 0, 1, 2);
        assertThat(clock.leap()).isZero();
    }

    /** Retention would take a confirmed leap for age. */
    @Test
    void aLeapOfAllThatIsTakenBackNeverShowsEvenOnANodeThatRestartsMeanwhile() {
        talk(2, 0, 1, 2);
        machines.forEach(machine -> machine.setWall(trueMicros + 9_600 * HOUR_MICROS));
        talk(10, 0, 1, 2);
        restart(0);
        talk(10, 0, 1, 2);
        for (AgreedClock clock : clocks) {
            assertThat(clock.wallMicros()).isBetween(trueMicros, trueMicros + 110_000);
            assertThat(clock.wallTrust()).isEqualTo(Clock.Trust.DISPUTED);
        }

        machines.forEach(machine -> machine.setWall(trueMicros));
        talk(1, 0, 1, 2);
        expect(Clock.Trust.CONFIRMED, 0, 1, 2);
    }

    @Test
    void aRestartOfAllTakesACorrectionAtOnce() {
        talk(2, 0, 1, 2);
        trueMicros += HOUR_MICROS;
        machines.forEach(machine -> machine.setWall(trueMicros));
        talk(2, 0, 1, 2);
        List.of(0, 1, 2).forEach(this::restart);
        talk(1, 0, 1, 2);
        expect(Clock.Trust.CONFIRMED, 0, 1, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aMachineWhoseMonotonicClockStoodStillTakesTheOthersTimeAtOnce(int running) {
        int[] nodes = IntStream.range(0, running).toArray();
        talk(2, nodes);
        machines.subList(1, 3).forEach(machine -> machine.pass(60_000));
        trueMicros += 60_000_000;
        machines.get(0).setWall(trueMicros);
        talk(2, nodes);
        expect(Clock.Trust.CONFIRMED, nodes);
    }

    @Test
    void twoOfFiveThatAreWrongTogetherConfirmNothing() {
        for (int node = 3; node < 5; node++) {
            machines.add(new VirtualTime(START_MICROS + HOUR_MICROS));
            clocks.add(new AgreedClock(machines.get(node)));
        }
        clocks.forEach(clock -> clock.asks(5));
        talk(2, 0, 1, 2);
        talk(2, 3, 4);
        assertThat(clocks.get(3).checked().isDone()).isFalse();
        assertThat(clocks.get(3).wallTrust()).isNotEqualTo(Clock.Trust.CONFIRMED);

        talk(1, 0, 1, 2, 3, 4);
        expect(Clock.Trust.CONFIRMED, 0, 1, 2, 3, 4);
        assertThat(clocks.get(3).checked().isDone()).isTrue();
    }

    private void restart(int node) {
        clocks.set(node, new AgreedClock(machines.get(node)));
    }

    private void talk(int seconds, int... nodes) {
        for (int second = 0; second < seconds; second++) {
            machines.forEach(machine -> machine.pass(1_000));
            trueMicros += 1_000_000;
            for (int node : nodes) {
                AgreedClock clock = clocks.get(node);
                clock.reconsider();
                Arrays.stream(nodes)
                        .filter(other -> other != node)
                        .forEach(other -> clock.heard(other, clocks.get(other).reading(), clock.nowMillis()));
            }
        }
    }

    private void expect(Clock.Trust trust, int... nodes) {
        for (int node : nodes) {
            assertThat(clocks.get(node).wallMicros()).as("node " + node).isEqualTo(trueMicros);
            assertThat(clocks.get(node).wallTrust()).as("node " + node).isEqualTo(trust);
        }
    }
}
