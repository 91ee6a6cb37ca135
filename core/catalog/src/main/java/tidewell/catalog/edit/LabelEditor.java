package tidewell.catalog.edit;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.change.RowDifferences;
import tidewell.catalog.directory.UnitRows;
import tidewell.catalog.wire.UnitEdit;
import tidewell.catalog.wire.UnitRow;
import tidewell.common.Labels;

/** The labels in one request's rows, and their limits. */
final class LabelEditor {
    /** A second spelling would leave units out of their group's test, or of their area's limit. */
    private final Map<String, SpellingCheck> spellings =
            new TreeMap<>(Map.of(Labels.GROUP, new SpellingCheck(), Labels.AREA, new SpellingCheck()));

    private final Set<String> requested = new HashSet<>();
    private final Set<String> enrolled = new HashSet<>();

    /** @param restores it must come back as it was, however it is spelt */
    void requested(UnitEdit edit, boolean restores) {
        edit.getLabelsMap().forEach((column, value) -> {
            if (!value.isEmpty() && !restores) {
                requested.add(column);
            }
        });
        if (!restores) {
            spellings.forEach((column, names) -> names.requested(edit.getLabelsOrDefault(column, ""), edit.getLine()));
        }
    }

    /** Comes after all that is requested. */
    void enrolled(UnitRow row, Predicate<String> keeps) {
        Map<String, String> labels = UnitRows.labels(row);
        enrolled.addAll(labels.keySet());
        spellings.forEach((column, names) -> names.enrolled(labels.getOrDefault(column, ""), keeps.test(column)));
    }

    void refuseNumbers() {
        spellings.values().forEach(SpellingCheck::refuseNumbers);
    }

    /** A second spelling would leave units out of their group's test. */
    void check() {
        spellings.forEach((column, names) -> names.forEachClash((problem, line) -> {
            throw RequestTally.refusal(line, column + " " + problem);
        }));
        var all = new TreeSet<>(enrolled);
        if (all.addAll(requested)
                && all.stream().filter(column -> column.startsWith(Labels.TAG)).count() > Labels.MAX_TAGS) {
            throw RequestTally.refusal(
                    0,
                    "the fleet would have more than %d different tags. Use fewer, or clear some with %s."
                            .formatted(Labels.MAX_TAGS, Labels.NONE));
        }
    }

    static Map<String, String> merged(Map<String, String> old, UnitEdit edit) {
        var labels = new TreeMap<>(old);
        labels.putAll(edit.getLabelsMap());
        labels.remove(Labels.AREA);
        labels.values().removeIf(String::isEmpty);
        if (Labels.bytes(labels) > Labels.MAX_BYTES) {
            throw RequestTally.refusal(
                    edit.getLine(),
                    "the connection_id, group and tags of unit %s would take over %d bytes with their headings. Shorten them."
                            .formatted(edit.getName(), Labels.MAX_BYTES));
        }
        return labels;
    }

    static RowDifferences note(RowDifferences differences, UnitRow before, UnitRow after) {
        var columns = new TreeSet<>(before.getLabelsMap().keySet());
        columns.addAll(after.getLabelsMap().keySet());
        columns.forEach(column ->
                differences.note(column, before.getLabelsOrDefault(column, ""), after.getLabelsOrDefault(column, "")));
        return differences;
    }
}
