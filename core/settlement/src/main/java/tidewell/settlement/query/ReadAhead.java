package tidewell.settlement.query;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Decodes a few blocks ahead of their reader on other threads, and hands them over in order. */
public final class ReadAhead<T> {
    /** All scans share these, so that half the cores are always left to dispatch. */
    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

    public static final int MAX_BLOCKS = 2 * THREADS;
    private static final ExecutorService DECODERS = Executors.newFixedThreadPool(
            THREADS, Thread.ofPlatform().name("archive-decoder-", 0).daemon().factory());

    private static final ScopedValue<ExecutorService> OTHER_DECODERS = ScopedValue.newInstance();

    private record Awaited<T>(Future<T> result, Scan.Visitor<T> visitor) {}

    private final Deque<Awaited<T>> awaited = new ArrayDeque<>();

    /** For a command on a machine of its own. Whatever this thread reads meanwhile is decoded on {@link Parallel#allCores}. */
    public static <R> R onAllCores(ScopedValue.CallableOp<R, IOException> reading) throws IOException {
        return ScopedValue.where(OTHER_DECODERS, Parallel.allCores()).call(reading);
    }

    public void add(Callable<T> decoding, Scan.Visitor<T> visitor) throws IOException {
        if (awaited.size() == MAX_BLOCKS) {
            handOver();
        }
        awaited.add(new Awaited<>(OTHER_DECODERS.orElse(DECODERS).submit(decoding), visitor));
    }

    public void finish() throws IOException {
        while (!awaited.isEmpty()) {
            handOver();
        }
    }

    private void handOver() throws IOException {
        Awaited<T> next = awaited.remove();
        next.visitor().visit(Parallel.result(next.result()));
    }
}
