package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.status.Attention;
import tidewell.planner.model.Figures;
import tidewell.protocol.log.Unit;

/** A maker has an outage only if its units have had time to report. Findings, alerts and the history of alarms all go by that. */
@Tag("slow")
class BlamedMakersTest {
    private static final String RESTART = "{at_s: 30, do: kill, node: [0, 1, 2], for_s: 3}";

    private static Hearing pool(String keys) {
        return Hearing.of("units: 200, duration_s: 60, drops_per_h: 0, " + keys, _ -> 0.5);
    }

    private static Set<String> blamed(Hearing run) {
        Set<String> makers = new TreeSet<>();
        for (long millis = 0; millis < 58_000; millis += 100) {
            run.at(millis, () -> {
                if (run.trial.coordinator().isRunning()) {
                    run.trial.coordinator().replica.status().stream()
                            .flatMap(status -> status.figures().makers().stream())
                            .filter(Attention::hasOutage)
                            .map(Figures.Maker::name)
                            .forEach(makers::add);
                }
            });
        }
        run.trial.runPastTheLastTarget(0);
        return makers;
    }

    @Test
    void notOneThatIsTheLastToLinkAfterARestart() {
        assertThat(blamed(
                        pool("events: [%s, {at_s: 30, do: silence, units: {maker: m2}, for_s: 9}]".formatted(RESTART))))
                .isEmpty();
    }

    @Test
    void butOneThatStaysAwayAndNoOther() {
        assertThat(blamed(pool(
                        "events: [%s, {at_s: 30, do: silence, units: {maker: m2}, for_s: 40}]".formatted(RESTART))))
                .containsExactly("m2");
    }

    /** So does a group that returns from a test. */
    @Test
    void notOneWhoseUnitsHaveJustJoined() {
        Hearing run = pool("events: [{at_s: 20, do: silence, units: {maker: m2}, for_s: 14}]");
        stand(run, Unit.Standing.RETIRED);
        run.at(30_000, () -> stand(run, Unit.Standing.ACTIVE));

        assertThat(blamed(run)).isEmpty();
    }

    private static void stand(Hearing run, Unit.Standing standing) {
        run.trial.cluster.amend(unit -> !unit.getMaker().equals("m2")
                ? unit
                : unit.toBuilder().setStanding(standing).build());
    }
}
