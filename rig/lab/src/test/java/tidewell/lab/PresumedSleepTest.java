package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.planner.KindExchange;
import tidewell.planner.Planner;
import tidewell.planner.tuning.SteeringRule;
import tidewell.scenario.SimColumn;
import tidewell.scenario.SimUnit;

/** A new pool's first targets, when nobody knows which of its idle units are asleep. */
@Tag("slow")
class PresumedSleepTest {
    private static final Set<SteeringRule> ALL_RULES = Set.of();
    private static final Set<SteeringRule> NO_PRESUMPTION = Set.of(SteeringRule.PRESUMED_SLEEP);

    /** @param changed the truth of each unit, where it is not the real fleet's */
    private static double deliveredPercent(
            int pools, String keys, UnaryOperator<SimUnit> changed, Set<SteeringRule> leftOut) {
        var tally = new ScoreTally();
        IntStream.rangeClosed(1, pools).parallel().forEach(seed -> {
            PoolCase real = Hearing.pool("seed: " + seed + ", units: 60, duration_s: 20, hardware: real" + keys);
            var pool = new PoolCase(
                    real.seed(),
                    real.pool(),
                    real.deadlineMillis(),
                    real.units().stream().map(changed).toList(),
                    real.targets(),
                    real.events(),
                    0,
                    real.sharding());
            Recording recording = new Trial(
                            pool, pool.settings(), () -> Planner.createWithout(leftOut, new KindExchange()))
                    .runPastTheLastTarget(4_200);
            tally.add(pool, recording, pool.judge(recording));
        });
        assertThat(tally.silentMisses()).isZero();
        assertThat(tally.falseMet()).isZero();
        assertThat(tally.unaskedPercent()).isLessThan(3);
        return tally.deliveredPercent();
    }

    private static double gainedPoints(int pools, String keys, UnaryOperator<SimUnit> changed) {
        return deliveredPercent(pools, keys, changed, ALL_RULES)
                - deliveredPercent(pools, keys, changed, NO_PRESUMPTION);
    }

    @Test
    void theFirstTargetsDoNotWaitForSleepers() {
        assertThat(gainedPoints(80, "", unit -> unit)).isGreaterThan(4);
    }

    @Test
    void idleUnitsThatNeverSleepCostLittle() {
        assertThat(gainedPoints(80, "", unit -> unit.with(Map.of(SimColumn.WAKE_MS, 0.0))))
                .isGreaterThan(-2);
    }

    @Test
    void aPoolOfIdleUnitsIsAskedAtOnce() {
        assertThat(gainedPoints(10, "", unit -> unit.with(Map.of(SimColumn.WAKE_MS, 0.0, SimColumn.HOUSE_KW, 0.0))))
                .isZero();
    }

    @Test
    void soAreIdleUnitsThatTheTargetNeeds() {
        String tight = ", nameplate_ratio: 1.2, activations: [{from_s: 0, to_s: 20, level: 1}]";
        UnaryOperator<SimUnit> homesOfOneMakerIdle = unit -> unit.with(Map.of(
                SimColumn.WAKE_MS,
                0.0,
                SimColumn.HOUSE_KW,
                unit.nameplate().maker().equals("m1") ? 0.0 : unit.houseKw()));

        assertThat(gainedPoints(40, tight, homesOfOneMakerIdle)).isGreaterThan(-2);
    }
}
