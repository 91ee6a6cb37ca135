package tidewell.settlement.query;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Decodes a few blocks ahead of their reader on other threads, and hands them over in order. */
final class ReadAhead {
    /** All scans share these, so that half the cores are always left to dispatch. */
    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

    private static final int MAX_BLOCKS = 2 * THREADS;
    private static final ExecutorService DECODERS = Executors.newFixedThreadPool(
            THREADS, Thread.ofPlatform().name("archive-decoder-", 0).daemon().factory());

    private record Awaited(Future<Slice> slice, Scan.Visitor<Slice> visitor) {}

    private final Deque<Awaited> awaited = new ArrayDeque<>();

    void add(Part part, int block, Scan.Visitor<Slice> visitor) throws IOException {
        if (awaited.size() == MAX_BLOCKS) {
            handOver();
        }
        awaited.add(new Awaited(DECODERS.submit(() -> part.slice(block)), visitor));
    }

    void finish() throws IOException {
        while (!awaited.isEmpty()) {
            handOver();
        }
    }

    private void handOver() throws IOException {
        Awaited next = awaited.remove();
        try {
            next.visitor().visit(next.slice().get());
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the query was given up");
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure.getCause());
        }
    }
}
