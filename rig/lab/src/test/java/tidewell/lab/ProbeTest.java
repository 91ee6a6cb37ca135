package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.log.Setpoints;
import tidewell.scenario.Event;

/** A unit that refuses a command looks like one that did not get it, and is probed until it takes one. */
class ProbeTest {
    @ParameterizedTest
    @ValueSource(doubles = {-0.5, 0})
    void noProbeGoesAgainstTheTarget(double share) {
        Hearing run = Hearing.of(
                        "seed: 1, units: 200, duration_s: 30, drops_per_h: 0, slow_share: 0, "
                                + "events: [{at_s: 19.99, do: silence, direction: down, units: {maker: m1}, for_s: 8}]",
                        seconds -> seconds < 20 ? 0.8 : share)
                .run();

        var hit = run.pool.events(Event.OnUnits.class).getFirst().units();
        Set<Integer> turned = new HashSet<>();
        List<Integer> probeWatts = new ArrayList<>();
        for (Recording.Revision revision : run.recording.revisions) {
            Setpoints sent = revision.allocation().getSetpoints();
            boolean deaf = revision.atMillis() >= 20_000 && revision.atMillis() < 28_000;
            for (int row = 0; deaf && row < sent.getSlotsCount(); row++) {
                int slot = sent.getSlots(row);
                if (turned.contains(slot)) {
                    probeWatts.add(sent.getWatts(row));
                } else if (sent.getWatts(row) <= 0 && hit.matches(run.pool.units().get(slot).nameplate())) {
                    turned.add(slot);
                }
            }
        }
        assertThat(probeWatts).isNotEmpty().allMatch(watts -> watts <= 0);
    }
}
