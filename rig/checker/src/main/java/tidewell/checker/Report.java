package tidewell.checker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static tidewell.checker.Html.seconds;
import static tidewell.checker.Html.table;
import static tidewell.common.Markup.escape;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tidewell.common.Words;
import tidewell.scenario.Event;
import tidewell.scenario.NodeSelector;
import tidewell.scenario.UnitSelector;

/** Fills report.html: one file with no script, which fetches nothing. */
record Report(Drill drill, Result result, List<Judged> pools, Map<String, List<Summary.TracePoint>> traces) {
    private static final Pattern SLOT = Pattern.compile("\\{\\{(\\w+)}}");

    String html() {
        Plots plots = new Plots(drill);
        Wording wording = new Wording(result);
        Map<String, String> slots = Map.of(
                "name", escape(drill.scenario.name()),
                "setting", setting(),
                "verdict",
                        verdict()
                                + wording.notes().stream()
                                        .map(note -> "<p>" + note + "</p>")
                                        .collect(joining()),
                "figures",
                        wording.figures().entrySet().stream()
                                .map(figure ->
                                        "<div><dt>" + figure.getKey() + "</dt><dd>" + figure.getValue() + "</dd></div>")
                                .collect(joining()),
                "promises", Stream.of(Promise.values()).map(this::promise).collect(joining()) + gridLimits() + doubts(),
                "faults",
                        table(
                                Stream.of("From", "To", "Event", "Hits"),
                                drill.scenario.events().stream()
                                        .map(this::fault)
                                        .toList()),
                "pools", pools.stream().map(pool -> pool(pool, plots)).collect(joining("\n")),
                "misses", new Misses(pools, this::name).html(),
                "traces",
                        traces.entrySet().stream()
                                .map(unit -> plots.trace(unit.getKey(), unit.getValue()))
                                .collect(joining("\n")));
        return SLOT.matcher(template())
                .replaceAll(slot -> Matcher.quoteReplacement(Objects.requireNonNull(slots.get(slot.group(1)))));
    }

    private String setting() {
        double soldMw = drill.scenario.pools().stream()
                .mapToDouble(pool -> pool.soldWatts() / 1e6)
                .sum();
        return String.format(
                Locale.ROOT,
                "%,d simulated units in %d pools, %,.1f MW sold. %d nodes, %d replicas, seed %d. Began %s.",
                drill.units.size(),
                drill.scenario.pools().size(),
                soldMw,
                drill.scenario.nodes(),
                drill.scenario.replicas(),
                drill.scenario.seed(),
                Instant.ofEpochSecond(drill.zeroMicros / Rules.SECOND_MICROS));
    }

    private String verdict() {
        long broken = result.promises().values().stream()
                .filter(promise -> !promise.ok())
                .count();
        if (result.ok()) {
            return "<p class='verdict kept'>All five promises kept</p>";
        }
        String other = result.sanity().isEmpty() ? "A grid limit broken" : "The history is in doubt";
        return "<p class='verdict broken'>" + (broken > 0 ? broken + " of five promises broken" : other) + "</p>";
    }

    private String promise(Promise promise) {
        return finding(result.verdict(promise), promise.number() + ". " + promise.wording());
    }

    private String gridLimits() {
        return result.gridLimits() == null ? "" : finding(result.gridLimits().verdict(), Wording.GRID_LIMITS);
    }

    private static String finding(Result.Verdict verdict, String claim) {
        return finding(
                verdict.ok(),
                verdict.ok() ? "Kept" : "Broken (" + verdict.violations() + ")",
                claim,
                verdict.examples());
    }

    private String doubts() {
        boolean sound = result.sanity().isEmpty();
        return finding(
                sound,
                sound ? "No doubt" : "In doubt",
                "The history is complete and physically possible",
                result.sanity());
    }

    private static String finding(boolean good, String status, String claim, List<String> details) {
        return "<tr><td class='" + (good ? "kept" : "broken") + "'>" + status + "</td><td>" + claim
                + details.stream()
                        .map(detail -> "<small>" + escape(detail) + "</small>")
                        .collect(joining()) + "</td></tr>";
    }

    private String name(Event event) {
        return event.action() + " at " + seconds(event.atSeconds()) + " (" + hits(event) + ")";
    }

    private String hits(Event event) {
        return switch (event) {
            case Event.OnUnits onUnits -> describe(onUnits.units());
            case Event.OnNodes onNodes ->
                switch (onNodes.node()) {
                    case NodeSelector.Numbered(List<Integer> nodes) ->
                        nodes.stream().map(node -> "node " + node).collect(joining(", "));
                    case NodeSelector.CoordinatorOf(String pool) -> "the coordinator of " + pool;
                };
        };
    }

    private Stream<String> fault(Event event) {
        return Stream.of(
                seconds(event.atSeconds()),
                event.forSeconds() == 0 ? "" : seconds(drill.endSeconds(event)),
                event.action(),
                hits(event));
    }

    private String describe(UnitSelector units) {
        long count = drill.units.stream()
                .filter(unit -> units.matches(unit.nameplate()))
                .count();
        return String.format(Locale.ROOT, "%,d units", count)
                + Stream.of(
                                units.makers().stream(),
                                units.pools().stream(),
                                units.links().stream().map(Words::of))
                        .flatMap(names -> names)
                        .map(name -> ", " + name)
                        .collect(joining());
    }

    private String pool(Judged pool, Plots plots) {
        return String.format(
                Locale.ROOT,
                "<section class='pool'><h3>%s <small>%,.0f kW sold, %s delivered</small></h3>%s%s</section>",
                escape(pool.pool()),
                drill.soldKw(pool.pool()),
                Wording.percent(result.deliveryRateByPool().get(pool.pool())),
                plots.power(pool),
                plots.error(pool));
    }

    private static String template() {
        try (InputStream in = Objects.requireNonNull(Report.class.getResourceAsStream("report.html"))) {
            return new String(in.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
