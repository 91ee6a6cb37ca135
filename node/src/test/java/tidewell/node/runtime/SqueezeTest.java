package tidewell.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import tidewell.node.Eventually;

@Isolated
class SqueezeTest {
    @Test
    void itFillsTheThreadsYetStopsNoLoopAndEndsWhenItIsClosed() throws Exception {
        try (var squeeze = new Squeeze()) {
            squeeze.start();
            Eventually.holds("all threads sleep", () -> sleepers() >= SharedThreads.MOST_AT_WORK);

            assertThat(CompletableFuture.supplyAsync(() -> true, new SerialLoop("other"))
                            .get())
                    .isTrue();
        }
        Eventually.holds("none sleeps", () -> sleepers() == 0);
    }

    private static long sleepers() {
        return Thread.getAllStackTraces().values().stream()
                .filter(stack ->
                        Stream.of(stack).anyMatch(frame -> frame.getClassName().equals(Squeeze.class.getName())))
                .count();
    }
}
