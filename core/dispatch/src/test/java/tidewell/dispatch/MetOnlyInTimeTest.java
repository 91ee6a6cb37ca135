package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.dispatch.notices.RepeatNumbers;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.ShortfallSize;
import tidewell.protocol.log.Notice;

/** A replica that cannot date a target closely takes no power for proof that may have come after its deadline. */
class MetOnlyInTimeTest {
    private static final Outlook DOUBT = new Outlook.Unconfirmed(30_000, "not shown");

    private final Bench bench =
            new Bench(Bench.POOL.toBuilder().setKeepTargetMs(120_000).build());

    @Test
    void notWhenTheProcessThatProposedItIsGone() {
        Bench.Node late = catchUpOnATargetOfSixSecondsAgo();
        late.planner.zeroSinceMillis = late.nowMillis() + 1_000;
        bench.run(15_000);

        assertThat(kinds()).contains(Notice.Kind.UNCONFIRMED).doesNotContain(Notice.Kind.MET, Notice.Kind.RESTORED);
    }

    @Test
    void norDoesSuchPowerRuleItOutOrBoundItsLack() {
        Bench.Node late = catchUpOnAnOldTargetAfter(16_000);
        bench.node(1).paused = false;
        var lack = new ShortfallSize(30_000, 20_000, 40_000, late.nowMillis());
        late.planner.outlook = new Outlook.Shortfall(lack, "the units do not get there by the deadline");
        bench.elect(2);
        bench.run(8_000);

        assertThat(late.notices)
                .filteredOn(RepeatNumbers::isVerdict)
                .isNotEmpty()
                .noneMatch(notice -> notice.getKind() == Notice.Kind.SHORT || notice.hasLeastW());
    }

    @Test
    void norDoesItsCorridorPutOffTheNextWarning() {
        Bench.Node late = catchUpOnATargetOfSixSecondsAgo();
        late.planner.halfway = true;
        bench.run(12_000);

        List<Long> micros = late.notices.stream()
                .filter(notice -> !RepeatNumbers.isVerdict(notice))
                .map(Notice::getRaisedUs)
                .toList();
        long beforeMicros = bench.time.wallMicros() - 12_000_000;
        for (long atMicros : micros) {
            assertThat(atMicros - beforeMicros).isLessThanOrEqualTo(4_000_000);
            beforeMicros = atMicros;
        }
        assertThat(micros).hasSizeGreaterThan(2);
    }

    @Test
    void notWhenItWasLongOnItsWayToTheCoordinator() {
        reachAForwardedTargetAfter(4_100);
        assertThat(kinds()).contains(Notice.Kind.UNCONFIRMED).doesNotContain(Notice.Kind.MET);
    }

    @Test
    void butPowerThatSurelyCameInTimeStillProvesIt() {
        reachAForwardedTargetAfter(2_000);
        assertThat(kinds()).contains(Notice.Kind.MET);
    }

    @Test
    void aMetSaysIfNoTargetCameAPeriodBeforeIt() {
        int seq = 0;
        for (int gapMillis : List.of(2_000, 2_000, 6_000, 2_000, 2_000)) {
            bench.node(0).offer(++seq, 0, 0);
            bench.run(gapMillis);
        }

        assertThat(bench.node(0).verdicts)
                .filteredOn(notice -> notice.getKind() == Notice.Kind.MET)
                .extracting(Notice::getTimeUnconfirmed)
                .containsExactly(true, false, false, true, false);
    }

    /** The readings come after the deadline. */
    private void reachAForwardedTargetAfter(int millis) {
        bench.delayMillis = 400;
        bench.run(30_000);
        bench.nodes.forEach(node -> node.planner.outlook = DOUBT);
        bench.node(1).offer(1, 0, 0);
        bench.run(6_000);
        bench.node(0).planner.zeroSinceMillis = bench.node(0).nowMillis() - 6_000 + millis;
        bench.run(10_000);
    }

    private Bench.Node catchUpOnATargetOfSixSecondsAgo() {
        return catchUpOnAnOldTargetAfter(500);
    }

    /** It is then left alone. */
    private Bench.Node catchUpOnAnOldTargetAfter(int millisSinceItsStart) {
        bench.node(2).cutOff = true;
        bench.nodes.forEach(node -> node.planner.outlook = node.planner.lapse = DOUBT);
        bench.answer(0, 1, 0);
        bench.node(0).paused = true;
        bench.run(5_500);
        Bench.Node late = bench.restartBehind(2);
        late.planner.outlook = late.planner.lapse = DOUBT;
        late.logHeldUp = true;
        bench.run(millisSinceItsStart);
        late.logHeldUp = false;
        bench.run(10);
        bench.node(1).paused = true;
        return late;
    }

    private List<Notice.Kind> kinds() {
        return bench.heard.stream().map(Notice::getKind).toList();
    }

    /** Its {@code seq} shows that it may have been due 3 s before it came. */
    @Test
    void notIfItWasHeldUpOnItsWayToTheFirstNode() {
        assertNotMet(3, 7_000, 2_000);
    }

    private void assertNotMet(long seq, int afterTheFirstMillis, int reachedInMillis) {
        bench.answer(0, 1, 30_000);
        bench.run(afterTheFirstMillis);
        bench.node(0).planner.outlook = DOUBT;
        bench.node(0).planner.zeroSinceMillis = bench.node(0).nowMillis() + reachedInMillis;
        bench.answer(0, seq, 0);
        bench.run(8_000);

        assertThat(bench.heard)
                .filteredOn(notice -> notice.getSeq() == seq)
                .isNotEmpty()
                .noneMatch(notice -> notice.getKind() == Notice.Kind.MET);
    }

    @Test
    void aNewReplicaGetsSuchABunchBeforeItHasAppliedThePoolsSettings() {
        Bench.Node empty = bench.restartEmpty(2);
        bench.run(1_000);
        bench.answer(0, 1, 30_000);
        bench.node(0).offer(2, 0, 500);
        bench.run(100);
        empty.logHeldUp = false;
        bench.run(1_000);

        assertThat(empty.status().epoch()).isEqualTo(2);
    }

    /** The second and third were due 2 and 4 s after the first. */
    @ParameterizedTest
    @CsvSource({"3700, 1100, 2", "3700, 2500, 3", "2000, 2300, 2"})
    void norIfTwoWereHeldUpTogether(int heldMillis, int reachedInMillis, long lateSeq) {
        bench.answer(0, 1, 30_000);
        bench.run(2_000 + heldMillis);
        bench.node(0).planner.outlook = DOUBT;
        bench.node(0).planner.zeroSinceMillis = bench.node(0).nowMillis() + reachedInMillis;
        bench.answer(0, 2, 0);
        bench.run(50);
        bench.answer(0, 3, 0);
        bench.run(8_000);

        assertThat(bench.heard)
                .filteredOn(notice -> notice.getSeq() == lateSeq)
                .isNotEmpty()
                .noneMatch(notice -> notice.getKind() == Notice.Kind.MET);
    }

    @Test
    void evenForLessThanAPeriod() {
        assertNotMet(2, 3_900, 2_400);
    }
}
