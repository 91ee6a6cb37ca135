package tidewell.node.iec104;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.dispatch.LastTarget;

class FirstSeenTest {
    private final FirstSeen seen = new FirstSeen();

    private long loggedFor(String pool, long seq, long saidMillis, long nowMillis) {
        return seen.date(pool, new LastTarget(seq, 5_000, 9_000, true, 0, saidMillis), nowMillis)
                .loggedForMillis();
    }

    @Test
    void aTargetThatItsReplicaDoesNotDateCountsFromWhenItWasFirstHeardOf() {
        assertThat(loggedFor("north", 7, 0, 1_000)).isZero();
        assertThat(loggedFor("south", 7, 0, 1_200)).isZero();
        assertThat(loggedFor("north", 7, 0, 1_400)).isEqualTo(400);
        assertThat(loggedFor("north", 8, 0, 1_500)).isZero();
        assertThat(loggedFor("north", 8, 77, 1_500)).isEqualTo(77);
    }
}
