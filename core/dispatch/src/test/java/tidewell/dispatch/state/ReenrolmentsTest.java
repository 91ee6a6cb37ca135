package tidewell.dispatch.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import org.junit.jupiter.api.Test;
import tidewell.dispatch.Bench;
import tidewell.dispatch.wire.Reenrolment;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Setpoints;

class ReenrolmentsTest {
    private static Allocation command(long epoch, int slot) {
        return Allocation.newBuilder()
                .setEpoch(epoch)
                .setSeq(epoch)
                .setSetpoints(Setpoints.newBuilder().addSlots(slot).addWatts(1).addHoldMs(1))
                .build();
    }

    @Test
    void aSnapshotKeepsWhichOfThemHaveHadACommand() {
        var enrolment = Enrolment.newBuilder().setSettings(Bench.POOL).addAllUnits(Bench.UNITS);
        Bench.UNITS.forEach(unit ->
                enrolment.addUnits(unit.toBuilder().setSlot(unit.getSlot() + 2).setFormerSlot(unit.getSlot())));
        var state = new PoolState();
        state.apply(enrolment.build());
        state.apply(command(1, 2));

        var restored = new PoolState();
        restored.restore(state.snapshot(), restored::apply);
        restored.apply(command(2, 2));
        restored.apply(command(3, 3));

        assertThat(restored.reenrolments().all())
                .extracting(Reenrolment::getSlot, Reenrolment::getFormerPoolSlot, Reenrolment::getFirstStamp)
                .containsExactly(tuple(2, 0, Stamp.of(1, 0)), tuple(3, 1, Stamp.of(3, 0)));
    }
}
