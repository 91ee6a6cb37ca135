package tidewell.node.iec104;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ClusterPlantTest {
    private final CompletableFuture<Optional<String>> cutOff = completedFuture(Optional.of("cut off"));
    private final CompletableFuture<Optional<String>> later = new CompletableFuture<>();

    @Test
    void aReadyReplicaCountsOverOneThatAnswersSooner() {
        var best = ClusterPlant.best(List.of(cutOff, later), "ready"::equals);
        later.complete(Optional.of("ready"));
        assertThat(best.join()).contains("ready");
    }

    /** The other call ends when its patience does, so that much time has then passed for the first too. */
    @Test
    void aFirstReplyIsAwaitedForLongerThanABetterOne() {
        var far = new CompletableFuture<Optional<String>>();
        var best = ClusterPlant.best(List.of(far), "ready"::equals);
        var _ = ClusterPlant.best(List.of(later, cutOff), "ready"::equals)
                .thenRun(() -> far.complete(Optional.of("ready")));
        assertThat(best.join()).contains("ready");
    }

    @Test
    void anotherCountsWhenNoReadyOneAnswers() {
        assertThat(ClusterPlant.best(List.of(later, cutOff), "ready"::equals).join())
                .contains("cut off");
    }
}
