package tidewell.dispatch.understudy;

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
        var script = new Script();
        script.heard(0);
        script.add(new Script.Line(new Cue.Enrolled(narrow, List.of()), 0, 0));
        script.add(new Script.Line(new Cue.Aimed(1, new Aim(340_000, 0), 1_000), 1_000, 0));
        script.add(new Script.Line(
                new Cue.Enrolled(narrow.toBuilder().setBandPct(20).build(), List.of()), 2_000, 0));

        script.tick(40_000);

        assertThat(script.whole().stream().map(Script.Line::cue).takeWhile(cue -> !(cue instanceof Cue.Aimed)))
                .filteredOn(Cue.Enrolled.class::isInstance)
                .last()
                .isEqualTo(new Cue.Enrolled(narrow, List.of()));
    }
}
