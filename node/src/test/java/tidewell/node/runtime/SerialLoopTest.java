package tidewell.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SerialLoopTest {
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    private SerialLoop loop() {
        return new SerialLoop("test", failure::complete);
    }

    @Test
    void aStoppedLoopsTimersKeepNothingInMemory() {
        var stopped = new SerialLoop("stopped");
        WeakReference<?> state = heldByATimer(stopped);
        stopped.stop(() -> {});

        System.gc();
        assertThat(state.refersTo(null)).isTrue();
    }

    private static WeakReference<?> heldByATimer(SerialLoop owner) {
        var state = new StringBuilder();
        owner.schedule(state::trimToSize, 3_600_000);
        return new WeakReference<>(state);
    }

    @Test
    void tasksRunOneAtATimeAndInTheOrderOfEachSender() {
        int each = 20_000;
        SerialLoop loop = loop();
        List<Integer> ran = new ArrayList<>();
        IntStream.range(0, 4)
                .mapToObj(sender -> CompletableFuture.runAsync(
                        () -> IntStream.range(sender * each, (sender + 1) * each)
                                .forEach(task -> loop.execute(() -> ran.add(task))),
                        Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
        loop.stop(() -> {});

        assertThat(failure).isNotDone();
        IntStream.range(0, 4)
                .forEach(sender -> assertThat(ran.stream().filter(task -> task / each == sender))
                        .hasSize(each)
                        .isSorted());
    }

    @Test
    void loopsThatAreStuckHoldUpNeitherTheTasksNorTheTimersOfAnother() throws InterruptedException {
        var gate = new Semaphore(0);
        var stuck = new CountDownLatch(40);
        IntStream.range(0, 40)
                .forEach(_ -> loop().execute(() -> {
                    stuck.countDown();
                    gate.acquireUninterruptibly();
                }));
        stuck.await();
        var ran = new CountDownLatch(2);
        SerialLoop other = loop();
        other.execute(ran::countDown);
        other.schedule(ran::countDown, 50);

        assertThat(ran.await(30, TimeUnit.SECONDS)).isTrue();
        gate.release(40);
    }

    @Test
    void aTimerIsNeverEarlyAndDoesNotWaitForALaterOne() {
        SerialLoop loop = loop();
        loop.schedule(() -> {}, TimeUnit.HOURS.toMillis(1));
        var fired = new CompletableFuture<Long>();
        long startNanos = System.nanoTime();
        loop.schedule(() -> fired.complete(System.nanoTime()), 30);

        assertThat(fired.join() - startNanos).isGreaterThanOrEqualTo(TimeUnit.MILLISECONDS.toNanos(30));
    }

    @Test
    void aTaskThatThrowsIsTheLast() {
        SerialLoop loop = loop();
        List<String> ran = new ArrayList<>();
        loop.execute(() -> {
            loop.execute(() -> ran.add("queued"));
            throw new IllegalStateException("a bug");
        });
        assertThat(failure.join()).hasMessage("a bug");
        loop.stop(() -> ran.add("last"));

        assertThat(ran).isEmpty();
    }
}
