package tidewell.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What has been found wrong: breaches of the promises, and doubts about the history itself. */
final class Findings {
    static final int MAX_EXAMPLES = 5;

    /** Doubts that may be raised by millions of rows, and so are only counted. */
    enum RowDoubt {
        STRAY("files", "rows name a unit or pool that the fleet, or this part of it, does not"),
        FLOODED("rate", "units got over two commands a second for 10 s"),
        EARLY("latency", "applied before arriving"),
        TOO_SOON("gap", "setpoints were changed within command_gap_ms"),
        TWO_SHARDS("shards", "commands name another shard than the unit's last one of that epoch"),
        UNCOMMANDED("reports", "delivery records have no applied command"),
        REPEATED("reports", "delivery records are repeated"),
        OVERSIZED("reports", "delivery records exceed the unit's nameplate"),
        OVERLONG("reports", "setpoints lasted over 10 s");

        private final String check;
        private final String what;

        RowDoubt(String check, String what) {
            this.check = check;
            this.what = what;
        }
    }

    private static final class Tally {
        long count;
        final List<String> examples = new ArrayList<>();

        void add(long more, List<String> moreExamples) {
            count += more;
            moreExamples.stream().limit(MAX_EXAMPLES - examples.size()).forEach(examples::add);
        }
    }

    private final Map<Promise, Tally> breaches = new EnumMap<>(Promise.class);
    private final Map<RowDoubt, Tally> rowDoubts = new EnumMap<>(RowDoubt.class);
    private final Map<String, Tally> doubts = new LinkedHashMap<>();

    void breach(Promise promise, String example) {
        tally(breaches, promise).add(1, List.of(example));
    }

    void doubt(String check, String detail) {
        tally(doubts, check).add(1, List.of(detail));
    }

    void doubt(RowDoubt kind, String example) {
        tally(rowDoubts, kind).add(1, List.of(example));
    }

    void add(Findings other) {
        addAll(breaches, other.breaches);
        addAll(rowDoubts, other.rowDoubts);
        addAll(doubts, other.doubts);
    }

    /** By the promise's number. */
    Map<String, Result.Verdict> verdicts() {
        Map<String, Result.Verdict> verdicts = new LinkedHashMap<>();
        for (Promise promise : Promise.values()) {
            Tally tally = breaches.getOrDefault(promise, new Tally());
            verdicts.put(
                    promise.number(), new Result.Verdict(tally.count == 0, tally.count, List.copyOf(tally.examples)));
        }
        return verdicts;
    }

    List<String> sanity() {
        List<String> lines = new ArrayList<>();
        doubts.forEach((check, tally) -> {
            tally.examples.forEach(detail -> lines.add(check + ": " + detail));
            if (tally.count > MAX_EXAMPLES) {
                lines.add(check + ": and " + (tally.count - MAX_EXAMPLES) + " more");
            }
        });
        rowDoubts.forEach((kind, tally) -> lines.add(
                kind.check + ": " + tally.count + " " + kind.what + ", such as " + tally.examples.getFirst()));
        return lines;
    }

    private static <K> void addAll(Map<K, Tally> into, Map<K, Tally> from) {
        from.forEach((key, tally) -> tally(into, key).add(tally.count, tally.examples));
    }

    private static <K> Tally tally(Map<K, Tally> tallies, K key) {
        return tallies.computeIfAbsent(key, _ -> new Tally());
    }
}
