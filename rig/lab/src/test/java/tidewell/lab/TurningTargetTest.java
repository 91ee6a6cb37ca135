package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.checker.PoolScore;
import tidewell.testkit.ManySeeds;

/** A small pool of real units with no fault, whose signal turns back after one period. */
@Tag("slow")
class TurningTargetTest {
    private static final double[] SHARES = {0.4, 0.32, 0.48, 0.48};

    @Test
    void fewTargetsAreNotReached() {
        ManySeeds.upTo(48)
                .staysUnder(
                        "turning targets not reached, %",
                        6.6,
                        30,
                        seed -> run(seed).score().verdicts().stream()
                                .filter(PoolScore.Verdict::scored)
                                .mapToDouble(verdict -> verdict.reached() ? 0 : 100)
                                .average()
                                .orElseThrow());
    }

    @Test
    void oneThatIsNotIsWarnedOf() {
        for (int seed = 1; seed <= 6; seed++) {
            Hearing run = run(seed);
            assertThat(run.silentMisses()).as("seed " + seed).isEmpty();
            assertThat(run.falseMet()).as("seed " + seed).isEmpty();
        }
    }

    private static Hearing run(int seed) {
        String keys = "seed: " + seed + ", units: 120, duration_s: 40, hardware: real, drops_per_h: 0, weak_share: 0";
        return Hearing.of(keys, seconds -> SHARES[(int) (seconds / 2) % SHARES.length])
                .run();
    }
}
