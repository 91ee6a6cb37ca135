package tidewell.node.oncall;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Something that is wrong, and what to do about it.
 *
 * @param severity {@code critical} if delivery or the record is suffering now, else {@code warning}
 * @param pools those that it concerns, if it is about pools
 */
public record Finding(String severity, String problem, String action, List<String> pools) {
    static final String CRITICAL = "critical";
    static final String WARNING = "warning";

    static Finding critical(String problem, String action, String... pools) {
        return new Finding(CRITICAL, problem, action, List.of(pools));
    }

    static Finding warning(String problem, String action, String... pools) {
        return new Finding(WARNING, problem, action, List.of(pools));
    }

    boolean isCritical() {
        return severity.equals(CRITICAL);
    }

    /** One finding for each problem, however many pools have it, with the critical ones first. */
    static List<Finding> merge(Stream<Finding> findings) {
        Map<Finding, List<String>> merged = new LinkedHashMap<>();
        findings.forEach(finding -> merged.computeIfAbsent(finding.about(List.of()), _ -> new ArrayList<>())
                .addAll(finding.pools()));
        return merged.entrySet().stream()
                .map(entry -> entry.getKey()
                        .about(entry.getValue().stream().distinct().toList()))
                .sorted(Comparator.comparing(finding -> !finding.isCritical()))
                .toList();
    }

    private Finding about(List<String> others) {
        return new Finding(severity, problem, action, List.copyOf(others));
    }
}
