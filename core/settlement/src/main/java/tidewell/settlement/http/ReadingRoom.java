package tidewell.settlement.http;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tidewell.settlement.ledger.Tail;
import tidewell.settlement.query.ReadAhead;
import tidewell.web.HttpException;
import tidewell.web.identity.Identity;

/**
 * The memory of the queries that are open, at work or not. A client may keep a query open for hours by reading slowly, so
 * an identity's further query gets in only if it leaves as much free as that identity then holds.
 */
final class ReadingRoom {
    /** Open or waiting. Each has one of the node's places for requests, of which others need some too. */
    static final int MAX_QUERIES_OF_IDENTITY = 64;

    /** So that two identities can read, however small the heap is for the pool. */
    private static final int ALWAYS_ADMITTED = 2;

    /** A decoded block is at most the rows of a full segment of a small pool. */
    private static final long SCAN_BYTES = (8L << 20) + ReadAhead.MAX_BLOCKS * (5L << 20);

    /** Names, a statement's sums, and the index of a draft. */
    private static final long BYTES_PER_UNIT = 1 << 10;

    /** A segment and the tail of the largest shard, fetched and decoded. */
    private static final long SHARD_BYTES = 192L << 20;

    /** A row group with long names, in buffers that grow by doubling. */
    private static final long PARQUET_BYTES = 96L << 20;

    private final long maxBytes;
    private final Duration patience;
    private final List<Place> places = new ArrayList<>();

    /** One query's part. */
    final class Place implements AutoCloseable {
        private final Identity reader;
        private long bytes;

        private Place(Identity reader) {
            this.reader = reader;
        }

        /** Waits until the query fits. */
        void reserve(long wantedBytes) throws InterruptedException {
            long giveUpNanos = System.nanoTime() + patience.toNanos();
            synchronized (ReadingRoom.this) {
                while (!fits(reader, wantedBytes)) {
                    long leftNanos = giveUpNanos - System.nanoTime();
                    if (leftNanos <= 0) {
                        throw HttpException.unavailable(
                                "this node's memory for queries is in use: try again, or ask another node");
                    }
                    TimeUnit.NANOSECONDS.timedWait(ReadingRoom.this, leftNanos);
                }
                bytes = wantedBytes;
            }
        }

        @Override
        public void close() {
            synchronized (ReadingRoom.this) {
                places.remove(this);
                ReadingRoom.this.notifyAll();
            }
        }
    }

    ReadingRoom(long maxBytes, Duration patience) {
        this.maxBytes = maxBytes;
        this.patience = patience;
    }

    /** About the most that a query of this log holds at once. The tail is parsed, and then sorted into blocks. */
    static long bytesToRead(Tail tail, boolean parquet) {
        return SCAN_BYTES
                + 2 * tail.bytes()
                + BYTES_PER_UNIT * tail.units().size()
                + (tail.settings().getShardsCount() > 0 ? SHARD_BYTES : 0)
                + (parquet ? PARQUET_BYTES : 0);
    }

    synchronized Place enter(Identity reader) {
        if (places.stream().filter(place -> place.reader.equals(reader)).count() >= MAX_QUERIES_OF_IDENTITY) {
            throw HttpException.unavailable(
                    reader + " has " + MAX_QUERIES_OF_IDENTITY + " queries on this node: wait for one to end");
        }
        places.add(new Place(reader));
        return places.getLast();
    }

    private boolean fits(Identity reader, long wantedBytes) {
        List<Place> open = places.stream().filter(place -> place.bytes > 0).toList();
        long freeBytes = maxBytes - wantedBytes - sum(open);
        long ownBytes =
                sum(open.stream().filter(place -> place.reader.equals(reader)).toList());
        return ownBytes == 0 ? freeBytes >= 0 || open.size() < ALWAYS_ADMITTED : freeBytes >= ownBytes + wantedBytes;
    }

    private static long sum(List<Place> some) {
        return some.stream().mapToLong(place -> place.bytes).sum();
    }
}
