package tidewell.node.oncall;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Something that is wrong or could be better, and what to do about it.
 *
 * @param severity {@code critical} if delivery or the record is suffering now, {@code advice} if nobody has to act now, and
 *     else {@code warning}
 * @param pools those that it concerns, if it is about pools
 * @param upKw what they lack upward together, if that is known
 */
public record Finding(
        String severity,
        String problem,
        String action,
        List<String> pools,
        @Nullable Double upKw,
        @Nullable Double downKw) {
    static final String CRITICAL = "critical";
    static final String WARNING = "warning";
    static final String ADVICE = "advice";

    Finding(String severity, String problem, String action, List<String> pools) {
        this(severity, problem, action, pools, null, null);
    }

    static Finding critical(String problem, String action, String... pools) {
        return new Finding(CRITICAL, problem, action, List.of(pools));
    }

    static Finding warning(String problem, String action, String... pools) {
        return new Finding(WARNING, problem, action, List.of(pools));
    }

    static Finding advice(String problem, String action, String... pools) {
        return new Finding(ADVICE, problem, action, List.of(pools));
    }

    /** @param kw signed like a target */
    Finding lacking(double kw) {
        return new Finding(severity, problem, action, pools, kw > 0 ? kw : null, kw < 0 ? -kw : null);
    }

    boolean isCritical() {
        return severity.equals(CRITICAL);
    }

    boolean isAdvice() {
        return severity.equals(ADVICE);
    }

    /** One finding for each problem, however many pools have it, with the critical ones first. */
    static List<Finding> merge(Stream<Finding> findings) {
        Map<Finding, List<Finding>> alike = new LinkedHashMap<>();
        findings.forEach(finding -> alike.computeIfAbsent(finding.about(List.of()), _ -> new ArrayList<>())
                .add(finding));
        return alike.entrySet().stream()
                .map(entry -> entry.getKey().about(entry.getValue()))
                .sorted(Comparator.comparing(finding -> !finding.isCritical()))
                .toList();
    }

    private Finding about(List<Finding> parts) {
        return new Finding(
                severity,
                problem,
                action,
                parts.stream().flatMap(part -> part.pools.stream()).distinct().toList(),
                sum(parts, Finding::upKw),
                sum(parts, Finding::downKw));
    }

    private static @Nullable Double sum(List<Finding> parts, Function<Finding, @Nullable Double> kw) {
        long watts = parts.stream()
                .mapToLong(part -> Math.round(1_000 * Objects.requireNonNullElse(kw.apply(part), 0.0)))
                .sum();
        return watts == 0 ? null : watts / 1e3;
    }
}
