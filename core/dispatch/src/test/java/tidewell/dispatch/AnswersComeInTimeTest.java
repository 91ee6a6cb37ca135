package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.host.Answer;

/** A running node answers within 3 s, and with a refusal where it can. */
class AnswersComeInTimeTest {
    private final Bench bench = new Bench();

    @Test
    void aRetryThatWaitsForASlowLog() {
        bench.answer(0, 1, 50_000);
        bench.readMillis = 5_000;

        List<Answer> answers = bench.node(0).offer(1, 50_000, 0);
        bench.run(2_900);

        assertThat(answers).singleElement().isInstanceOf(Answer.Unknown.class);
    }

    @Test
    void aNodeThatHearsTheOthersButIsNotHeardRefuses() {
        bench.node(1).mute = true;
        bench.run(1_450);

        assertThat(bench.answer(1, 1, 50_000)).isInstanceOf(Answer.Refused.class);
    }
}
