package tidewell.node.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;

/**
 * Lets the heap grow only while the collector marks too often. G1 sizes it after each marking by what is in use, garbage
 * included, so a fixed share of free space either enlarges it every time or keeps a large node marking without a pause.
 */
public final class HeapGrowth {
    static final long RARE_MILLIS = 60_000;

    /** A small heap is marked in a tenth of a second, and its machine is more often short of memory than of processor. */
    static final long SMALL_BYTES = 1L << 30;

    static final long RARE_IF_SMALL_MILLIS = 20_000;

    private static final long LOOK_MILLIS = 1_000;
    private static final String FREE_PERCENT = "MinHeapFreeRatio";

    private final Clock clock;
    private final LongSupplier markings;
    private final LongSupplier heapBytes;
    private final Consumer<Boolean> allow;
    private long markingsSeen;
    private long markedMillis;

    HeapGrowth(Clock clock, LongSupplier markings, LongSupplier heapBytes, Consumer<Boolean> allow) {
        this.clock = clock;
        this.markings = markings;
        this.heapBytes = heapBytes;
        this.allow = allow;
        markedMillis = clock.nowMillis();
    }

    /** Once for each process. With another collector than G1 it does nothing. */
    public static void govern() {
        var loop = new SerialLoop("sizing the heap");
        var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        String growing = jvm.getVMOption(FREE_PERCENT).getValue();
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            if (collector.getName().equals("G1 Concurrent GC")) {
                new HeapGrowth(
                                new ProcessClock(),
                                collector::getCollectionCount,
                                Runtime.getRuntime()::totalMemory,
                                allowed -> jvm.setVMOption(FREE_PERCENT, allowed ? growing : "0"))
                        .keepLooking(loop);
            }
        }
    }

    void keepLooking(Loop loop) {
        long count = markings.getAsLong();
        if (count != markingsSeen) {
            markingsSeen = count;
            markedMillis = clock.nowMillis();
        }
        long rareMillis = heapBytes.getAsLong() < SMALL_BYTES ? RARE_IF_SMALL_MILLIS : RARE_MILLIS;
        allow.accept(clock.nowMillis() - markedMillis < rareMillis);
        loop.schedule(() -> keepLooking(loop), LOOK_MILLIS);
    }
}
