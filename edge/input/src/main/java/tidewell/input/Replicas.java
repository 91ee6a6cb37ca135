package tidewell.input;

import java.util.Optional;

/** The rule for how many replicas a pool may have. */
public final class Replicas {
    public static final int MOST = 7;

    private Replicas() {}

    /** What is wrong with this many, and what to do. It reads on from the name of a pool. */
    public static Optional<String> problem(int count) {
        return count >= 1 && count <= MOST
                ? Optional.empty()
                : Optional.of("cannot have " + count + " replicas. Give 1 to " + MOST + ".");
    }
}
