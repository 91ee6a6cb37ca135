package tidewell.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class StartWatchTest {
    private final ByteArrayOutputStream log = new ByteArrayOutputStream();
    private final CountDownLatch ended = new CountDownLatch(1);

    @Test
    void aStartThatHangsEndsTheProcessAndLeavesEveryStack() throws Exception {
        try (var _ = watch(Duration.ofMillis(20))) {
            ended.await();
        }

        assertThat(log.toString(UTF_8)).contains("start hangs", "aStartThatHangsEndsTheProcess", "thread start-watch");
    }

    @Test
    void aStartThatSpinsIsEndedToo() {
        try (var _ = watch(Duration.ofMillis(20))) {
            while (ended.getCount() > 0) {
                Thread.onSpinWait();
            }
        }

        assertThat(log.toString(UTF_8)).contains("aStartThatSpinsIsEndedToo");
    }

    @Test
    void aStartThatEndsIsLeftAlone() throws Exception {
        watch(Duration.ofDays(1)).close();

        Eventually.holds(
                "the watch is over",
                () -> Thread.getAllStackTraces().keySet().stream()
                        .noneMatch(thread -> thread.getName().equals("start-watch")));
        assertThat(ended.getCount()).isOne();
    }

    private StartWatch watch(Duration lookGap) {
        return new StartWatch(lookGap, new PrintStream(log, true, UTF_8), ended::countDown);
    }
}
