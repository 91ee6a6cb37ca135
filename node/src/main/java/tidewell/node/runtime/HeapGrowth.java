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

    private static final long LOOK_MILLIS = 1_000;
    private static final String FREE_PERCENT = "MinHeapFreeRatio";

    private final Clock clock;
    private final LongSupplier markings;
    private final Consumer<Boolean> allow;
    private long markingsSeen;
    private long markedMillis;

    HeapGrowth(Clock clock, LongSupplier markings, Consumer<Boolean> allow) {
        this.clock = clock;
        this.markings = markings;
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
        allow.accept(clock.nowMillis() - markedMillis < RARE_MILLIS);
        loop.schedule(() -> keepLooking(loop), LOOK_MILLIS);
    }
}
