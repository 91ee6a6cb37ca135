package tidewell.node.oncall;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.common.Words;
import tidewell.dispatch.status.Condition;

/** An {@link Overview} as text. Where a list is too long for one screen, those in trouble are the ones shown. */
final class StatusScreen {
    private static final int MAX_FINDINGS = 6;
    private static final int MAX_ADVICE = 3;
    private static final int MAX_NODES = 6;
    private static final int MAX_POOLS = 12;
    private static final String NODE_ROW = "%4s  %-22s %-9s %8s %11s %7s %9s  %s";
    private static final String POOL_ROW = "%-12s %11s %8s %10s %12s %17s  %-7s  %s";

    private final Overview overview;
    private final boolean all;
    private final List<String> lines = new ArrayList<>();

    StatusScreen(Overview overview, boolean all) {
        this.overview = overview;
        this.all = all;
    }

    List<String> lines() {
        lines.add(headline());
        add(overview.findings(), MAX_FINDINGS, "findings", StatusScreen::finding);
        if (!overview.advice().isEmpty()) {
            lines.add("");
            add(overview.advice(), MAX_ADVICE, "pieces of advice", StatusScreen::finding);
        }
        lines.add("");
        lines.add(format(
                NODE_ROW, "node", "address", "state", "replicas", "coordinates", "links", "disk free", "version"));
        var unreadyFirst = Comparator.comparing(
                (Overview.Member node) -> node.status() != null && node.status().ready());
        add(ordered(overview.nodes(), MAX_NODES, unreadyFirst), MAX_NODES, "nodes", StatusScreen::node);
        if (!overview.pools().isEmpty()) {
            lines.add("");
            lines.add(format(
                    POOL_ROW,
                    "pool",
                    "coordinator",
                    "epoch",
                    "target kW",
                    "delivered kW",
                    "units answering",
                    "reserve",
                    "state"));
            Set<String> troubled = overview.findings().stream()
                    .flatMap(it -> it.pools().stream())
                    .collect(Collectors.toSet());
            var troubledFirst =
                    Comparator.comparing(PoolView::ready).thenComparing(pool -> !troubled.contains(pool.pool()));
            add(ordered(overview.pools(), MAX_POOLS, troubledFirst), MAX_POOLS, "pools", StatusScreen::pool);
        }
        return lines;
    }

    private String headline() {
        long critical = overview.findings().stream().filter(Finding::isCritical).count();
        String verdict = overview.findings().isEmpty()
                ? "All is well."
                : "Findings: " + critical + " critical, " + (overview.findings().size() - critical) + " to watch.";
        return format(
                "%s Node %d sees %d of %d nodes, and %,d of %,d units answering.",
                verdict,
                overview.node(),
                overview.nodes().stream().filter(node -> node.status() != null).count(),
                overview.nodes().size(),
                overview.pools().stream().mapToLong(PoolView::answering).sum(),
                overview.pools().stream().mapToLong(PoolView::units).sum());
    }

    private <T> List<T> ordered(List<T> items, int room, Comparator<T> troubleFirst) {
        return all || items.size() <= room
                ? items
                : items.stream().sorted(troubleFirst).toList();
    }

    private <T> void add(List<T> items, int room, String noun, Function<T, String> row) {
        int shown = all ? items.size() : Math.min(room, items.size());
        items.subList(0, shown).forEach(item -> lines.add(row.apply(item)));
        if (shown < items.size()) {
            lines.add("... and " + (items.size() - shown) + " more " + noun + " (--all lists them)");
        }
    }

    private static String finding(Finding finding) {
        String pools = finding.pools().isEmpty() ? "" : " (" + Text.list(finding.pools()) + ")";
        String amounts = Stream.of(amount(finding.upKw(), "upward"), amount(finding.downKw(), "downward"))
                .flatMap(Optional::stream)
                .collect(Collectors.joining(" and "));
        return format(
                "%-8s  %s%s%n%10s%s%s",
                finding.isAdvice() ? finding.severity() : finding.severity().toUpperCase(Locale.ROOT),
                finding.problem(),
                pools,
                "",
                amounts.isEmpty() ? "" : "Missing: " + amounts + ". ",
                finding.action());
    }

    private static Optional<String> amount(@Nullable Double kw, String direction) {
        return Optional.ofNullable(kw)
                .map(known -> format(known < 100 ? "%,.1f kW %s" : "%,.0f kW %s", known, direction));
    }

    /** As on the dashboard: its worst finding that needs a person, if it has one. */
    private static String state(PoolView pool) {
        if (!pool.ready()) {
            return Words.of(Condition.NO_COORDINATOR);
        }
        return pool.findings().stream()
                .filter(finding -> !finding.severity().equals(Finding.ADVICE))
                .map(PoolView.Judged::cause)
                .findFirst()
                .orElse(Words.of(pool.is(Condition.IDLE) ? Condition.IDLE : Condition.NORMAL));
    }

    private static String node(Overview.Member node) {
        NodeStatus status = node.status();
        if (status == null) {
            return format(
                    NODE_ROW,
                    node.node(),
                    node.http(),
                    "no answer",
                    node.replicates(),
                    node.coordinates(),
                    "-",
                    "-",
                    "-");
        }
        String free = format("%,.1f GB", status.diskFreeBytes() / 1e9);
        String state = status.ready() ? "ready" : "not ready";
        return format(
                NODE_ROW,
                node.node(),
                node.http(),
                state,
                node.replicates(),
                node.coordinates(),
                status.links(),
                free,
                status.version());
    }

    private static String pool(PoolView pool) {
        return format(
                POOL_ROW,
                pool.pool(),
                pool.ready() ? "node " + pool.coordinator() : "none",
                pool.epoch(),
                pool.ready() && pool.targetStands() ? format("%,d", Math.round(pool.targetKw())) : "-",
                pool.ready() ? format(pool.hasGoodFigures() ? "%,d" : "%,d?", Math.round(pool.deliveredKw())) : "-",
                format("%,d/%,d", pool.answering(), pool.units()),
                pool.covered() ? "covers" : "thin",
                state(pool) + (pool.scheduledKw() == 0 ? "" : format(", %+,.0f kW scheduled", pool.scheduledKw())));
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency for this one line.
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
