package tidewell.dispatch.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;

class BandOfAnAimTest {
    /** A planner gives an aim the band of the settings that it has then. */
    @Test
    void aNewPlannerIsToldOfAnOpenTargetUnderTheBandThatItCameUnder() {
        PoolSettings narrow =
                Pools.defaults("p", 340_000).toBuilder().setDeadlineMs(60_000).build();
        var inputLog = new PlannerInputLog();
        inputLog.heard(0);
        inputLog.add(new PlannerInputLog.Line(new PlannerInput.Enrolled(narrow, List.of()), 0, 0));
        inputLog.add(new PlannerInputLog.Line(new PlannerInput.Aimed(1, new Aim(340_000, 0), 1_000), 1_000, 0));
        inputLog.add(new PlannerInputLog.Line(
                new PlannerInput.Enrolled(narrow.toBuilder().setBandPct(20).build(), List.of()), 2_000, 0));

        inputLog.tick(40_000);

        assertThat(inputLog.whole().stream()
                        .map(PlannerInputLog.Line::input)
                        .takeWhile(input -> !(input instanceof PlannerInput.Aimed)))
                .filteredOn(PlannerInput.Enrolled.class::isInstance)
                .last()
                .isEqualTo(new PlannerInput.Enrolled(narrow, List.of()));
    }
}
