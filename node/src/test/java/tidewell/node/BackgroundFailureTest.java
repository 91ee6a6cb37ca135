package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.node.runtime.SerialLoop;
import tidewell.protocol.Background;
import tidewell.protocol.Loop;
import tidewell.web.Json;

class BackgroundFailureTest {
    @Test
    void whateverDiesInTheBackgroundIsCriticalWithItsCause(@TempDir Path folder) throws Exception {
        try (var cluster = new TestCluster(folder, 1, null);
                var timer = Executors.newSingleThreadScheduledExecutor()) {
            cluster.start(0);
            var runs = new CountDownLatch(3);
            Runnable repeated = Background.task("a timer", () -> {
                runs.countDown();
                throw new UnsatisfiedLinkError("no library");
            });

            var _ = timer.scheduleWithFixedDelay(repeated, 0, 1, TimeUnit.MILLISECONDS);
            Thread.ofPlatform().name("worker-7").start(() -> fail("in a thread"));
            new SerialLoop("a loop").execute(() -> fail("in a loop"));
            Background.watch("a future", CompletableFuture.runAsync(() -> fail("in a future")));

            assertThat(runs.await(10, TimeUnit.SECONDS)).as("the timer goes on").isTrue();
            Eventually.holds(
                    "all four are shown", () -> criticalFindings(cluster).size() == 4);
            assertThat(String.join("\n", criticalFindings(cluster)))
                    .contains(
                            "(a timer): java.lang.UnsatisfiedLinkError: no library",
                            "(worker): java.lang.IllegalStateException: in a thread",
                            "(a loop): java.lang.IllegalStateException: in a loop",
                            "(a future): java.lang.IllegalStateException: in a future");
        }
    }

    @Test
    void aRoundThatFailsDoesNotEndANodesLoop(@TempDir Path folder) throws Exception {
        try (var cluster = new TestCluster(folder, 1, null)) {
            cluster.start(0);
            Loop loop = cluster.node(0).core().loop("a poll");
            var next = new CountDownLatch(1);

            loop.execute(() -> fail("in a round"));
            loop.execute(next::countDown);

            assertThat(next.await(30, TimeUnit.SECONDS)).as("the next round").isTrue();
            assertThat(criticalFindings(cluster)).singleElement().asString().contains("(a poll)");
        }
    }

    private static void fail(String where) {
        throw new IllegalStateException(where);
    }

    private static List<String> criticalFindings(TestCluster cluster) throws Exception {
        return Json.MAPPER
                .readTree(cluster.send(0, "GET", "/v1/status", "text/plain", "").body())
                .path("findings")
                .valueStream()
                .map(Object::toString)
                .filter(finding -> finding.contains("critical") && finding.contains("background task"))
                .toList();
    }
}
