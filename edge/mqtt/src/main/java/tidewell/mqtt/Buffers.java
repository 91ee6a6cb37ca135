package tidewell.mqtt;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The memory that all clients together hold in unfinished packets and unread messages. Past the limit, those go that
 * have held the most for the longest. A healthy client's buffers empty many times a second, so it is the last.
 */
final class Buffers {
    /** One buffer of one connection. Any thread may call it. */
    interface Holder {
        long heldBytes();

        void evict();
    }

    private record Holding(long bytes, long sinceMillis) {}

    private final long maxBytes;
    private final LongSupplier clockMillis;
    private final Map<Holder, Holding> holdings = new HashMap<>();
    private long totalBytes;

    Buffers(long maxBytes, LongSupplier clockMillis) {
        this.maxBytes = maxBytes;
        this.clockMillis = clockMillis;
    }

    synchronized void update(Holder holder) {
        recount(holder);
        if (totalBytes > maxBytes) {
            makeRoom();
        }
    }

    synchronized void release(Holder holder) {
        Holding old = holdings.remove(holder);
        totalBytes -= old == null ? 0 : old.bytes();
    }

    private void recount(Holder holder) {
        Holding old = holdings.get(holder);
        release(holder);
        long bytes = holder.heldBytes();
        if (bytes > 0) {
            holdings.put(holder, new Holding(bytes, old == null ? clockMillis.getAsLong() : old.sinceMillis()));
            totalBytes += bytes;
        }
    }

    /** It frees a quarter, so that it is seldom needed. Unsent bytes leave without a word, so all are counted again. */
    private void makeRoom() {
        List.copyOf(holdings.keySet()).forEach(this::recount);
        long nowMillis = clockMillis.getAsLong();
        var worstFirst = holdings.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparingLong(held -> -held.bytes() * (nowMillis - held.sinceMillis() + 1))))
                .map(Map.Entry::getKey)
                .toList();
        for (Holder holder : worstFirst) {
            if (totalBytes <= maxBytes - maxBytes / 4) {
                return;
            }
            release(holder);
            holder.evict();
        }
    }
}
