package tidewell.protocol;

import java.util.OptionalLong;
import tidewell.protocol.log.LogId;
import tidewell.protocol.log.PoolSettings;

/**
 * Each founding of a log has an id of its own. A new log steers nothing until the catalog has stored that id, so the catalog knows of
 * every log that may have a record. The logs of 0.6.0 and earlier are not listed at first, and never once they have a record.
 */
public final class LogIds {
    private LogIds() {}

    /** The log is new, and its id is not stored yet. */
    public static boolean isAwaited(PoolSettings settings, int log) {
        return listed(settings, log).equals(OptionalLong.of(0));
    }

    /** The same for the log whose settings these are. */
    public static boolean isAwaited(PoolSettings own) {
        return isAwaited(own, Shards.numberOf(own.getName()));
    }

    /** The catalog knows of a founding: by its id, or for a log that is not listed, by its record. */
    public static boolean wasFounded(PoolSettings settings, int log) {
        OptionalLong id = listed(settings, log);
        return id.isPresent()
                ? id.getAsLong() != 0
                : settings.getRecordedLogsList().contains(log);
    }

    /** 0 if none is. */
    public static long stored(PoolSettings settings, int log) {
        return listed(settings, log).orElse(0);
    }

    private static OptionalLong listed(PoolSettings settings, int log) {
        for (LogId listed : settings.getLogIdsList()) {
            if (listed.getLog() == log) {
                return OptionalLong.of(listed.getId());
            }
        }
        return OptionalLong.empty();
    }
}
