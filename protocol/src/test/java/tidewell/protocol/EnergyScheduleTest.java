package tidewell.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.protocol.log.PoolSettings;

class EnergyScheduleTest {
    @ParameterizedTest
    @CsvSource({"1, 60000", "-1, 60000", "1, 240000"})
    void theMostOfASpanCoversTheRampsOfTheTradesAroundIt(int sign, int rampMillis) {
        var traded = PoolSettings.newBuilder().setScheduleRampMs(rampMillis);
        traded.getScheduleBuilder()
                .getEnergyBuilder()
                .addAllFromS(List.of(900L, 1_800L))
                .addAllWatts(List.of(sign * 100_000L, 0L));
        PoolSettings pool = traded.build();

        for (long second = 0; second < 2_700; second++) {
            assertThat(EnergySchedule.mostWatts(pool, sign, second, second))
                    .as("at %d s", second)
                    .isGreaterThanOrEqualTo(sign * EnergySchedule.wattsAt(pool, second * 1_000));
        }
        assertThat(EnergySchedule.mostWatts(pool, sign, 0, 899 - rampMillis / 2_000))
                .isZero();
        assertThat(EnergySchedule.mostWatts(pool, sign, 1_800 + rampMillis / 2_000, 2_700))
                .isZero();
    }

    /** A series that was exported is verified by making it anew. */
    @Test
    void aRampIsRoundedAsInEveryRelease() {
        var pool = Pools.defaults("p", 100_000).toBuilder();
        pool.getScheduleBuilder()
                .getEnergyBuilder()
                .addFromS(900)
                .addWatts(25_000)
                .addFromS(1_800)
                .addWatts(-5_000);
        var traded = pool.build();

        for (long millis = 860_000; millis < 1_840_000; millis += 10) {
            assertThat(EnergySchedule.wattsAt(traded, millis + 2))
                    .isEqualTo(Math.round(EnergySchedule.meanWatts(traded, millis - 29_998, millis + 30_002)));
        }
    }
}
