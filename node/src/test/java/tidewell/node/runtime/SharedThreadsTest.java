package tidewell.node.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void aLongQueueOfShortJobsGetsNoMoreThreadsThanCores() throws InterruptedException {
        var nanos = new AtomicLong();
        var shared = new SharedThreads("test", Thread.ofPlatform().daemon().factory(), 2, nanos::get);
        var gate = new CompletableFuture<Void>();
        var started = new Semaphore(0);
        for (int i = 0; i < 10; i++) {
            shared.schedule(
                    () -> {
                        started.release();
                        gate.join();
                    },
                    0);
        }
        started.acquire();
        nanos.set(MILLISECONDS.toNanos(10));
        started.acquire();
        nanos.set(MILLISECONDS.toNanos(90));
        assertThat(started.tryAcquire(200, MILLISECONDS)).isFalse();

        nanos.set(MILLISECONDS.toNanos(200));
        assertThat(started.tryAcquire(30, TimeUnit.SECONDS))
                .as("once they seem stuck")
                .isTrue();
        gate.complete(null);
    }

    @Test
    void aLateBurstGetsAThreadForEachCoreWithNoFurtherWait() throws InterruptedException {
        var nanos = new AtomicLong();
        var shared = new SharedThreads("test", Thread.ofPlatform().daemon().factory(), 4, nanos::get);
        var gate = new CompletableFuture<Void>();
        var started = new CountDownLatch(4);
        for (int i = 0; i < 10; i++) {
            shared.schedule(
                    () -> {
                        started.countDown();
                        gate.join();
                    },
                    0);
        }

        nanos.set(MILLISECONDS.toNanos(4));

        assertThat(started.await(30, TimeUnit.SECONDS)).isTrue();
        gate.complete(null);
    }

    @ParameterizedTest
    @CsvSource({"1, PPPrrr", "300, PrPPrr"})
    void routineJobsGiveWayUntilTheyAreOverdue(long lateMillis, String order) throws InterruptedException {
        var nanos = new AtomicLong();
        var processor = new CompletableFuture<Void>();
        ThreadFactory slow = work -> Thread.ofPlatform().daemon().unstarted(() -> {
            processor.join();
            work.run();
        });
        var shared = new SharedThreads("test", slow, 1, nanos::get);
        var ran = new LinkedBlockingQueue<String>();
        for (int i = 0; i < 3; i++) {
            shared.scheduleRoutine(
                    () -> {
                        nanos.addAndGet(5);
                        ran.add("r");
                    },
                    0);
        }
        nanos.set(MILLISECONDS.toNanos(lateMillis));
        for (int i = 0; i < 3; i++) {
            shared.schedule(
                    () -> {
                        nanos.addAndGet(2);
                        ran.add("P");
                    },
                    0);
        }
        processor.complete(null);

        for (int i = 0; i < order.length(); i++) {
            assertThat(ran.take()).isEqualTo(order.substring(i, i + 1));
        }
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
