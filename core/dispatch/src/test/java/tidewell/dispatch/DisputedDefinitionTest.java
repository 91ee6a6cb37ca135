package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Unit;

/** The catalog has gone back to old disks, and defines the pool from another history. */
class DisputedDefinitionTest {
    private final Bench bench = new Bench();

    @Test
    void aSlotIsNeverGivenToASecondUnit() {
        Unit second = Bench.UNITS.get(1).toBuilder().setName("another").build();

        assertThat(logs(2, List.of(Bench.UNITS.getFirst(), second), _ -> 0)).isFalse();
    }

    @Test
    void aDefinitionIsLoggedOnlyIfItFollowsOnFromTheLast() {
        assertThat(logs(5, Bench.UNITS, _ -> 7)).isTrue();
        assertThat(logs(6, Bench.UNITS, version -> version < 6 ? 7 : 8)).isTrue();

        assertThat(logs(9, Bench.UNITS, version -> version < 6 ? 7 : 9)).isFalse();
    }

    @Test
    void aSnapshotKeepsTheAuthor() {
        var logged = Enrolment.newBuilder()
                .setVersion(5)
                .setAuthor(7)
                .setSettings(Bench.POOL)
                .build();
        var state = new PoolState();
        state.apply(logged);

        var restored = new PoolState();
        restored.restore(state.snapshot(), restored::apply);

        assertThat(restored.roster().disputes(logged, _ -> 8)).isTrue();
    }

    private boolean logs(long version, List<Unit> units, LongUnaryOperator authors) {
        bench.nodes.forEach(node -> node.replica.define(version, Bench.POOL, units, authors));
        bench.run(1_000);
        Bench.Node node = bench.nodes.getFirst();
        boolean logged = node.status().enrolmentVersion() == version;
        assertThat(node.replica.disputesDefinition()).isNotEqualTo(logged);
        return logged;
    }
}
