package tidewell.catalog.change;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import tidewell.common.Numbers;
import tidewell.protocol.log.Change;
import tidewell.protocol.log.Change.Item.Subject;

/** The columns in which two rows differ, in words. */
public final class RowDifferences {
    private final List<Change.Item> found = new ArrayList<>();

    public RowDifferences note(String column, Object before, Object after) {
        if (!before.equals(after)) {
            found.add(Change.Item.newBuilder()
                    .setColumn(column)
                    .setBefore(shown(before))
                    .setAfter(shown(after))
                    .build());
        }
        return this;
    }

    public boolean none() {
        return found.isEmpty();
    }

    List<Change.Item> of(Subject subject, String name) {
        return found.stream()
                .map(item -> item.toBuilder().setSubject(subject).setName(name).build())
                .toList();
    }

    /** For a row that is new. */
    public RowDifferences fromNothing() {
        found.replaceAll(item -> item.toBuilder().clearBefore().build());
        return this;
    }

    private static String shown(Object value) {
        return switch (value) {
            case Double number -> Numbers.plain(number);
            case String text when text.isEmpty() -> "(none)";
            default -> value.toString();
        };
    }

    @Override
    public String toString() {
        return found.stream()
                .map(item -> item.getColumn() + " " + item.getBefore() + " -> " + item.getAfter())
                .collect(Collectors.joining(", "));
    }
}
