package tidewell.common;

import java.util.Optional;

/** The rule for how many replicas a pool may have. */
public final class Replicas {
    public static final int MOST = 7;

    /** With fewer, one lost or old disk can lose what was accepted, or stop the pool. */
    private static final int SAFE = 3;

    private Replicas() {}

    public static int leastOn(int nodes) {
        return Math.min(SAFE, nodes);
    }

    /** What is wrong with this many on so many nodes, and what to do. It reads on from the name of a pool. */
    public static Optional<String> problem(int count, int nodes) {
        int least = leastOn(nodes);
        if (count < 1 || count > MOST) {
            return Optional.of("cannot have " + count + " replicas. Give " + least + " to " + MOST + ".");
        }
        return count < least
                ? Optional.of(
                        "needs at least %d replicas on %d nodes, or one bad disk can lose accepted targets. Give %1$d or more."
                                .formatted(least, nodes))
                : Optional.empty();
    }
}
