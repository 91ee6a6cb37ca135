package tidewell.dispatch.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.overload.CpuStrain.Work;
import tidewell.protocol.log.Setpoints;

class CpuStrainTest {
    private static final List<Integer> PLANNED = List.of(0, 1_000, 2_000);
    private static final List<Integer> HALVED = List.of(1_000, 2_000, 2_000);
    private static final List<Integer> PROVING = List.of(2_000, 2_000, 2_000);
    private static final List<Integer> SLOWEST = List.of(4_000, 4_000, 4_000);

    private final CpuStrain strain = new CpuStrain();
    private final LoadShedder shedder = new LoadShedder(() -> strain, new TriageTurn(() -> new PoolTriage(strain)));
    private long nowMillis;

    @Test
    void whileTargetsArePromptLateTicksCostReportsAlone() {
        tick(40, 100);
        assertThat(paces()).isEqualTo(PROVING);
        tick(40, 650);
        assertThat(paces()).isEqualTo(SLOWEST);
        assertThat(strain.shed(nowMillis)).doesNotContain(Work.REVISIONS);

        tick(3, 700);
        assertThat(strain.shed(nowMillis)).containsExactly(Work.values());
    }

    /** Or it would hand its pools over just as they recover. */
    @Test
    void aNodeStopsAskingForReliefBeforeItStopsShedding() {
        tick(40, 300);
        assertThat(strain.staysStarved(nowMillis)).isTrue();

        tick(15, 0);
        assertThat(strain.isStarved(nowMillis)).isTrue();
        assertThat(strain.staysStarved(nowMillis)).isFalse();
    }

    /** Or it would inherit what it has just been relieved of. */
    @Test
    void aNodeIsKnownToBeSlowAtOnceAndForAMinuteAfter() {
        tick(40, 300);
        assertThat(strain.rememberedLateMillis(nowMillis)).isGreaterThan(40);

        tickFor(60_000, 150);
        tickFor(40_000, 10);
        assertThat(strain.rememberedLateMillis(nowMillis)).isGreaterThan(15);
    }

    @Test
    void aNodeThatHasCaughtUpAfterAPauseIsNotSlow() {
        tickFor(120_000, 4);
        tickFor(10_000, 1_000);
        tickFor(20_000, 4);
        assertThat(strain.rememberedLateMillis(nowMillis)).isLessThan(10);
    }

    private void tickFor(long millis, long lateMillis) {
        for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis += 100) {
            strain.ticked(nowMillis - lateMillis, nowMillis, 1);
        }
    }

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
        strain.expectLateTargets(Long.MAX_VALUE);
        for (; nowMillis < 1_000; nowMillis += 10) {
            strain.ticked(nowMillis - 300, nowMillis, 500);
        }
        assertThat(strain.shed(nowMillis)).containsExactly(Work.values());
    }

    @Test
    void aNodeThatCatchesUpAfterEachBurstOfTargetsShedsNoRevisionsEvenAfterAnOverload() {
        strain.expectLateTargets(Long.MAX_VALUE);
        for (; nowMillis < 30_000; nowMillis += 2) {
            strain.ticked(nowMillis - 300, nowMillis, 300);
        }
        assertThat(strain.shed(nowMillis)).contains(Work.REVISIONS);

        for (; nowMillis < 90_000; nowMillis += 2) {
            strain.ticked(nowMillis - (nowMillis % 2_000 < 500 ? 250 : 0), nowMillis, 300);
            if (nowMillis > 40_000) {
                assertThat(strain.shed(nowMillis)).doesNotContain(Work.REVISIONS);
            }
        }
    }

    @Test
    void revisionsComeBackWithinTenSecondsHoweverOftenTheyWereShed() {
        strain.expectLateTargets(Long.MAX_VALUE);
        for (int overload = 0; overload < 8; overload++) {
            tick(20, 100);
            assertThat(strain.shed(nowMillis)).contains(Work.REVISIONS);
            tick(100, 0);
            assertThat(strain.shed(nowMillis)).doesNotContain(Work.REVISIONS);
        }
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
        strain.expectLateTargets(Long.MAX_VALUE);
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
        strain.expectLateTargets(Long.MAX_VALUE);
        tick(10, 100);
        assertThat(paces()).isEqualTo(SLOWEST);
        tick(CpuStrain.FIRST_DEEP_RELIEF_MILLIS / 100, 0);
        assertThat(paces()).isEqualTo(HALVED);
        tick((CpuStrain.FIRST_RELIEF_MILLIS - CpuStrain.FIRST_DEEP_RELIEF_MILLIS) / 100 + 10, 0);
        assertThat(paces()).isEqualTo(PLANNED);

        tick(10, 100);
        tick(CpuStrain.FIRST_DEEP_RELIEF_MILLIS / 100, 0);
        assertThat(paces()).isEqualTo(SLOWEST);
        tick(CpuStrain.FIRST_RELIEF_MILLIS / 100, 0);
        assertThat(paces()).isEqualTo(HALVED);
        tick(CpuStrain.FIRST_RELIEF_MILLIS / 100, 0);
        assertThat(paces()).isEqualTo(PLANNED);
    }

    @Test
    void onlyUnderStrainIsWorkFollowedByARestWhichIsShort() {
        shedder.worked(nowMillis - 60, nowMillis);
        assertThat(shedder.wantsRest(nowMillis)).isFalse();

        tick(10, 100);
        shedder.worked(nowMillis - 60, nowMillis);
        assertThat(shedder.wantsRest(nowMillis + 119)).isTrue();
        assertThat(shedder.wantsRest(nowMillis + 120)).isFalse();

        shedder.worked(nowMillis - 9_000, nowMillis);
        assertThat(shedder.wantsRest(nowMillis + 250)).isFalse();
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
        return shedder.revised(planned.build(), nowMillis).getPaceMsList();
    }
}
