package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** One unit that the estimate has wrong can be many bands of a pool of a dozen. */
class TinyPoolAlarmsTest {
    @Test
    void hardlyAnyMissLacksAnAlarmAndMostSoundTargetsHaveNone() {
        var tally = new Tally();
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
}
