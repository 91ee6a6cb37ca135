package tidewell.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import tidewell.verification.world.Check;
import tidewell.verification.world.Run;

/** Runs a range of seeds: {@code -Dseeds=COUNT}, {@code -Dseed=FIRST} and {@code -Dthreads=COUNT} choose it. */
public record Seeds(List<Run> failures, Map<String, Long> counts) {
    private static final int MAX_DEFAULT_THREADS = 8;

    public static Seeds run(String world, LongFunction<Run> runner, int quickSeeds) {
        long first = Long.getLong("seed", 0);
        long count = Long.getLong("seeds", quickSeeds);

        var counts = new ConcurrentSkipListMap<String, Long>();
        try (var pool = new ForkJoinPool(threads())) {
            List<Run> failures = pool.submit(() -> LongStream.range(first, first + count)
                            .parallel()
                            .mapToObj(seed -> tally(runner.apply(seed), counts))
                            .filter(run -> !run.findings().isEmpty())
                            .toList())
                    .join();
            System.out.printf("%s: %d seeds from %d, %d failed; %s%n", world, count, first, failures.size(), counts);
            return new Seeds(failures, new TreeMap<>(counts));
        }
    }

    /** The lowest seed whose run is wanted. */
    static Optional<Run> first(int mostSeeds, LongFunction<Run> runner, Predicate<Run> wanted) {
        int batch = 2 * threads();
        try (var pool = new ForkJoinPool(threads())) {
            return LongStream.iterate(0, from -> from < mostSeeds, from -> from + batch)
                    .mapToObj(from -> pool.submit(() -> LongStream.range(from, from + batch)
                                    .parallel()
                                    .mapToObj(runner)
                                    .filter(wanted)
                                    .findFirst())
                            .join())
                    .flatMap(Optional::stream)
                    .findFirst();
        }
    }

    private static int threads() {
        return Integer.getInteger(
                "threads", Math.min(MAX_DEFAULT_THREADS, Runtime.getRuntime().availableProcessors()));
    }

    /** Fails with the story of the first seed that broke the check. */
    public void assertKept(Check check) {
        List<Run> broken = failures.stream().filter(run -> run.broke(check)).toList();
        assertThat(broken.stream().map(Run::seed))
                .as(() -> "seeds that break %s (replay one with -Dseeds=1 -Dseed=N); the first is %s%n"
                        .formatted(check, broken.getFirst()))
                .isEmpty();
    }

    /** A single replayed seed need not meet every case. */
    public void assertSaw(String what) {
        if (System.getProperty("seed") == null) {
            assertThat(counts.getOrDefault(what, 0L)).as(what).isPositive();
        }
    }

    private static Run tally(Run run, Map<String, Long> counts) {
        run.counts().forEach((what, count) -> counts.merge(what, count, Long::sum));
        return run;
    }
}
