package tidewell.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SharedThreadsTest {
    private final AtomicInteger threadsAskedFor = new AtomicInteger();

    @Test
    void lateJobsStartNoMoreThreadsWhileOneWaitsForTheProcessor() throws InterruptedException {
        var processor = new CompletableFuture<Void>();
        var shared = new SharedThreads("test", work -> {
            threadsAskedFor.incrementAndGet();
            return Thread.ofPlatform().daemon().unstarted(() -> {
                processor.join();
                work.run();
            });
        });
        var ran = new CountDownLatch(20);
        for (int i = 0; i < 20; i++) {
            shared.schedule(ran::countDown, 0);
            Thread.sleep(5);
        }

        assertThat(threadsAskedFor).hasValueLessThanOrEqualTo(1);
        processor.complete(null);
        assertThat(ran.await(30, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void aThreadThatTheSystemRefusesLosesNoJob() throws InterruptedException {
        var shared = new SharedThreads("test", work -> {
            if (threadsAskedFor.incrementAndGet() <= 2) {
                throw new OutOfMemoryError("unable to create native thread");
            }
            return Thread.ofPlatform().daemon().unstarted(work);
        });
        var ran = new CountDownLatch(1);
        shared.schedule(ran::countDown, 0);

        assertThat(ran.await(30, TimeUnit.SECONDS)).isTrue();
    }
}
