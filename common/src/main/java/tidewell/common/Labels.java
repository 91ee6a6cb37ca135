package tidewell.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The columns that describe a unit, and by which lists and queries select units. Dispatch sees only the area. */
public final class Labels {
    public static final String AREA = "area";
    public static final String CONNECTION = "connection_id";
    public static final String GROUP = "group";
    public static final String TAG = "tag_";

    /** As messages and routes name them. */
    public static final List<String> COLUMNS = List.of(CONNECTION, GROUP, AREA, TAG + "*");

    /** Stands for no value, where an empty cell would leave the value as it is. */
    public static final String NONE = "(none)";

    /** Of one unit's labels with their headings. It keeps a page of units as small as long names would make it. */
    public static final int MAX_BYTES = 500;

    /** In the whole fleet. A listing has a column for each. */
    public static final int MAX_TAGS = 32;

    private static final Pattern TAG_COLUMN = Pattern.compile(TAG + "[\\p{Ll}\\p{Lo}0-9_]{1,32}");

    private Labels() {}

    public static boolean isColumn(String column) {
        return column.equals(CONNECTION)
                || column.equals(GROUP)
                || column.equals(AREA)
                || (column.startsWith(TAG) && TAG_COLUMN.matcher(column).matches());
    }

    /** Whether a unit has all the wanted values. */
    public static boolean match(Map<String, String> labels, Map<String, String> wanted) {
        return wanted.entrySet().stream()
                .allMatch(one -> one.getValue().equals(labels.getOrDefault(one.getKey(), NONE)));
    }

    public static int bytes(Map<String, String> labels) {
        return labels.entrySet().stream()
                .mapToInt(label -> (label.getKey() + label.getValue()).getBytes(UTF_8).length)
                .sum();
    }
}
