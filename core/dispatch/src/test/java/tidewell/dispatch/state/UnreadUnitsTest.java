package tidewell.dispatch.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.protocol.Reverts;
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
    void theLongestStatedTimeIsOfUnitsInAnAreaThatHaveATimerAndAreEnrolledWithLess() {
        var state = new PoolState();
        var enrolment =
                Enrolment.newBuilder().setSettings(PoolSettings.newBuilder().setName("north"));
        var changes = UnreadChanges.newBuilder();
        int[] statedMillis = {60_000, 120_000, Reverts.NEVER, 300_000};
        for (int slot = 0; slot < statedMillis.length; slot++) {
            enrolment.addUnits(Unit.newBuilder()
                    .setSlot(slot)
                    .setName("u" + slot)
                    .setArea(slot == 1 ? "" : "F7")
                    .setRevertMs(slot == 3 ? statedMillis[slot] : 0));
            changes.addUnitsBuilder()
                    .setSlot(slot)
                    .getKeptBuilder()
                    .setRevertMs(statedMillis[slot])
                    .setCommandDelayMs(slot == 0 ? 700 : 0);
        }
        state.apply(enrolment.build());
        assertThat(state.statedOutlastMillis()).isZero();

        state.apply(Entry.newBuilder().setUnread(changes).build(), state::apply);
        assertThat(state.statedOutlastMillis()).isEqualTo(60_700);

        enrolment.setVersion(1).getUnitsBuilder(1).setArea("F8");
        state.apply(enrolment.build());
        assertThat(state.statedOutlastMillis()).isEqualTo(120_000);
    }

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
