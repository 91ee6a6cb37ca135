package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.dispatch.host.Answer;
import tidewell.protocol.log.Notice;

class LostProposalTest {
    private final Bench bench = new Bench();

    @Test
    void theTargetThatGetsItsEpochIsJudgedLikeAnyOther() {
        bench.answer(0, 1, 10_000);
        bench.run(500);
        bench.committing = false;
        bench.node(1).logHeldUp = bench.node(2).logHeldUp = true;
        bench.node(0).offer(2, 20_000, 0);
        bench.run(10);
        bench.loseUncommitted();
        bench.committing = true;
        bench.node(1).logHeldUp = bench.node(2).logHeldUp = false;
        bench.elect(0);
        bench.run(2_000);
        bench.elect(1);
        bench.run(2_000);
        bench.node(1).verdicts.clear();

        assertThat(bench.answer(1, 3, 30_000)).isEqualTo(new Answer.Accepted(2));
        bench.run(1_000);

        assertThat(bench.node(1).verdicts)
                .filteredOn(notice -> notice.getSeq() == 3)
                .extracting(Notice::getKind)
                .containsExactly(Notice.Kind.MET);
    }
}
