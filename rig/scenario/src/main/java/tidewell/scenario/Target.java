package tidewell.scenario;

import java.util.List;
import java.util.stream.IntStream;

/** A row of a scenario's targets. Positive is upward regulation. */
public record Target(double atSeconds, String pool, double kw) {
    /** The times between one pool's targets, shortest first. */
    public static long[] sortedGapsMillis(List<Target> targets) {
        return IntStream.range(1, targets.size())
                .mapToLong(i -> targets.get(i).atMillis() - targets.get(i - 1).atMillis())
                .sorted()
                .toArray();
    }

    private long atMillis() {
        return Math.round(atSeconds * 1000);
    }
}
