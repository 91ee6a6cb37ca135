package tidewell.simulator.live;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The processor time that this process used for each second, between the first reading and the last. */
final class BusyCores {
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private long firstMicros;
    private long firstCpuNanos;
    private double mean = Double.NaN;

    void read(long nowMicros) {
        long cpuNanos = SYSTEM.getProcessCpuTime();
        if (firstMicros == 0) {
            firstMicros = nowMicros;
            firstCpuNanos = cpuNanos;
        } else {
            mean = (cpuNanos - firstCpuNanos) / 1e3 / (nowMicros - firstMicros);
        }
    }

    /** NaN before the second reading. */
    double mean() {
        return mean;
    }
}
