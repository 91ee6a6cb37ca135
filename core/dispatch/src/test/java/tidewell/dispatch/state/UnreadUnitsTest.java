package tidewell.dispatch.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.UnreadChanges;
import tidewell.protocol.log.UnreadUnit;

class UnreadUnitsTest {
    @Test
    void aLaterLoadWidensWhatAUnitMayGiveAndASnapshotKeepsThat() {
        var state = new PoolState();
        state.apply(Enrolment.newBuilder()
                .setSettings(PoolSettings.newBuilder().setName("north"))
                .addUnits(Unit.newBuilder().setName("one"))
                .build());
        UnreadUnit atRest = UnreadUnit.newBuilder().setNoReading(true).build();
        state.apply(
                Entry.newBuilder()
                        .setUnread(UnreadChanges.newBuilder().addUnits(atRest))
                        .build(),
                state::apply);

        state.apply(Allocation.newBuilder()
                .setEpoch(1)
                .setSetpoints(
                        Setpoints.newBuilder().addSlots(0).addWatts(-3_000).addHoldMs(2_000))
                .build());
        var restored = new PoolState();
        restored.restore(state.snapshot(), restored::apply);

        assertThat(restored.unread().values())
                .containsExactly(atRest.toBuilder().setLeastW(-3_000).build());
    }
}
