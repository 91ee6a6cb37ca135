package tidewell.checker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;
import static tidewell.checker.Html.seconds;
import static tidewell.checker.Html.table;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import tidewell.checker.Judged.Outcome;
import tidewell.common.Numbers;
import tidewell.scenario.Event;

/** The report's first section: the targets that were not delivered, by the fault behind them and then one by one. */
final class Misses {
    private static final int MAX_LISTED = 200;
    private static final int MAX_LISTED_OPEN = 12;

    private final long targets;
    private final List<Outcome> misses;
    private final Function<Event, String> naming;
    private final Map<Event, String> names = new HashMap<>();

    Misses(List<Judged> pools, Function<Event, String> naming) {
        this.naming = naming;
        targets = pools.stream().mapToLong(pool -> pool.scored().size()).sum();
        misses = pools.stream()
                .flatMap(pool -> pool.scored().stream())
                .filter(target -> !target.delivered())
                .sorted(Comparator.comparingDouble(miss -> miss.offered().dueMicros()))
                .toList();
    }

    String html() {
        if (misses.isEmpty()) {
            return String.format(Locale.ROOT, "<p>None of %,d targets was missed.</p>", targets);
        }
        List<Stream<String>> byFault =
                misses.stream().collect(groupingBy(this::fault, LinkedHashMap::new, toList())).entrySet().stream()
                        .map(fault -> summary(fault.getKey(), fault.getValue()))
                        .toList();
        return String.format(Locale.ROOT, "<p>%,d of %,d targets were missed.</p>", misses.size(), targets)
                + table(Stream.of("Fault", "Misses", "Silent", "Pools", "First", "Last", "Largest"), byFault)
                + (misses.size() <= MAX_LISTED_OPEN ? "<details open>" : "<details>")
                + "<summary>Each miss</summary>"
                + table(
                        Stream.of("Pool", "Due", "Target", "Epoch", "Off by", "Why", "Fault", "Notices"),
                        misses.stream().limit(MAX_LISTED).map(this::row).toList())
                + (misses.size() > MAX_LISTED
                        ? "<p>And " + (misses.size() - MAX_LISTED) + " more, listed in result.json.</p>"
                        : "")
                + "</details>";
    }

    private static Stream<String> summary(String fault, List<Outcome> misses) {
        return Stream.of(
                fault,
                Integer.toString(misses.size()),
                Long.toString(misses.stream().filter(Outcome::silentMiss).count()),
                Long.toString(misses.stream()
                        .map(miss -> miss.verdict().target().pool())
                        .distinct()
                        .count()),
                seconds(misses.getFirst().verdict().target().atSeconds()),
                seconds(misses.getLast().verdict().target().atSeconds()),
                size(misses.stream()
                        .max(Comparator.comparingDouble(
                                miss -> Math.abs(miss.verdict().offKw())))
                        .orElseThrow()));
    }

    private Stream<String> row(Outcome miss) {
        return Stream.of(
                miss.verdict().target().pool(),
                seconds(miss.verdict().target().atSeconds()),
                Numbers.plain(miss.verdict().target().kw()) + " kW",
                miss.offered().accepted() ? Long.toString(miss.offered().epoch()) : "",
                size(miss),
                miss.whyMissed(),
                miss.suspects().isEmpty()
                        ? fault(miss)
                        : miss.suspects().stream()
                                .map(event -> names.computeIfAbsent(event, naming))
                                .collect(joining("; ")),
                miss.offered().notices().stream()
                        .map(Journals.Notice::kind)
                        .distinct()
                        .collect(joining(", ")));
    }

    private String fault(Outcome miss) {
        return miss.suspects().isEmpty()
                ? "no fault"
                : names.computeIfAbsent(miss.suspects().getFirst(), naming);
    }

    private static String size(Outcome miss) {
        PoolScore.Verdict verdict = miss.verdict();
        return Double.isNaN(verdict.offKw())
                ? "not known"
                : String.format(
                        Locale.ROOT,
                        "%+,.1f kW (%.1f%%)",
                        verdict.offKw(),
                        Math.abs(verdict.offKw()) / verdict.bandKw() * Rules.BAND_PCT);
    }
}
