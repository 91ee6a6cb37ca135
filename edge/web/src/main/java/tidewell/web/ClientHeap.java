package tidewell.web;

import io.netty.channel.Channel;
import java.util.EnumMap;
import java.util.Map;

/**
 * The heap that clients of all kinds hold together. Each kind has a limit of its own, which it can reach while the others
 * are modest. Those limits add up to more than the heap, so a kind gets more only while the sum allows it too.
 */
public final class ClientHeap {
    public static final ClientHeap OF_THE_PROCESS =
            new ClientHeap(Runtime.getRuntime().maxMemory());

    private static final double SHARE_OF_ALL = 9.0 / 16;

    /** A kind can always have this much, so that no other shuts it out. */
    private static final double SURE_SHARE = 1.0 / 32;

    public enum Kind {
        LINKS,
        KEPT_FOR_LINKS,
        CONNECTIONS,
        UPLOADS,
        READING
    }

    private final long heapBytes;
    private final Map<Kind, Long> bytesByKind = new EnumMap<>(Kind.class);
    private long allBytes;

    ClientHeap(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    public synchronized boolean hasRoom(Kind kind, long bytes) {
        return allBytes + bytes <= SHARE_OF_ALL * heapBytes
                || bytesByKind.getOrDefault(kind, 0L) + bytes <= SURE_SHARE * heapBytes;
    }

    /** @param bytes negative for what is given back */
    public synchronized void add(Kind kind, long bytes) {
        bytesByKind.merge(kind, bytes, Long::sum);
        allBytes += bytes;
    }

    /** Until the connection is closed. */
    public void addFor(Channel channel, Kind kind, long bytes) {
        add(kind, bytes);
        var _ = channel.closeFuture().addListener(_ -> add(kind, -bytes));
    }
}
