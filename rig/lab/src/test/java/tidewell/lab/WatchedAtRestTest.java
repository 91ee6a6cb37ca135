package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.testkit.ManySeeds;

/** The operator falls silent after 40 s, and the pool has wound down by 100 s. */
@Tag("slow")
class WatchedAtRestTest {
    private static final String STUCK = "{at_s: 25, do: own_power, to_pct: 60, units: {share: 0.1}}";

    private static Hearing run(String keys) {
        Hearing run = Hearing.of("units: 120, duration_s: 40, " + keys, _ -> 0.9);
        run.trial.runPastTheLastTarget(140_000);
        return run;
    }

    private static void assertAnAlarmInEachDeadline(Hearing run, long fromMillis, long toMillis) {
        for (long millis = fromMillis; millis + 4_000 <= toMillis; millis += 500) {
            long sinceMillis = millis;
            assertThat(run.told)
                    .as("from %d ms", sinceMillis)
                    .anyMatch(told -> told.isWarning()
                            && !told.notice().getAwaitingMeters()
                            && told.atMillis() >= sinceMillis
                            && told.atMillis() < sinceMillis + 4_000);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "events: [" + STUCK + "]",
                "shards: 2, events: [" + STUCK + "]",
                "hardware: real, events: [" + STUCK + "]",
                "events: [{at_s: 25, do: own_power, to_pct: -60, units: {share: 0.1}}]",
                "events: [{at_s: 25, do: own_power, to_pct: 8, units: {share: 0.1}}]",
                "events: [{at_s: 25, do: inverter_lost, units: {share: 0.1}}]"
            })
    void unitsThatGoOnKeepItsAlarm(String keys) {
        assertAnAlarmInEachDeadline(run(keys), 115_000, 170_000);
    }

    /** The ramp ends at 52 s, so power is outside the corridor from 55 s on. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void thoseThatStayNearTheLastTargetAreToldOfWithinADeadlineToo(int shards) {
        String keys = "units: 120, duration_s: 40, deadline_s: 3, drops_per_h: 0, shards: " + shards + ", "
                + "events: [{at_s: 39, do: own_power, to_pct: 20, units: {share: 0.9}}]";
        Hearing run = Hearing.of(keys, _ -> 0.9);
        run.trial.runPastTheLastTarget(40_000);

        assertThat(run.kw(55_000, 70_000)).allMatch(kw -> kw > run.targetKw(0) / 3 && kw < run.targetKw(0));
        assertAnAlarmInEachDeadline(run, 54_000, 70_000);
    }

    /** One step of a coarse meter is more than its band. */
    @Test
    void theNoiseOfASmallPoolThatSoldLittleIsNoPower() {
        ManySeeds.upTo(10).allPass(seed -> {
            Hearing run = Hearing.of(
                    "seed: " + seed + ", units: 25, duration_s: 2, hardware: real, nameplate_ratio: 10", _ -> 0);
            run.trial.runPastTheLastTarget(140_000);

            assertThat(run.told).noneMatch(told -> told.notice().getCause().contains("wound down"));
        });
    }

    @Test
    void whichEndsWhenTheyStop() {
        Hearing run = run("events: [{at_s: 25, do: own_power, to_pct: 60, units: {share: 0.1}, for_s: 105}]");

        assertAnAlarmInEachDeadline(run, 100_000, 130_000);
        assertThat(run.told).noneMatch(told -> told.atMillis() > 145_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "hardware: ideal",
                "hardware: real",
                "hardware: real, shards: 2",
                "events: [{at_s: 5, do: standby, draw_pct: 0.9, units: {share: 1}}]",
                "hardware: real, shards: 2, events: [{at_s: 5, do: standby, draw_pct: 0.9, units: {share: 1}}]",
                "events: [{at_s: 30, do: trip, units: {maker: m1}}]"
            })
    void aPoolWhoseUnitsHaveStoppedHasNone(String keys) {
        ManySeeds.upTo(10)
                .allPass(seed -> assertThat(run("seed: " + seed + ", " + keys).told)
                        .noneMatch(
                                told -> told.notice().getCause().contains("wound down") || told.atMillis() > 100_000));
    }
}
