package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.planner.model.Outlook;
import tidewell.protocol.log.Notice;

/** Once the meters show the pool on its target again, the warning that stood is ended with a restored. */
class RestoredAlwaysComesTest {
    private static final Outlook DERATED = new Outlook.Shortfall(20_000, "derated");

    private static List<Notice.Kind> heardFromAll(Bench bench) {
        return bench.nodes.stream()
                .flatMap(node -> node.verdicts.stream())
                .map(Notice::getKind)
                .distinct()
                .toList();
    }

    @Test
    void alsoIfTheTargetThatEndsTheShortfallWasFirstInDoubt() {
        var bench = new Bench();
        bench.node(0).planner.outlook = DERATED;
        bench.answer(0, 1, 50_000);
        bench.run(2_000);

        // Some silent units still hold their setpoints, so this one is unconfirmed at once, and then met.
        bench.node(0).planner.outlook = new Outlook.Met();
        bench.node(0).planner.heldWatts = 5_000;
        bench.answer(0, 2, 50_000);
        bench.node(0).planner.heldWatts = 0;
        for (int seq = 3; seq < 30; seq++) {
            bench.run(2_000);
            bench.answer(0, seq, 50_000);
        }

        assertThat(heardFromAll(bench)).contains(Notice.Kind.SHORT, Notice.Kind.MET, Notice.Kind.RESTORED);
    }

    @Test
    void withItsSeqAlsoFromAFollowerThatIsBehind() {
        var bench = new Bench();
        bench.node(0).planner.outlook = DERATED;
        bench.answer(0, 1, 50_000);
        bench.run(2_000);

        bench.node(1).logHeldUp = true;
        bench.node(0).planner.outlook = new Outlook.Met();
        bench.answer(0, 17, 50_000);
        bench.run(500);

        assertThat(bench.node(1).verdicts.getLast())
                .returns(Notice.Kind.RESTORED, Notice::getKind)
                .returns(17L, Notice::getSeq);
    }

    @Test
    void butNotForAnOldTargetOnTheProofOfANewerOne() {
        var bench = new Bench(Bench.POOL.toBuilder().setKeepTargetMs(120_000).build());
        bench.answer(0, 1, 50_000);
        bench.run(16_000);
        bench.nodes.forEach(node -> node.planner.lapse = DERATED);
        bench.run(4_000);

        bench.node(1).logHeldUp = true;
        bench.node(0).planner.outlook = new Outlook.Unconfirmed(1_000, "late");
        bench.answer(0, 2, 30_000);
        bench.node(0).planner.lapse = null;
        bench.run(12_000);

        assertThat(bench.heard)
                .filteredOn(notice -> notice.getKind() == Notice.Kind.RESTORED)
                .extracting(Notice::getSeq)
                .containsOnly(2L);
    }

    /** The proofs are good enough to end the warnings, so they must be good enough to say so. */
    @Test
    void withinTwoDeadlinesAlsoIfTheMetersAreLate() {
        var bench = new Bench(Bench.POOL.toBuilder().setKeepTargetMs(120_000).build());
        bench.answer(0, 1, 50_000);
        bench.run(16_000);
        bench.nodes.forEach(node -> node.planner.lapse = DERATED);
        bench.run(7_000);

        bench.nodes.forEach(node -> {
            node.planner.lapse = null;
            node.planner.proofAgeMillis = 2_700;
        });
        int warnings = bench.node(0).notices.size();
        bench.run(8_000);

        assertThat(bench.node(0).notices).as("no further warning").hasSize(warnings);
        assertThat(heardFromAll(bench)).contains(Notice.Kind.SHORT, Notice.Kind.RESTORED);
    }
}
