package tidewell.web;

import java.util.concurrent.TimeUnit;

/**
 * When each request of a connection reached this machine, at the earliest. The kernel dates only the last bytes. So a
 * request that lay in the socket with another behind it counts from the one before it. Only the socket's thread uses this.
 */
final class Arrivals {
    /** It is final once the read that brought it is over. */
    static final class Arrival {
        private long nanos;

        private Arrival(long nanos) {
            this.nanos = nanos;
        }

        long millisAgo() {
            return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
        }
    }

    /** A read that has bytes this soon after it was asked for may have found them waiting. */
    private static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private Arrival newest = new Arrival(System.nanoTime());
    private long earlierReadsNanos = newest.nanos;
    private boolean sameRead;

    /** @param askedNanos when the socket was asked for the bytes that end its head */
    Arrival ofRequest(long millisSinceData, long askedNanos) {
        long lastBytesNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(millisSinceData);
        if (!sameRead) {
            earlierReadsNanos = newest.nanos;
        } else if (lastBytesNanos - askedNanos < PROMPT_NANOS) {
            newest.nanos = Math.min(newest.nanos, earlierReadsNanos);
        }
        sameRead = true;
        newest = new Arrival(lastBytesNanos);
        return newest;
    }

    void readEnded() {
        sameRead = false;
    }
}
