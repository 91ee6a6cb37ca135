package tidewell.node.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import tidewell.protocol.Background;

/** The share of its cores that a process used in the last minute. Any thread may ask. */
final class ProcessorUse {
    /** Longer than a takeover or a seal. */
    private static final Duration WINDOW = Duration.ofMinutes(1);

    /** The first minutes are mostly compiling. */
    private static final int READINGS_PASSED_OVER = 2;

    private final int cores;
    private int readings;
    private long atNanos;
    private long usedNanos;
    private volatile Optional<Double> share = Optional.empty();

    ProcessorUse(int cores) {
        this.cores = cores;
    }

    static ProcessorUse ofThisProcess() {
        var use = new ProcessorUse(Runtime.getRuntime().availableProcessors());
        Runnable read = () -> use.read(
                System.nanoTime(),
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime());
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("processor-use").daemon().factory())
                .scheduleWithFixedDelay(
                        Background.task("measuring the processor's use", read),
                        WINDOW.toSeconds(),
                        WINDOW.toSeconds(),
                        TimeUnit.SECONDS);
        return use;
    }

    /** From one thread, at the end of each window. */
    void read(long nowNanos, long usedInAllNanos) {
        if (++readings > READINGS_PASSED_OVER) {
            share = Optional.of((double) (usedInAllNanos - usedNanos) / (double) (nowNanos - atNanos) / cores);
        }
        atNanos = nowNanos;
        usedNanos = usedInAllNanos;
    }

    Optional<Double> share() {
        return share;
    }
}
