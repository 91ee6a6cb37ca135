package tidewell.input;

import java.util.Optional;
import java.util.Set;

/** The rule for how many replicas a pool may have. */
public final class Replicas {
    /** The log commits on half of a group of 4 or 6, so a side with no majority could go on dispatching. */
    private static final Set<Integer> COUNTS = Set.of(1, 2, 3, 5, 7);

    private Replicas() {}

    /** What is wrong with this many, and what to do. It reads on from the name of a pool. */
    public static Optional<String> problem(int count) {
        return COUNTS.contains(count)
                ? Optional.empty()
                : Optional.of("cannot have " + count + " replicas. Give 1, 2, 3, 5 or 7.");
    }
}
