package tidewell.dispatch.planning;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.state.Roster;
import tidewell.planner.model.InForce;
import tidewell.protocol.AreaLimits;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.LastingLoads;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Steps;
import tidewell.protocol.log.Unit;

/** Twelve units of 10 kW are in one area, and their pool has half of its limit. */
class LoadAuditTest {
    private static final int UNITS = 12;
    private static final long TIMER_MILLIS = 300_000;
    private static final Steps STANDING =
            Steps.newBuilder().addFromS(0).addWatts(80_000).build();

    private final InForce inForce = new InForce(UNITS);

    private void load(boolean unseen, int... slots) {
        IntStream.of(slots).forEach(slot -> inForce.add(slot, 10_000, 0, TIMER_MILLIS, unseen, false));
    }

    private LastingLoads audit(Steps limit, UnaryOperator<Unit.Builder> change) {
        List<Unit> units = IntStream.range(0, UNITS)
                .mapToObj(slot -> change.apply(Unit.newBuilder()
                                .setSlot(slot)
                                .setName("u" + slot)
                                .setArea("F7")
                                .setDischargeW(10_000))
                        .build())
                .toList();
        var settings = PoolSettings.newBuilder().setName("p").setUnfencedW(40_000);
        settings.addLimitsBuilder()
                .setArea("F7")
                .getUpBuilder()
                .setLimit(limit)
                .setPart(0.5)
                .setRatedW(UNITS * 10_000);
        var roster = new Roster();
        roster.apply(Enrolment.newBuilder()
                .setVersion(1)
                .setSettings(settings)
                .addAllUnits(units)
                .build());
        return LoadAudit.of(roster, inForce, 1_000, 0);
    }

    private LastingLoads audit(Steps limit) {
        return audit(limit, UnaryOperator.identity());
    }

    private static Steps fallingAt(long second) {
        return Steps.newBuilder()
                .addFromS(0)
                .addWatts(AreaLimits.NONE)
                .addFromS(second)
                .addWatts(20_000)
                .build();
    }

    @Test
    void aLoadCountsAgainstItsAreaWhateverItsUnitsStanding() {
        load(true, 0, 1, 2, 3);
        assertThat(audit(STANDING).getOverdrawnAreasList()).isEmpty();

        LastingLoads loads = audit(STANDING, unit -> switch (unit.getSlot()) {
            case 0 -> unit.setStanding(Unit.Standing.SUSPENDED);
            case 1, 11 -> unit.setStanding(Unit.Standing.RETIRED).setTransfer(ByteString.copyFromUtf8("away"));
            default -> unit;
        });

        assertThat(loads.getOverdrawnAreasList()).containsExactly("F7");
        assertThat(BitSet.valueOf(loads.getRetiredSlots().toByteArray()).stream())
                .containsExactly(1);
        assertThat(loads.getMovingUnits()).isEqualTo(1);
    }

    @Test
    void aLaterLimitCountsIfALoadThatNoCommandEndsLastsUntilThen() {
        load(false, 0, 1);
        assertThat(audit(fallingAt(1_200)).getOverdrawnAreasList()).isEmpty();

        load(true, 2, 3);
        assertThat(audit(fallingAt(1_200)).getOverdrawnAreasList()).containsExactly("F7");
        assertThat(audit(fallingAt(1_400)).getOverdrawnAreasList()).isEmpty();
    }

    @Test
    void aSplitIsUnevenIfTheSilentLoadFallsToTooFewHeirs() {
        load(false, 1, 3);
        assertThat(audit(STANDING).getUnevenSplitsList()).isEmpty();

        load(true, 0, 2, 4);
        assertThat(audit(STANDING).getUnevenSplitsList()).contains(2).doesNotContain(3);
    }

    @Test
    void theSameHoldsForUnfencedPower() {
        IntStream.of(0, 2, 4).forEach(slot -> inForce.add(slot, 10_000, 0, Long.MAX_VALUE, true, true));

        assertThat(audit(Steps.getDefaultInstance()).getUnevenSplitsList())
                .contains(2)
                .doesNotContain(3);
    }
}
