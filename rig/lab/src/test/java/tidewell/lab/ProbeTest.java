package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.Downlink;
import tidewell.scenario.Event;

/** A unit that refuses a command looks like one that did not get it, and is probed until it takes one. */
@Tag("slow")
class ProbeTest {
    @Test
    void noProbeGoesAgainstTheTarget() {
        Hearing run = Hearing.of(
                        "seed: 1, units: 200, duration_s: 30, drops_per_h: 0, slow_share: 0, "
                                + "events: [{at_s: 19.99, do: silence, direction: down, units: {maker: m1}, for_s: 8}]",
                        seconds -> seconds < 20 ? 0.8 : -0.5)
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
                } else if (sent.getWatts(row) <= 0
                        && hit.matches(run.pool.units().get(slot).nameplate())) {
                    turned.add(slot);
                }
            }
        }
        assertThat(probeWatts).isNotEmpty().allMatch(watts -> watts <= 0);
    }

    /** With no other unit within reach, it is steered as if it heard. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aLoneUnitThatRefusesToChargeIsStopped(int seed) {
        Hearing run = Hearing.of(
                "seed: %d, units: 1, duration_s: 50, drops_per_h: 0, slow_share: 0".formatted(seed),
                seconds -> seconds < 30 ? 0.8 : -0.8);
        run.trial.sockets.taken = ProbeTest::withoutCharging;

        run.run();

        assertThat(run.recording.revisions)
                .filteredOn(revision -> revision.atMillis() > 30_500 && revision.atMillis() < 48_000)
                .flatMap(revision -> revision.allocation().getSetpoints().getWattsList())
                .isNotEmpty()
                .allMatch(watts -> watts <= 0);
        assertThat(run.kw(40_000, 48_000)).allMatch(kw -> kw < run.targetKw(0) / 10);
    }

    private static Downlink withoutCharging(Downlink message) {
        if (!message.hasCommands()) {
            return message;
        }
        Commands all = message.getCommands();
        List<Command> taken = all.getCommandsList().stream()
                .filter(command -> command.getSetpointW() >= 0)
                .toList();
        return message.toBuilder()
                .setCommands(all.toBuilder().clearCommands().addAllCommands(taken))
                .build();
    }
}
