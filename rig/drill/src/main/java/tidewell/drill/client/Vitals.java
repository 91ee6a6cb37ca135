package tidewell.drill.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import tidewell.drill.support.Usage;
import tools.jackson.databind.JsonNode;

/** One node's clock and usage, from its own status answers. This is how a node on another machine is measured. */
public final class Vitals {
    private final Map<String, Double> cpuSecondsByProcess = new HashMap<>();
    private final ClockReadings clock = new ClockReadings();
    private long peakResidentMib;
    private long diskBytes;

    synchronized void take(JsonNode status, long askedMicros, long answeredMicros) {
        cpuSecondsByProcess.merge(
                status.path("process_id").asString(""), status.path("cpu_s").asDouble(0), Math::max);
        peakResidentMib =
                Math.max(peakResidentMib, (long) status.path("peak_rss_mb").asDouble(0));
        diskBytes = status.path("disk_bytes").asLong(diskBytes);
        if (status.has("wall_us")) {
            clock.take(askedMicros, status.get("wall_us").asLong(), answeredMicros);
        }
    }

    public synchronized Usage usage() {
        double cpuSeconds =
                cpuSecondsByProcess.values().stream().mapToDouble(s -> s).sum();
        return new Usage(Duration.ofMillis(Math.round(cpuSeconds * 1_000)), peakResidentMib, diskBytes);
    }

    ClockReadings clock() {
        return clock;
    }
}
