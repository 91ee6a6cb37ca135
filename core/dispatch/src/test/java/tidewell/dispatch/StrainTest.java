package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Setpoints;

class StrainTest {
    private static final List<Integer> PLANNED = List.of(0, 1_000, 2_000);
    private static final List<Integer> RELIEVED = List.of(1_000, 2_000, 2_000);

    private final Strain strain = new Strain();
    private long nowMillis;

    @Test
    void oneStallOrALittleLatenessChangesNothing() {
        tick(1, 10_000);
        assertThat(paces()).isEqualTo(PLANNED);
        tick(100, 20);
        assertThat(paces()).isEqualTo(PLANNED);
    }

    @Test
    void lateTicksHalveTheReportsForAWhileAndForLongerIfTheyComeBack() {
        tick(10, 100);
        assertThat(paces()).isEqualTo(RELIEVED);
        tick(Strain.FIRST_RELIEF_MILLIS / 100 + 10, 0);
        assertThat(paces()).isEqualTo(PLANNED);

        tick(10, 100);
        tick(Strain.FIRST_RELIEF_MILLIS / 100 + 10, 0);
        assertThat(paces()).isEqualTo(RELIEVED);
        tick(Strain.FIRST_RELIEF_MILLIS / 100, 0);
        assertThat(paces()).isEqualTo(PLANNED);
    }

    @Test
    void onlyUnderStrainIsWorkFollowedByARestWhichIsShort() {
        strain.worked(nowMillis - 60, nowMillis);
        assertThat(strain.wantsRest(nowMillis)).isFalse();

        tick(10, 100);
        strain.worked(nowMillis - 60, nowMillis);
        assertThat(strain.wantsRest(nowMillis + 119)).isTrue();
        assertThat(strain.wantsRest(nowMillis + 120)).isFalse();
        strain.worked(nowMillis - 9_000, nowMillis);
        assertThat(strain.wantsRest(nowMillis + 250)).isFalse();
    }

    private void tick(int times, int lateMillis) {
        for (int tick = 0; tick < times; tick++) {
            long plannedMillis = nowMillis + 100;
            nowMillis = plannedMillis + lateMillis;
            strain.ticked(plannedMillis, nowMillis);
        }
    }

    private List<Integer> paces() {
        return strain.paced(Setpoints.newBuilder().addAllPaceMs(PLANNED).build(), nowMillis)
                .getPaceMsList();
    }
}
