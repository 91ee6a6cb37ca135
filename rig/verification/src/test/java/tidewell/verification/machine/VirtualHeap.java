package tidewell.verification.machine;

import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import tidewell.web.ClientHeap;
import tidewell.web.VirtualServer;

/** The product counts its clients' heap for a whole JVM, which here has the nodes of many runs. So each program gets its own count. */
public final class VirtualHeap {
    private static final Map<Program, ClientHeap> HEAPS = Collections.synchronizedMap(new WeakHashMap<>());

    private VirtualHeap() {}

    @Replaces(ClientHeap.class)
    public static boolean hasRoom(ClientHeap shared, ClientHeap.Kind kind, long bytes) {
        return own().hasRoom(kind, bytes);
    }

    @Replaces(ClientHeap.class)
    public static void add(ClientHeap shared, ClientHeap.Kind kind, long bytes) {
        own().add(kind, bytes);
    }

    private static ClientHeap own() {
        return HEAPS.computeIfAbsent(Program.current(), _ -> VirtualServer.emptyHeap());
    }
}
