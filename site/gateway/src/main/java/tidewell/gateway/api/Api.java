package tidewell.gateway.api;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** A maker's API. No call blocks, each is one request, and each is answered once, on the gateway's thread. */
public interface Api {
    /** @param powerWatts the offset with the baseline */
    record Order(String id, int offsetWatts, int powerWatts) {
        public boolean isRelease() {
            return offsetWatts == 0;
        }
    }

    /**
     * One request's part of the readings.
     *
     * @param id of the battery, where each is read alone
     */
    record Page(String id, int number, String cursor) {
        public static Page first(String id) {
            return new Page(id, 1, "");
        }
    }

    /** What the API does not say is NaN. */
    record Reading(
            String id,
            double powerWatts,
            double baselineWatts,
            double chargePercent,
            double dischargeLimitWatts,
            double chargeLimitWatts,
            boolean withdrawn) {}

    sealed interface Answer {
        /** @param failedIds those of a batch that it did not take */
        record Done(List<Reading> readings, Optional<Page> next, Set<String> failedIds) implements Answer {}

        /** It has not acted, and takes no request for so long. */
        record Wait(long millis, String cause) implements Answer {}

        /** It has not acted, and would refuse the same again. */
        record Refused(String cause) implements Answer {}

        /** It may have acted, or may yet. */
        record Failed(String cause) implements Answer {}
    }

    /** False while it lacks a token, which it then fetches. */
    boolean isReady();

    void read(Page page, Consumer<Answer> done);

    /** All are releases, or none is. Once the gateway's clock has reached that time, the request is not sent. */
    void write(List<Order> orders, long sendByMillis, Consumer<Answer> done);
}
