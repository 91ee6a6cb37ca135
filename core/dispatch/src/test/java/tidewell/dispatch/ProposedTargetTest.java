package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.planner.model.Outlook;
import tidewell.protocol.log.Notice;

/** The planner is aimed at a target before the log has it, which on slow links is for long. */
class ProposedTargetTest {
    private final Bench bench = new Bench();

    @Test
    void itsLackIsNotToldOfTheTargetBefore() {
        bench.run(16_000);
        bench.answer(0, 1, 50_000);
        bench.run(2_000);
        bench.heard.clear();

        bench.committing = false;
        bench.node(0).offer(2, 900_000, 0);
        bench.node(0).planner.lapse = new Outlook.Shortfall(851_000, "too few units");
        bench.run(800);

        assertThat(bench.heard)
                .singleElement()
                .returns(1L, Notice::getSeq)
                .returns(Notice.Kind.UNCONFIRMED, Notice::getKind)
                .returns(1_000L, Notice::getWatts);
    }
}
