package tidewell.node.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.dispatch.host.Answer;

@Timeout(30)
class ForwardingTest {
    private static final Answer ACCEPTED = new Answer.Accepted(7);
    private static final Answer UNKNOWN = new Answer.Unknown("no answer");
    private static final Answer UNAVAILABLE = new Answer.Refused(Answer.Cause.UNAVAILABLE, "cut off");
    private static final Answer CONFLICT = new Answer.Refused(Answer.Cause.CONFLICT, "outdated");

    private final List<Integer> asked = new ArrayList<>();

    private Answer forward(Answer... answers) throws InterruptedException {
        return Forwarding.ask(IntStream.range(0, answers.length).boxed().toList(), node -> {
            asked.add(node);
            return completedFuture(answers[node]);
        });
    }

    @Test
    void itAsksOnUntilOneCanHelp() throws InterruptedException {
        assertThat(forward(UNAVAILABLE, ACCEPTED, UNKNOWN)).isEqualTo(ACCEPTED);
        assertThat(asked).containsExactly(0, 1);
    }

    @Test
    void aRefusalOfTheTargetItselfIsFinal() throws InterruptedException {
        assertThat(forward(CONFLICT, ACCEPTED)).isEqualTo(CONFLICT);
        assertThat(asked).containsExactly(0);
    }

    @Test
    void itSaysRefusedOnlyIfEveryAttemptWas() throws InterruptedException {
        assertThat(forward(UNAVAILABLE, UNAVAILABLE)).isEqualTo(UNAVAILABLE);
        assertThat(forward(UNKNOWN, UNAVAILABLE)).isEqualTo(UNKNOWN);
        assertThat(forward(UNAVAILABLE, UNKNOWN, CONFLICT)).isEqualTo(UNKNOWN);
    }

    @Test
    void aReplicaThatIsPausedDoesNotHoldTheTargetUp() throws InterruptedException {
        assertThat(Forwarding.ask(
                        List.of(0, 1), node -> node == 0 ? new CompletableFuture<>() : completedFuture(ACCEPTED)))
                .isEqualTo(ACCEPTED);
    }

    @Test
    void everyAnswerSurvivesTheTripBetweenNodes() {
        assertThat(List.of(ACCEPTED, UNKNOWN, UNAVAILABLE, CONFLICT))
                .allSatisfy(answer -> assertThat(Reply.of(answer).toAnswer()).isEqualTo(answer));
    }
}
