package tidewell.planner;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import tidewell.protocol.Findings;
import tidewell.protocol.kinds.KindFinding;

/**
 * Where a node's planners leave what they have measured of each kind of hardware, and find what the catalog has of all
 * pools. Any thread may call it, and none waits for another.
 */
public final class KindExchange {
    private final Map<String, List<KindFinding>> foundByLog = new ConcurrentSkipListMap<>();
    private volatile Findings stored = Findings.NONE;

    /** Takes all that the catalog has. */
    public void stored(Findings findings) {
        stored = findings;
    }

    Findings stored() {
        return stored;
    }

    void found(String log, List<KindFinding> findings) {
        foundByLog.put(log, findings);
    }

    /** What each log's planner has left since the last call. So a former coordinator's are not offered for ever. */
    public List<KindFinding> takeFound() {
        return foundByLog.keySet().stream()
                .flatMap(log -> Stream.ofNullable(foundByLog.remove(log)))
                .flatMap(List::stream)
                .toList();
    }
}
