package tidewell.drill.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.drill.support.Usage;
import tools.jackson.databind.JsonNode;

/** One node's clock and usage, from its own status answers. This is how a node on another machine is measured. */
public final class Vitals {
    /** How far the node's wall clock is ahead of this machine's, give or take {@code errorMicros}. */
    public record ClockOffset(long aheadMicros, long errorMicros) {}

    private final Map<String, Double> cpuSecondsByProcess = new HashMap<>();
    private long peakResidentMib;
    private long diskBytes;
    private @Nullable ClockOffset offset;

    /** The node read its clock between the two times, so the quickest exchange bounds the offset best. */
    synchronized void take(JsonNode status, long askedMicros, long answeredMicros) {
        cpuSecondsByProcess.merge(
                status.path("process_id").asString(""), status.path("cpu_s").asDouble(0), Math::max);
        peakResidentMib =
                Math.max(peakResidentMib, (long) status.path("peak_rss_mb").asDouble(0));
        diskBytes = status.path("disk_bytes").asLong(diskBytes);
        long errorMicros = Math.ceilDiv(answeredMicros - askedMicros, 2);
        if (status.has("wall_us") && (offset == null || errorMicros < offset.errorMicros)) {
            offset = new ClockOffset(status.get("wall_us").asLong() - (askedMicros + errorMicros), errorMicros);
        }
    }

    public synchronized Usage usage() {
        double cpuSeconds =
                cpuSecondsByProcess.values().stream().mapToDouble(s -> s).sum();
        return new Usage(Duration.ofMillis(Math.round(cpuSeconds * 1_000)), peakResidentMib, diskBytes);
    }

    public synchronized Optional<ClockOffset> clockOffset() {
        return Optional.ofNullable(offset);
    }
}
