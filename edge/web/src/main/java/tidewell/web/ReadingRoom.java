package tidewell.web;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import tidewell.web.ClientHeap.Kind;
import tidewell.web.identity.Identity;

/**
 * The memory that open queries hold. A client may keep a query open for hours by reading slowly, so
 * an identity's further query gets in only if it leaves as much free as that identity then holds.
 */
public final class ReadingRoom {
    /** Open or waiting. Each has one of the node's places for requests, of which others need some too. */
    static final int MAX_QUERIES_OF_IDENTITY = 64;

    /** So that two identities can read, however small the heap is for the pool. */
    private static final int ALWAYS_ADMITTED = 2;

    /** Nobody tells this room when other kinds of client give memory back. */
    private static final long LOOK_AGAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ClientHeap heap;
    private final long maxBytes;
    private final Duration patience;
    private final List<Place> places = new ArrayList<>();
    /** In the order of their coming. */
    private final List<Place> waiting = new ArrayList<>();

    /** One query's part. */
    public final class Place implements AutoCloseable {
        private final Identity reader;
        private long bytes;
        private long wantedBytes;

        private Place(Identity reader) {
            this.reader = reader;
        }

        /** Waits until the query fits. */
        public void reserve(long wantedBytes) throws InterruptedException {
            reserve(wantedBytes, () -> false);
        }

        /** The same, unless its client hangs up. One that tries again and again would keep all behind it waiting. */
        public void reserve(long wantedBytes, BooleanSupplier hungUp) throws InterruptedException {
            synchronized (ReadingRoom.this) {
                this.wantedBytes = wantedBytes;
                waiting.add(this);
                try {
                    awaitTurn(hungUp);
                } finally {
                    waiting.remove(this);
                    ReadingRoom.this.notifyAll();
                }
                settle(wantedBytes);
            }
        }

        void reserveNow(long wantedBytes) {
            synchronized (ReadingRoom.this) {
                if (!fits(reader, wantedBytes)) {
                    throw full();
                }
                settle(wantedBytes);
            }
        }

        /** What it really holds takes the place of the estimate. */
        void settle(long heldBytes) {
            synchronized (ReadingRoom.this) {
                heap.add(Kind.READING, heldBytes - bytes);
                bytes = heldBytes;
                ReadingRoom.this.notifyAll();
            }
        }

        private void awaitTurn(BooleanSupplier hungUp) throws InterruptedException {
            long giveUpNanos = System.nanoTime() + patience.toNanos();
            while (!isNext()) {
                long leftNanos = giveUpNanos - System.nanoTime();
                if (leftNanos <= 0 || hungUp.getAsBoolean()) {
                    throw full();
                }
                TimeUnit.NANOSECONDS.timedWait(ReadingRoom.this, Math.min(leftNanos, LOOK_AGAIN_NANOS));
            }
        }

        /** It passes only those that do not fit, and none of its own identity that is due. */
        private boolean isNext() {
            return fits(reader, wantedBytes)
                    && waiting.subList(0, waiting.indexOf(this)).stream()
                            .noneMatch(earlier -> fits(earlier.reader, earlier.wantedBytes)
                                    || (earlier.reader.equals(reader) && earlier.isDue()));
        }

        /** It would fit but for queries that came after it. More of those could keep it out for ever. */
        private boolean isDue() {
            return fitsBeside(places.subList(0, places.indexOf(this)), reader, wantedBytes);
        }

        @Override
        public void close() {
            synchronized (ReadingRoom.this) {
                places.remove(this);
                settle(0);
            }
        }
    }

    public ReadingRoom(long maxBytes, Duration patience) {
        this(maxBytes, patience, ClientHeap.OF_THE_PROCESS);
    }

    ReadingRoom(long maxBytes, Duration patience, ClientHeap heap) {
        this.heap = heap;
        this.maxBytes = maxBytes;
        this.patience = patience;
    }

    public synchronized Place enter(Identity reader) {
        if (places.stream().filter(place -> place.reader.equals(reader)).count() >= MAX_QUERIES_OF_IDENTITY) {
            throw HttpException.unavailable(
                    reader + " has " + MAX_QUERIES_OF_IDENTITY + " queries on this node: wait for one to end");
        }
        places.add(new Place(reader));
        return places.getLast();
    }

    private static HttpException full() {
        return HttpException.unavailable("this node's memory for queries is in use: try again, or ask another node");
    }

    private boolean fits(Identity reader, long wantedBytes) {
        return fitsBeside(places, reader, wantedBytes);
    }

    /** As if all but these had ended. */
    private boolean fitsBeside(List<Place> others, Identity reader, long wantedBytes) {
        List<Place> open = others.stream().filter(place -> place.bytes > 0).toList();
        long freeBytes = maxBytes - wantedBytes - sum(open);
        long ownBytes =
                sum(open.stream().filter(place -> place.reader.equals(reader)).toList());
        long endedBytes = sum(places) - sum(open);
        boolean fits = freeBytes >= (ownBytes == 0 ? 0 : ownBytes + wantedBytes)
                && heap.hasRoom(Kind.READING, wantedBytes - endedBytes);
        return fits || (ownBytes == 0 && open.size() < ALWAYS_ADMITTED);
    }

    private static long sum(List<Place> some) {
        return some.stream().mapToLong(place -> place.bytes).sum();
    }
}
