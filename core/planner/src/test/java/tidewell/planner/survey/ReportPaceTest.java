package tidewell.planner.survey;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReportPaceTest {
    @Test
    void onlyAHugePoolSlowsLoadedHomesAndItKeepsASampleOfEachMakerQuick() {
        assertThat(quickAmongAThousandOfOneMaker(5_000, 149_999)).isEqualTo(1_000);
        assertThat(quickAmongAThousandOfOneMaker(5_000, 150_000)).isBetween(115L, 135L);
        assertThat(quickAmongAThousandOfOneMaker(30_000, 150_000)).isEqualTo(1_000);
    }

    @Test
    void aLoadedHomeOnItsOwnLinkIsSparedButALargeUnitIsNot() {
        assertThat(ReportPace.millis(0, 5_000, true, 2_000, 5_000)).isEqualTo(2_000);
        assertThat(ReportPace.millis(0, 30_000, true, 2_000, 5_000)).isZero();
    }

    /** Of a fleet that is listed by eight makers in turn. */
    private static long quickAmongAThousandOfOneMaker(double nameplateWatts, long poolUnits) {
        return IntStream.range(0, 1_000)
                .filter(unit -> ReportPace.millis(8 * unit, nameplateWatts, false, 2_000, poolUnits) == 0)
                .count();
    }
}
