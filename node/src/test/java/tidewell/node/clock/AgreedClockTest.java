package tidewell.node.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Clock;
import tidewell.testkit.VirtualTime;

class AgreedClockTest {
    private static final long START_MICROS = 1_800_000_000_000_000L;
    private static final long HOUR_MICROS = 3_600_000_000L;

    private final List<VirtualTime> machines =
            Stream.generate(() -> new VirtualTime(START_MICROS)).limit(3).toList();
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

    @Test
    void aCorrectionOfMostClocksIsFollowed() {
        talk(2, 0, 1, 2);
        trueMicros += HOUR_MICROS;
        machines.subList(0, 2).forEach(machine -> machine.setWall(trueMicros));
        talk(1, 0, 1, 2);
        expect(Clock.Trust.CONFIRMED, 0, 1, 2);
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
