package tidewell.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.protocol.kinds.KindFinding;

class FindingsTest {
    private static KindFinding.Builder found(String log, double deadSeconds) {
        return KindFinding.newBuilder()
                .setMaker("m1")
                .setLog(log)
                .setMoves(20)
                .setDeadS((float) deadSeconds)
                .setTauS(1)
                .setLinearShare(0.5f)
                .setDamping(0.75f);
    }

    private static Findings of(KindFinding.Builder... found) {
        return Findings.NONE.with(
                List.of(found).stream().map(KindFinding.Builder::build).toList());
    }

    @Test
    void aNewPoolStartsFromWhatTwoOthersAgreeOn() {
        assertThat(of(found("a", 1), found("b", 1.1).setMoves(50)).knownTo("new", "m1", 0))
                .hasValueSatisfying(known -> assertThat(known.getDeadS()).isEqualTo(1.1f));
    }

    @Test
    void whatOnePoolAloneHasFoundServesOnlyItAndItsShards() {
        Findings findings = of(found("a", 1), found("b", 4));

        assertThat(findings.knownTo("new", "m1", 0)).isEmpty();
        assertThat(findings.knownTo(Shards.group("a", 2), "m1", 0))
                .contains(found("a", 1).build());
    }

    @Test
    void aBadFitIsOutvotedHoweverManyMovesItRestsOn() {
        Findings findings = of(found("a", 1), found("b", 1), found("bad", 4).setMoves(9_000));

        assertThat(List.of("new", "bad"))
                .allSatisfy(log -> assertThat(
                                findings.knownTo(log, "m1", 0).orElseThrow().getDeadS())
                        .isEqualTo(1));
    }

    @Test
    void soIsASleepThatOnlyOnePoolHasSeen() {
        Findings findings = of(found("a", 1).setWakeS(30).setMoves(90), found("b", 1));

        assertThat(findings.knownTo("new", "m1", 0).orElseThrow().getWakeS()).isZero();
    }

    @Test
    void aChangeOfFirmwareIsFollowed() {
        Findings findings = of(found("a", 1), found("b", 1), found("a", 3), found("b", 3));

        assertThat(findings.knownTo("new", "m1", 0).orElseThrow().getDeadS()).isEqualTo(3);
    }

    @Test
    void theSameFitAgainOrARoughOneIsNoNews() {
        assertThat(of(found("a", 1))
                        .newsAmong(List.of(
                                found("a", 1.1).setMoves(30).build(),
                                found("a", 3).setMoves(4).build())))
                .isEmpty();
    }

    @Test
    void whatCannotBeTrueIsNotKept() {
        assertThat(of(
                                found("a", Double.NaN),
                                found("b", 1).setTauS(0),
                                found("c", 1).setWakeS(-1))
                        .all())
                .isEmpty();
    }

    @Test
    void aThousandPoolsAndMakersFitIntoABoundedSize() {
        List<KindFinding> found = IntStream.range(0, 1_000)
                .boxed()
                .flatMap(pool -> IntStream.range(0, 300)
                        .mapToObj(maker ->
                                found("p" + pool, 1).setMaker("m" + maker).build()))
                .toList();

        Findings findings = Findings.NONE.with(found);

        assertThat(findings.all()).hasSize(Findings.MOST_KINDS * Findings.MOST_LOGS);
        assertThat(findings.newsAmong(found)).isEmpty();
    }
}
