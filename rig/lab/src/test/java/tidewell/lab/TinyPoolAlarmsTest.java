package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.testkit.ManySeeds;

/** One unit that the estimate has wrong can be many bands of a pool of a dozen. */
@Tag("slow")
class TinyPoolAlarmsTest {
    @Test
    void hardlyAnyMissLacksAnAlarmAndMostSoundTargetsHaveNone() {
        var tally = new ScoreTally();
        for (int seed = 1; seed <= 10; seed++) {
            for (PoolCase pool : new Families(0, 0, null).cases("real-tiny-pools", seed)) {
                if (pool.units().size() < 40) {
                    Recording recording = Trial.run(pool, Contender.TIDEWELL);
                    tally.add(pool, recording, pool.judge(recording));
                }
            }
        }

        assertThat(tally.silentMisses()).isZero();
        assertThat(tally.unalarmedMisses()).as("of %d misses", tally.misses()).isLessThanOrEqualTo(3);
        assertThat(tally.falseAlarmPercent()).isLessThan(10);
    }

    @Test
    void aTargetThatIsNarrowlyMissedAfterAReversalIsNotMet() {
        assertThat(GateRun.of("tiny-pools", 708).breaches()).isZero();
    }

    @Test
    void theTimeBeforeAPoolsFirstTargetRaisesNone() {
        ManySeeds.upTo(20)
                .allPass(seed -> assertThat(
                                Hearing.of("seed: " + seed + ", units: 300, duration_s: 6, hardware: real", _ -> 0.3)
                                        .run()
                                        .told)
                        .filteredOn(told -> told.isWarning() && told.atMillis() < 3_500)
                        .allMatch(told -> told.notice().getAwaitingMeters()));
    }
}
