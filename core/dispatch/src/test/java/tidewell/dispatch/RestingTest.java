package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.dispatch.host.Answer;

class RestingTest {
    private final Bench bench = new Bench();

    private int messagesInTwoSeconds() {
        bench.node(2).received.clear();
        bench.run(2_000);
        return bench.node(2).received.size();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anIdlePoolSaysLittleStaysReadyAndTakesATargetAtOnce(int asked) {
        bench.run(17_000);
        assertThat(messagesInTwoSeconds()).isEqualTo(2 * 5);
        assertThat(bench.nodes)
                .allMatch(node -> node.replica.status().orElseThrow().ready());

        long offeredMillis = bench.time.nowMillis();
        assertThat(bench.answer(asked, 1, 5_000)).isInstanceOf(Answer.Accepted.class);

        assertThat(bench.time.nowMillis() - offeredMillis).isLessThan(10);
        assertThat(messagesInTwoSeconds()).isBetween(2 * 19, 2 * 23);
    }
}
