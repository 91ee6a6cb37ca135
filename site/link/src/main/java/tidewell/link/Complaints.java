package tidewell.link;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;

/** Logs each problem once a minute. A retry meets the same one many times, and the log may be on flash. */
public final class Complaints implements Consumer<String> {
    private static final int REPEAT_MILLIS = 60_000;
    private static final int MAX_KEPT = 100;

    private final Map<String, Long> complainedMillis = new ConcurrentHashMap<>();
    private final Logger log;
    private final LongSupplier clockMillis;

    public Complaints(Logger log, LongSupplier clockMillis) {
        this.log = log;
        this.clockMillis = clockMillis;
    }

    @Override
    public void accept(String problem) {
        long nowMillis = clockMillis.getAsLong();
        complainedMillis.values().removeIf(millis -> nowMillis - millis > REPEAT_MILLIS);
        if (complainedMillis.size() < MAX_KEPT && complainedMillis.putIfAbsent(problem, nowMillis) == null) {
            log.warn(problem);
        }
    }
}
