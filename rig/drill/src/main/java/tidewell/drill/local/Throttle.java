package tidewell.drill.local;

import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import tidewell.drill.support.WallClock;

/** Measures what a node uses of the processor, and then holds it to a share of that. One thread at a time uses it. */
final class Throttle {
    private static final Duration LOOK_GAP = Duration.ofMillis(1);
    private static final Duration SIGNALS_READ_EVERY = Duration.ofSeconds(1);

    private final LocalNode node;
    private final long measuredFromNanos = System.nanoTime();
    private final SignalCost signals = new SignalCost();
    private long signalsReadNanos = measuredFromNanos;
    /** Of the time that passes, lately. */
    private double signalsShare;

    private long lookedNanos = measuredFromNanos;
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
            long restNanos = ration.restNanos(workedNanos(), System.nanoTime());
            if (restNanos > 0) {
                node.freeze();
                try {
                    readSignalCost();
                    restNanos = ration.restNanos(workedNanos(), System.nanoTime());
                    while (restNanos > 0 && WallClock.nowMicros() < untilMicros) {
                        Thread.sleep(Duration.ofNanos(restNanos));
                        restNanos = ration.restNanos(workedNanos(), System.nanoTime());
                    }
                } finally {
                    node.thaw();
                }
            }
            Thread.sleep(LOOK_GAP);
        }
    }

    /** It takes a while, so it is done while the node stands still. */
    private void readSignalCost() {
        long nowNanos = System.nanoTime();
        if (nowNanos - signalsReadNanos >= SIGNALS_READ_EVERY.toNanos()) {
            signalsShare = signals.nanos(node.pid()) / (double) (nowNanos - signalsReadNanos);
            signalsReadNanos = nowNanos;
        }
    }

    private long workedNanos() {
        long beforeNanos = lookedNanos;
        lookedNanos = System.nanoTime();
        boolean current = lookedNanos - signalsReadNanos < 2 * SIGNALS_READ_EVERY.toNanos();
        return usedNanos() - (current ? (long) (signalsShare * (double) (lookedNanos - beforeNanos)) : 0);
    }

    /** Since the last call. A new process counts from nothing. */
    private long usedNanos() {
        long beforeNanos = lastCpuNanos;
        lastCpuNanos = CpuClock.nanos(node.pid()).orElse(0);
        return lastCpuNanos < beforeNanos ? lastCpuNanos : lastCpuNanos - beforeNanos;
    }
}
