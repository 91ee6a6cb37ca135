package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.Strain.Work;
import tidewell.protocol.log.Setpoints;

class StrainTest {
    private static final List<Integer> PLANNED = List.of(0, 1_000, 2_000);
    private static final List<Integer> HALVED = List.of(1_000, 2_000, 2_000);
    private static final List<Integer> SLOWEST = List.of(4_000, 4_000, 4_000);

    private final Strain strain = new Strain();
    private final Relief relief = new Relief(() -> strain, new Turn(() -> new Triage(strain)));
    private long nowMillis;

    @Test
    void oneStallOrALittleLatenessChangesNothing() {
        tick(1, 10_000);
        assertThat(strain.shed(nowMillis)).isEmpty();

        tick(100, 20);
        assertThat(strain.shed(nowMillis)).isEmpty();
        assertThat(paces()).isEqualTo(PLANNED);
    }

    @Test
    void aNodeThatDoesNotCatchUpShedsAllWithinASecond() {
        for (; nowMillis < 1_000; nowMillis += 10) {
            strain.ticked(nowMillis - 300, nowMillis, 500);
        }
        assertThat(strain.shed(nowMillis)).containsExactly(Work.values());
    }

    @Test
    void aNodeStaysStarvedBetweenTicksThatAreSecondsLate() {
        for (; !strain.sheds(Work.REVISIONS, nowMillis); strain.ticked(nowMillis - 3_050, nowMillis, 1)) {
            nowMillis += 3_450;
        }
        assertThat(strain.shed(nowMillis + 3_449)).containsExactly(Work.values());
    }

    @Test
    void threeRoundsThatAreEachOverASecondLateShedAll() {
        for (int round = 0; round < 3; round++) {
            nowMillis += 1_600;
            strain.ticked(nowMillis - 1_200, nowMillis, 2);
        }
        assertThat(strain.shed(nowMillis)).containsExactly(Work.values());
    }

    @Test
    void workGivesWayInAFixedOrder() {
        var seen = new ArrayList<List<Work>>();
        for (int lateMillis = 0; lateMillis < 80; lateMillis++) {
            tick(5, lateMillis);
            seen.add(strain.shed(nowMillis));
        }

        assertThat(seen.stream().distinct())
                .containsExactly(
                        List.of(),
                        List.of(Work.READING),
                        List.of(Work.READING, Work.SEALING),
                        List.of(Work.READING, Work.SEALING, Work.REPORTS),
                        List.of(Work.READING, Work.SEALING, Work.REPORTS, Work.REVISIONS));
    }

    @Test
    void lateTicksHalveTheReports() {
        tick(40, 50);

        assertThat(paces()).isEqualTo(HALVED);
    }

    @Test
    void laterOnesCutThemFurtherForAWhileAndForLongerIfTheyComeBack() {
        tick(10, 100);
        assertThat(paces()).isEqualTo(SLOWEST);
        tick(Strain.FIRST_DEEP_RELIEF_MILLIS / 100, 0);
        assertThat(paces()).isEqualTo(HALVED);
        tick((Strain.FIRST_RELIEF_MILLIS - Strain.FIRST_DEEP_RELIEF_MILLIS) / 100 + 10, 0);
        assertThat(paces()).isEqualTo(PLANNED);

        tick(10, 100);
        tick(Strain.FIRST_DEEP_RELIEF_MILLIS / 100, 0);
        assertThat(paces()).isEqualTo(SLOWEST);
        tick(Strain.FIRST_RELIEF_MILLIS / 100, 0);
        assertThat(paces()).isEqualTo(HALVED);
        tick(Strain.FIRST_RELIEF_MILLIS / 100, 0);
        assertThat(paces()).isEqualTo(PLANNED);
    }

    @Test
    void onlyUnderStrainIsWorkFollowedByARestWhichIsShort() {
        relief.worked(nowMillis - 60, nowMillis);
        assertThat(relief.wantsRest(nowMillis)).isFalse();

        tick(10, 100);
        relief.worked(nowMillis - 60, nowMillis);
        assertThat(relief.wantsRest(nowMillis + 119)).isTrue();
        assertThat(relief.wantsRest(nowMillis + 120)).isFalse();

        relief.worked(nowMillis - 9_000, nowMillis);
        assertThat(relief.wantsRest(nowMillis + 250)).isFalse();
    }

    private void tick(int times, int lateMillis) {
        for (int tick = 0; tick < times; tick++) {
            long plannedMillis = nowMillis + 100;
            nowMillis = plannedMillis + lateMillis;
            strain.ticked(plannedMillis, nowMillis, 1);
        }
    }

    private List<Integer> paces() {
        var planned = Setpoints.newBuilder().addAllSlots(List.of(0, 1, 2)).addAllPaceMs(PLANNED);
        return relief.revised(planned.build(), nowMillis).getPaceMsList();
    }
}
