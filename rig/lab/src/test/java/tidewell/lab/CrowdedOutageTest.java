package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.Planner;
import tidewell.scenario.Recipe;
import tidewell.testkit.ExpectedToFail;

/** A maker falls silent in many small pools at once. See journal/decisions/worst-case-of-a-move.md. */
@Tag("slow")
class CrowdedOutageTest {
    private static final ScoreTally OUTAGES = new ScoreTally();

    @BeforeAll
    static void runTheOutages() {
        var families = new Families(0, 0, null);
        for (int seed = 1; seed <= 5; seed++) {
            run(families.cases("crowded-outage", seed), Sharding.CROWDED, OUTAGES);
        }
    }

    /** Substitutes that wait until each silent load has surely ended lose about one target in each pool. */
    @Test
    @ExpectedToFail("P310")
    void substitutesArriveAsTheHoldsEnd() {
        assertThat(OUTAGES.misses()).as("misses in 100 pools").isLessThan(90);
    }

    @Test
    void andBringNoUnaskedPower() {
        assertThat(OUTAGES.unaskedPercent()).isLessThan(3);
    }

    /** One battery may carry a third of such a pool, and its last renewal may or may not have come. */
    @Test
    void aRenewalThatCameAsTheSilenceBeganIsNotDeliveredTwice() {
        var recipe = Recipe.parse("""
                {seed: 25, units: 6000, pools: 100, largest_pool: 150, hardware: real, direct_share: 0.02,
                duration_s: 42, activations: [{from_s: 20, to_s: 42, level: -0.7}],
                events: [{at_s: 0, do: lag, node: [0, 1, 2], delay_ms: 20, for_s: 90},
                {at_s: 30.3, do: silence, units: {maker: m2}, for_s: 12}]}""");
        var tally = new ScoreTally();

        run(PoolCase.of(recipe.generate(), 2), Sharding.CROWDED, tally);

        assertThat(tally.unaskedPercent()).isLessThan(3);
    }

    /** A cut that is taken to have come may have been lost, and a link that has just failed may be back at any time. */
    @ParameterizedTest
    @ValueSource(ints = {2, 4, 10})
    void norIsALoadBehindALinkThatComesAndGoes(int seed) {
        var recipe = Recipe.parse("""
                {units: 2400, pools: 20, largest_pool: 200, hardware: real, duration_s: 26,
                events: [{at_s: 5, do: flap, units: {share: 1}, every_s: 6, for_s: 55}]}""");
        var tally = new ScoreTally();

        run(PoolCase.of(recipe.with("seed", seed).generate(), 2), Sharding.ONE_LOG, tally);

        assertThat(tally.unaskedPercent()).isLessThan(3);
    }

    private static void run(List<PoolCase> pools, Sharding layout, ScoreTally tally) {
        var known = EarlierPools.ofTheRealFleet();
        pools.parallelStream().map(pool -> pool.with(layout)).forEach(pool -> {
            Recording recording =
                    Trial.run(pool, () -> Planner.create(EarlierPools.exchangeWith(known)), Optional.empty());
            tally.add(pool, recording, pool.judge(recording));
        });
    }
}
