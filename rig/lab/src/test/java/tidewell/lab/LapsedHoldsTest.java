package tidewell.lab;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.planner.Planner;
import tidewell.testkit.ManySeeds;

/** The nodes of a small pool stand still for 1.5 to 4 s, so some of its holds run out before the next revision. */
@Tag("slow")
class LapsedHoldsTest {
    @Test
    void theLoadIsNotGivenAgainWhileItStillFlows() {
        ManySeeds.upTo(150).allPass(number -> {
            int seed = 100 + number;
            var random = new SplittableRandom(seed);
            String pause = "{at_s: " + (28 + random.nextDouble(2)) + ", do: pause, node: [0, 1, 2], for_s: "
                    + (1.5 + random.nextDouble(2.5)) + "}";
            PoolCase pool = Hearing.withTargets(
                            Hearing.pool("units: 70, hardware: real, duration_s: 40, seed: " + seed + ", events: ["
                                    + pause + "]"),
                            _ -> 0.8)
                    .with(Sharding.CROWDED);

            new Hearing(pool, pool.settings(), Planner::create).runWithNoUnaskedPower();
        });
    }
}
