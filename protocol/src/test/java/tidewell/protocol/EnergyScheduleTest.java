package tidewell.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
}
