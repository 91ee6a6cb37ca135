package tidewell.drill.local;

import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import tidewell.drill.support.WallClock;

/** Measures what a node uses of the processor, and then holds it to a share of that. One thread at a time uses it. */
final class Throttle {
    private static final Duration LOOK_GAP = Duration.ofMillis(1);

    private final LocalNode node;
    private final long measuredFromNanos = System.nanoTime();
    private long lastCpuNanos;
    private double neededCores;

    Throttle(LocalNode node) {
        this.node = node;
        usedNanos();
    }

    /** Ends the measuring, and says what it found. */
    String measure() {
        neededCores = usedNanos() / (double) (System.nanoTime() - measuredFromNanos);
        return String.format(Locale.ROOT, "node %d used %.2f cores", node.id(), neededCores);
    }

    void hold(double share, long untilMicros) throws IOException, InterruptedException {
        var ration = new Ration(share * neededCores, System.nanoTime());
        while (WallClock.nowMicros() < untilMicros) {
            long restNanos = ration.restNanos(usedNanos(), System.nanoTime());
            if (restNanos > 0) {
                node.freeze();
                try {
                    while (restNanos > 0 && WallClock.nowMicros() < untilMicros) {
                        Thread.sleep(Duration.ofNanos(restNanos));
                        restNanos = ration.restNanos(usedNanos(), System.nanoTime());
                    }
                } finally {
                    node.thaw();
                }
            }
            Thread.sleep(LOOK_GAP);
        }
    }

    /** Since the last call. A new process counts from nothing. */
    private long usedNanos() {
        long beforeNanos = lastCpuNanos;
        lastCpuNanos = CpuClock.nanos(node.pid()).orElse(0);
        return lastCpuNanos < beforeNanos ? lastCpuNanos : lastCpuNanos - beforeNanos;
    }
}
