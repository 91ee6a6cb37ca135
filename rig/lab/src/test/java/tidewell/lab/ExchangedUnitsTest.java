package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.planner.Planner;
import tidewell.protocol.log.Unit;

/** Under a declared baseline, units whose houses take 2 kW each are retired. The rest must not make those up. */
@Tag("slow")
class ExchangedUnitsTest {
    private static final int UNITS = 80;

    @Test
    void ifNoneJoin() {
        assertUnitsGiveOnlyTheTarget(0);
    }

    @Test
    void norIfAsManyWithIdleHousesJoinAtOnce() {
        assertUnitsGiveOnlyTheTarget(UNITS);
    }

    @Test
    void norIfFewerJoin() {
        assertUnitsGiveOnlyTheTarget(UNITS * 3 / 4);
    }

    private static void assertUnitsGiveOnlyTheTarget(int joining) {
        PoolCase pool = Hearing.withTargets(
                Hearing.pool(
                        "units: 600, duration_s: 50, drops_per_h: 0, columns: {sim_house_kw: 2}, maker_columns: {m2: {sim_house_kw: 0}}"),
                _ -> 0.3);
        var run = new Hearing(
                pool, pool.settings().toBuilder().setBaselineLeadS(30).build(), Planner::create);
        List<Integer> leavers = slots(pool, "m1", UNITS);
        List<Integer> joiners = slots(pool, "m2", joining);
        stand(run, joiners, leavers);
        run.at(10_000, () -> stand(run, leavers, joiners));

        run.trial.runPastTheLastTarget(0);

        assertThat(run.recording.revisions.stream()
                        .mapToDouble(revision -> Math.abs(revision.allocation().getBaselineCorrectionW()) / 1e3)
                        .max()
                        .orElseThrow())
                .as("the most kW that made up for houses, against half of what left")
                .isLessThan(UNITS);
    }

    private static List<Integer> slots(PoolCase pool, String maker, int count) {
        return IntStream.range(0, pool.units().size())
                .filter(slot -> pool.units().get(slot).nameplate().maker().equals(maker))
                .boxed()
                .toList()
                .subList(0, count);
    }

    /** Suspended units count with their houses, and take no load with them when they leave. */
    private static void stand(Hearing run, List<Integer> retired, List<Integer> suspended) {
        run.trial.cluster.amend(unit -> unit.toBuilder()
                .setStanding(
                        retired.contains(unit.getSlot())
                                ? Unit.Standing.RETIRED
                                : suspended.contains(unit.getSlot()) ? Unit.Standing.SUSPENDED : unit.getStanding())
                .build());
    }
}
