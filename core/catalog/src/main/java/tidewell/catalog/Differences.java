package tidewell.catalog;

import java.util.ArrayList;
import java.util.List;
import tidewell.input.Numbers;

/** The columns in which two rows differ, in words. */
final class Differences {
    private final List<String> found = new ArrayList<>();

    Differences note(String column, Object before, Object after) {
        if (!before.equals(after)) {
            found.add(column + " " + shown(before) + " -> " + shown(after));
        }
        return this;
    }

    boolean none() {
        return found.isEmpty();
    }

    private static Object shown(Object value) {
        return switch (value) {
            case Double number -> Numbers.plain(number);
            case String text when text.isEmpty() -> "(none)";
            default -> value;
        };
    }

    @Override
    public String toString() {
        return String.join(", ", found);
    }
}
