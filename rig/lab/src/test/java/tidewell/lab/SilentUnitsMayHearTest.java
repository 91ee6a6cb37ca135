package tidewell.lab;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.Planner;
import tidewell.scenario.Recipe;
import tidewell.testkit.ManySeeds;

/** Reports are late or lost, while commands come as promptly as ever. */
@Tag("slow")
class SilentUnitsMayHearTest {
    @Test
    void substitutesLeaveRoomForAllThatTheyWereTold() {
        ManySeeds.upTo(20).allPass(seed -> {
            String events = "[{at_s: 10, do: lag, node: [0, 1, 2], delay_ms: 200, for_s: 30}, {at_s: "
                    + (22 + seed / 10.0) + ", do: silence, direction: up, for_s: 6, units: {maker: [m1, m2, m3]}}]";

            Hearing.of("units: 800, hardware: real, duration_s: 32, seed: " + seed + ", events: " + events, _ -> 0.5)
                    .runWithNoUnaskedPower();
        });
    }

    @Test
    void largerPoolsWithLateMetersKeepTheBoundToo() {
        ManySeeds.upTo(30).allPass(seed -> runWithReportsLateAgainAndAgain(420, seed));
    }

    /** These seeds gave 3.8 and 3.3%. */
    @ParameterizedTest
    @ValueSource(ints = {22, 29})
    void howeverManyUnitsTheyHave(int seed) {
        runWithReportsLateAgainAndAgain(1_200, seed);
    }

    private static void runWithReportsLateAgainAndAgain(int units, int seed) {
        String delays = IntStream.iterate(20, second -> second < 65, second -> second + 11)
                .mapToObj(second -> "{at_s: " + (second + seed % 20 * 0.1)
                        + ", do: delay, direction: up, delay_s: 3.6, for_s: " + (2 + seed % 7)
                        + ", units: {share: 0.7}}")
                .collect(Collectors.joining(", "));

        Hearing.of(
                        "units: %d, hardware: real, duration_s: 70, seed: %d, events: [%s]"
                                .formatted(units, seed, delays),
                        _ -> 0.85)
                .runWithNoUnaskedPower();
    }

    /** Too few are silent for their number to count, but each has a large part of the load. */
    @Test
    void tinyPoolsKeepTheBoundWhenAFewUnitsAreCutOff() {
        ManySeeds.upTo(400).allPass(number -> {
            int seed = 100 + number;
            String events = "[{at_s: 0, do: lag, node: [0, 1, 2], delay_ms: 10, for_s: 90}, {at_s: "
                    + (24 + seed % 20 * 0.1) + ", do: silence, for_s: " + (4 + seed % 7) + ", units: {share: 0.18}}]";
            PoolCase pool = Hearing.withTargets(
                            Hearing.pool(
                                    "units: 14, hardware: real, duration_s: 44, seed: " + seed + ", events: " + events),
                            _ -> 0.9)
                    .with(Sharding.CROWDED);

            new Hearing(
                            pool,
                            pool.settings(),
                            () -> Planner.createWithout(
                                    Set.of(), EarlierPools.exchangeWith(EarlierPools.ofTheRealFleet())))
                    .runWithNoUnaskedPower();
        });
    }

    @Test
    void smallPoolsKeepTheBoundThoughMostOfTheirUnitsComeAndGo() {
        String delays = IntStream.iterate(24, second -> second < 136, second -> second + 11)
                .mapToObj(second -> "{at_s: " + second
                        + ", do: delay, direction: up, delay_s: 3.6, for_s: 6, units: {maker: [m1, m2, m3, m4]}}")
                .collect(Collectors.joining(", "));
        List<PoolCase> pools = PoolCase.of(
                Recipe.parse("{seed: 15, units: 3600, pools: 36, largest_pool: 160, drops_per_h: 0, duration_s: 146, "
                                + "activations: [{from_s: 14, to_s: 146, level: 0.7}], events: [" + delays + "]}")
                        .generate(),
                2);

        ManySeeds.upTo(pools.size()).allPass(number -> {
            PoolCase pool = pools.get(number - 1);
            new Hearing(pool, pool.settings(), Planner::create).runWithNoUnaskedPower();
        });
    }
}
