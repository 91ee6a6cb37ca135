package tidewell.desk.record.http;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import tidewell.settlement.Document;
import tidewell.settlement.ledger.LedgerTail;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.query.ReadAhead;
import tidewell.settlement.segment.DamageException;
import tidewell.web.HttpException;
import tidewell.web.ReadingRoom;
import tidewell.web.identity.Identity;

/**
 * Lets a few queries work at a time, so that long scans leave cores and memory to dispatch. A query gives up its turn
 * whenever it writes, so one whose client reads slowly keeps no other waiting, and a long one takes turns.
 */
final class Readers {
    private static final int MAX_AT_WORK = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);
    private static final int HEAP_PER_READ_BYTE = 4;

    private static final int BYTES_PER_TURN = 256 << 10;
    private static final Duration TURN_WAIT = Duration.ofSeconds(60);

    /** A decoded block is at most the rows of a full segment of a small pool. */
    private static final long SCAN_BYTES = (8L << 20) + ReadAhead.MAX_BLOCKS * (5L << 20);

    /** Names, a statement's sums, and the index of a draft. */
    private static final long BYTES_PER_UNIT = 1 << 10;

    /** A segment and the tail of the largest shard, fetched and decoded. */
    private static final long SHARD_BYTES = 192L << 20;

    /** A row group with long names, in buffers that grow by doubling. */
    private static final long PARQUET_BYTES = 96L << 20;

    /** A day's power and its bounds, by tenths of a second. */
    private static final long CURVES_BYTES = 112L << 20;

    interface Query {
        void read(LedgerView view) throws IOException;
    }

    interface Answer {
        void write(OutputStream out) throws IOException, InterruptedException;
    }

    private final ReadingRoom room = new ReadingRoom(Runtime.getRuntime().maxMemory() / HEAP_PER_READ_BYTE, TURN_WAIT);
    private final Semaphore turns = new Semaphore(MAX_AT_WORK, true);

    private final QueryPace pace;

    Readers(QueryPace pace) {
        this.pace = pace;
    }

    /** About the most that a query of this log holds at once. The tail is parsed, and then sorted into blocks. */
    static long bytesToRead(LedgerTail tail, String path) {
        return SCAN_BYTES
                + 2 * tail.bytes()
                + BYTES_PER_UNIT * tail.units().size()
                + (tail.settings().getShardsCount() > 0 ? SHARD_BYTES : 0)
                + (path.equals(Document.PARQUET.path()) ? PARQUET_BYTES : 0)
                + (Stream.of(Document.STATEMENT, Document.OWNERS, Document.ENERGY, Document.SERIES)
                                .map(Document::path)
                                .anyMatch(path::equals)
                        ? CURVES_BYTES
                        : 0);
    }

    /** {@code bytes} is the memory that the answer needs. */
    void run(Identity reader, BooleanSupplier hungUp, long bytes, OutputStream client, Answer answer)
            throws IOException, InterruptedException {
        try (var place = room.enter(reader)) {
            place.reserve(bytes, hungUp);
            enter(turns);
            try {
                var out = new BufferedOutputStream(betweenTurns(client, pace.begin()), BYTES_PER_TURN);
                answer.write(out);
                out.flush();
            } finally {
                turns.release();
            }
        }
    }

    private static void enter(Semaphore limit) throws InterruptedException {
        if (!limit.tryAcquire(TURN_WAIT.toMillis(), TimeUnit.MILLISECONDS)) {
            throw HttpException.unavailable("this node is busy with other queries: try again, or ask another node");
        }
    }

    private OutputStream betweenTurns(OutputStream client, long firstMillis) {
        return new OutputStream() {
            private long begunMillis = firstMillis;

            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                pace.workedSince(begunMillis);
                turns.release();
                try {
                    client.write(bytes, offset, length);
                    begunMillis = pace.begin();
                } catch (InterruptedException stopping) {
                    Thread.currentThread().interrupt();
                    throw new InterruptedIOException("the node is stopping");
                } finally {
                    turns.acquireUninterruptibly();
                }
            }
        };
    }

    static void read(LedgerView view, Query query) throws IOException {
        try {
            query.read(view);
        } catch (DamageException damage) {
            view.report(damage);
            throw HttpException.unavailable(
                    damage.getMessage() + "; it is being fetched from a peer: try again, or ask another node");
        }
    }
}
