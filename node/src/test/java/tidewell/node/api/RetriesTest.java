package tidewell.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;

class RetriesTest {
    private final Retries retries = new Retries();
    private final List<CompletableFuture<Answer>> attempts = new ArrayList<>();

    private CompletableFuture<Answer> offer(String pool, long seq, long watts) {
        return retries.merge(pool, new Offer(seq, watts, 0), () -> {
            attempts.add(new CompletableFuture<>());
            return attempts.getLast();
        });
    }

    @Test
    void retriesGoOnAsOneAndGetNoAnswerThatIsOlderThanThey() {
        var first = offer("north", 1, 5);
        var later = List.of(offer("north", 1, 5), offer("north", 1, 5), offer("north", 1, 5));
        assertThat(attempts).hasSize(1);

        attempts.getFirst().complete(new Answer.Accepted(1));
        assertThat(first).isCompletedWithValue(new Answer.Accepted(1));
        assertThat(later).noneMatch(CompletableFuture::isDone);

        attempts.getLast().complete(new Answer.Unknown("cut off"));
        assertThat(attempts).hasSize(2);
        assertThat(later).map(CompletableFuture::resultNow).containsOnly(new Answer.Unknown("cut off"));

        assertThat(offer("north", 1, 5)).isNotDone();
        assertThat(attempts).hasSize(3);
    }

    @Test
    void anotherPoolSeqOrValueWaitsForNothing() {
        var offers = List.of(offer("north", 1, 5), offer("south", 1, 5), offer("north", 2, 5), offer("north", 1, 6));

        assertThat(attempts).hasSameSizeAs(offers);
    }
}
