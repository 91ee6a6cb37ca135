package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;
import tidewell.scenario.Recipe;

class EnergyScheduleTest {
    private static final long START_SECOND = 1_800_000_000L;

    /** The purchase ramps in from about 15 s to 35 s. Targets end at 40 s, and it ramps out from about 95 s to 115 s. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void truePowerIsTargetAndScheduleTogetherThenTheScheduleAloneAndThenNothing(int shards) {
        PoolCase pool = PoolCase.of(
                        Recipe.parse("{units: 450, pools: 1, duration_s: 40, shards: " + shards + "}")
                                .generate(),
                        0)
                .getFirst();
        long boughtWatts = -pool.pool().soldWatts() * 3 / 10;
        var energy = Steps.newBuilder()
                .addFromS(START_SECOND + 30)
                .addWatts(boughtWatts)
                .addFromS(START_SECOND + 110)
                .addWatts(0);
        PoolSettings settings = pool.settings().toBuilder()
                .setScheduleRampMs(20_000)
                .setSchedule(Schedule.newBuilder().setEnergy(energy))
                .build();

        Recording recording = new Trial(pool, settings, Contender.TIDEWELL::create).runPastTheLastTarget(100_000);

        var tally = new Tally();
        tally.add(pool, recording, pool.judge(recording));
        assertThat(tally.misses()).isZero();
        double bandKw = 0.003 * pool.pool().soldWatts() / 1e3;
        assertThat(recording.samples)
                .filteredOn(sample -> sample.micros() > 58_000_000 && sample.micros() < 95_000_000)
                .isNotEmpty()
                .allSatisfy(sample -> assertThat(sample.deliveredKw()).isCloseTo(boughtWatts / 1e3, within(bandKw)));
        assertThat(recording.samples)
                .filteredOn(sample -> sample.micros() > 122_000_000)
                .isNotEmpty()
                .allSatisfy(sample -> assertThat(sample.deliveredKw()).isCloseTo(0, within(bandKw)));
    }
}
