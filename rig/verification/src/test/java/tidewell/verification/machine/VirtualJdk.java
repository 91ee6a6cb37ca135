package tidewell.verification.machine;

import static tidewell.verification.machine.Program.current;

import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.NamedParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.BaseStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The JDK's time, threads, chance and HTTP client, as those of the {@link Program} that calls. A wait with no limit needs none. */
public final class VirtualJdk {
    private VirtualJdk() {}

    @Replaces(System.class)
    public static long nanoTime() {
        return current().nowMillis() * 1_000_000;
    }

    @Replaces(System.class)
    public static long currentTimeMillis() {
        return current().wallMicros() / 1_000;
    }

    @Replaces(Instant.class)
    public static Instant now() {
        return Instant.EPOCH.plus(current().wallMicros(), ChronoUnit.MICROS);
    }

    @Replaces(Thread.class)
    public static void sleep(Duration time) throws InterruptedException {
        var woken = new CountDownLatch(1);
        current().after(time, woken::countDown);
        woken.await();
    }

    @Replaces(Thread.class)
    public static void sleep(long millis) throws InterruptedException {
        sleep(Duration.ofMillis(millis));
    }

    @Replaces(LockSupport.class)
    public static void parkNanos(long nanos) {
        Thread waiter = Thread.currentThread();
        if (waiter.isVirtual()) {
            current().after(Duration.ofNanos(nanos), () -> LockSupport.unpark(waiter));
            LockSupport.park();
        } else {
            Objects.requireNonNull(current().atWork).holdUp(nanos / 1_000);
        }
    }

    @Replaces({Future.class, CompletableFuture.class})
    public static <T> T get(Future<T> answer, long time, TimeUnit unit)
            throws InterruptedException, ExecutionException, TimeoutException {
        boolean done = answer.isDone()
                || inTime(time, unit, () -> {
                            try {
                                answer.get();
                            } catch (ExecutionException failed) {
                                // It is thrown below.
                            }
                            return true;
                        })
                        .isPresent();
        if (!done) {
            throw new TimeoutException();
        }
        return answer.get();
    }

    @Replaces(BlockingQueue.class)
    public static <T> @Nullable T poll(BlockingQueue<T> queue, long time, TimeUnit unit) throws InterruptedException {
        return inTime(time, unit, queue::take).orElse(null);
    }

    @Replaces(CountDownLatch.class)
    public static boolean await(CountDownLatch latch, long time, TimeUnit unit) throws InterruptedException {
        return inTime(time, unit, () -> {
                    latch.await();
                    return true;
                })
                .isPresent();
    }

    @Replaces(Semaphore.class)
    public static boolean tryAcquire(Semaphore places, long time, TimeUnit unit) throws InterruptedException {
        return inTime(time, unit, () -> {
                    places.acquire();
                    return true;
                })
                .isPresent();
    }

    private interface Wait<T> {
        T end() throws InterruptedException;
    }

    /** An alarm interrupts a wait that has no limit. */
    private static <T> Optional<T> inTime(long time, TimeUnit unit, Wait<T> wait) throws InterruptedException {
        Thread waiter = Thread.currentThread();
        if (!waiter.isVirtual()) {
            throw new IllegalStateException("a loop's task must not wait");
        }
        var rang = new CompletableFuture<Boolean>();
        current().after(Duration.ofNanos(unit.toNanos(time)), () -> {
            if (rang.complete(true)) {
                waiter.interrupt();
            }
        });
        try {
            return Optional.of(wait.end());
        } catch (InterruptedException interrupted) {
            if (!rang.isDone()) {
                throw interrupted;
            }
            return Optional.empty();
        } finally {
            if (!rang.complete(false)) {
                var _ = Thread.interrupted();
            }
        }
    }

    @Replaces(CompletableFuture.class)
    public static <T> CompletableFuture<T> orTimeout(CompletableFuture<T> answer, long time, TimeUnit unit) {
        return current().within(Duration.ofNanos(unit.toNanos(time)), answer);
    }

    @Replaces(CompletableFuture.class)
    public static <T> CompletableFuture<T> completeOnTimeout(
            CompletableFuture<T> answer, T otherwise, long time, TimeUnit unit) {
        return current().within(Duration.ofNanos(unit.toNanos(time)), answer, otherwise);
    }

    @Replaces(CompletableFuture.class)
    public static Executor delayedExecutor(long time, TimeUnit unit) {
        return task -> current().after(Duration.ofNanos(unit.toNanos(time)), task);
    }

    @Replaces(Thread.class)
    public static Thread startVirtualThread(Runnable work) {
        return current().thread(work);
    }

    @Replaces({Thread.Builder.class, Thread.Builder.OfPlatform.class, Thread.Builder.OfVirtual.class})
    public static Thread start(Thread.Builder unused, Runnable work) {
        return current().thread(work);
    }

    @Replaces(Executors.class)
    public static ExecutorService newFixedThreadPool(int count, ThreadFactory unused) {
        return new ThreadForEach();
    }

    @Replaces(Stream.class)
    public static BaseStream<?, ?> parallel(Stream<?> items) {
        return items;
    }

    @Replaces(IntStream.class)
    public static IntStream parallel(IntStream items) {
        return items;
    }

    @Replaces(LongStream.class)
    public static LongStream parallel(LongStream items) {
        return items;
    }

    @Replaces(Runtime.class)
    public static int availableProcessors(Runtime unused) {
        return 8;
    }

    @Replaces(Runtime.class)
    public static long maxMemory(Runtime unused) {
        return 8L << 30;
    }

    @Replaces({ThreadLocalRandom.class, SecureRandom.class})
    public static long nextLong(RandomGenerator unused) {
        return current().random().nextLong();
    }

    @Replaces(SecureRandom.class)
    public static void nextBytes(SecureRandom unused, byte[] bytes) {
        current().random().nextBytes(bytes);
    }

    @Replaces(KeyPairGenerator.class)
    public static KeyPair generateKeyPair(KeyPairGenerator keys) throws GeneralSecurityException {
        var seeded = SecureRandom.getInstance("SHA1PRNG");
        seeded.setSeed(current().random().nextLong() | 1);
        keys.initialize(NamedParameterSpec.ED25519, seeded);
        return keys.generateKeyPair();
    }

    @Replaces(HttpClient.Builder.class)
    public static HttpClient build(HttpClient.Builder unused) {
        return new WebClient(current());
    }

    /** Each file that is no log's comes into being by a rename, so that is where a full disk refuses it. */
    @Replaces(Files.class)
    public static Path move(Path from, Path to, CopyOption... options) throws IOException {
        current().computer.drive.needRoomFor(to);
        return Files.move(from, to, options);
    }
}
