package tidewell.dispatch.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TickCadenceTest {
    private static final OptionalLong DUE = OptionalLong.of(-12_340);

    private static long nextTick(long nowMillis, OptionalLong due, boolean coordinating) {
        return nowMillis + TickCadence.gapMillis(nowMillis, due, coordinating, 0, "north");
    }

    @Test
    void followersTickBeforeTheCoordinatorAndBothBeforeTheNextTarget() {
        long nextDue = DUE.getAsLong() + 2_000;
        assertThat(nextTick(nextDue - 99, DUE, false))
                .isLessThan(nextTick(nextDue - 99, DUE, true))
                .isGreaterThan(nextDue - 99);
        assertThat(nextTick(nextDue - 99, DUE, true)).isLessThan(nextDue);
    }

    @Test
    void poolsWhoseEstimatesOfTheDueTimeDifferALittleTickTogether() {
        assertThat(nextTick(0, OptionalLong.of(DUE.getAsLong() + 7), true)).isEqualTo(nextTick(0, DUE, true));
    }

    @Test
    void aTickIsNeverMoreThanATenthOfASecondAwayNorDueAtOnce() {
        assertThat(LongStream.range(-300, 300).map(now -> TickCadence.gapMillis(now, DUE, now % 2 == 0, 0, "north")))
                .allSatisfy(gap -> assertThat(gap).isBetween(1L, 100L));
    }
}
