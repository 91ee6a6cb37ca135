package tidewell.testkit;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;

/**
 * Runs one case on many seeds, side by side. Any change to the planner or to timing draws each seed's luck anew, so a
 * test of one seed flips by chance. A case fails by an {@link AssertionError}. Anything else that it throws fails the test.
 */
public final class ManySeeds {
    private final int count;

    private ManySeeds(int count) {
        this.count = count;
    }

    /** The seeds from 1 to this. */
    public static ManySeeds upTo(int count) {
        return new ManySeeds(count);
    }

    /** Stops at a failure, so a test that is {@link ExpectedToFail} can afford enough seeds to be sure of one. */
    public void allPass(IntConsumer check) {
        failures(check).findAny().ifPresent(failure -> {
            throw failure;
        });
    }

    public void atMostFail(int allowed, IntConsumer check) {
        List<AssertionError> failures = failures(check).toList();
        if (failures.size() > allowed) {
            String each = failures.stream().map(AssertionError::getMessage).collect(Collectors.joining("\n"));
            Assertions.fail(
                    "%d of %d seeds failed, where %d may:\n%s".formatted(failures.size(), count, allowed, each),
                    failures.getFirst());
        }
    }

    /**
     * Holds a figure of which less is better under its ceilings, and prints it. See journal/decisions/ceilings.md for how
     * a ceiling is set.
     */
    public void staysUnder(String what, double meanCeiling, double worstCeiling, IntToDoubleFunction figure) {
        double[] values = IntStream.rangeClosed(1, count)
                .parallel()
                .mapToDouble(figure)
                .sorted()
                .toArray();
        double median = (values[(count - 1) / 2] + values[count / 2]) / 2;
        double mean = Arrays.stream(values).average().orElseThrow();
        double worst = values[count - 1];
        String found = String.format(
                Locale.ROOT,
                "%s, on %d seeds: median %.2f, mean %.2f (ceiling %s), worst %.2f (ceiling %s)",
                what,
                count,
                median,
                mean,
                meanCeiling,
                worst,
                worstCeiling);
        System.out.println(found);
        Assertions.assertTrue(mean <= meanCeiling && worst <= worstCeiling, found);
    }

    private Stream<AssertionError> failures(IntConsumer check) {
        return IntStream.rangeClosed(1, count)
                .parallel()
                .mapToObj(seed -> failure(check, seed))
                .flatMap(Optional::stream);
    }

    private static Optional<AssertionError> failure(IntConsumer check, int seed) {
        try {
            check.accept(seed);
            return Optional.empty();
        } catch (AssertionError e) {
            return Optional.of(new AssertionError("seed " + seed + ": " + e.getMessage(), e));
        }
    }
}
