package tidewell.node.oncall;

import java.util.List;
import java.util.stream.Collectors;

/** Keeps lists short enough for one screen. */
public final class Text {
    private static final int MAX_LISTED = 8;

    private Text() {}

    public static String list(List<?> items) {
        String first = items.stream().limit(MAX_LISTED).map(String::valueOf).collect(Collectors.joining(", "));
        return items.size() <= MAX_LISTED ? first : first + " and " + (items.size() - MAX_LISTED) + " more";
    }
}
