package tidewell.planner.model;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How old the baselines in a sum are.
 *
 * @param doubtWattsByAge for each whole number of seconds from 0, how far the houses whose readings are older may have moved
 */
public record LateBaselines(List<Long> doubtWattsByAge) {
    public static final LateBaselines NONE = new LateBaselines(List.of());

    /** No baseline in the sum is older. */
    public int oldestSeconds() {
        return doubtWattsByAge.size();
    }

    /** How far the sum may be off for an instant that was so long before it was taken. */
    public long doubtWatts(int agoSeconds) {
        return agoSeconds < oldestSeconds() ? doubtWattsByAge.get(agoSeconds) : 0;
    }

    LateBaselines plus(LateBaselines other) {
        return new LateBaselines(IntStream.range(0, Math.max(oldestSeconds(), other.oldestSeconds()))
                .mapToObj(age -> doubtWatts(age) + other.doubtWatts(age))
                .toList());
    }

    LateBaselines olderBy(long millis) {
        List<Long> all = Collections.nCopies((int) Math.ceilDiv(Math.max(0, millis), 1_000), doubtWatts(0));
        return new LateBaselines(
                Stream.concat(all.stream(), doubtWattsByAge.stream()).toList());
    }
}
