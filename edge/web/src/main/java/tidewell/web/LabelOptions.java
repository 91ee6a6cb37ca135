package tidewell.web;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tidewell.common.InputException;
import tidewell.common.Labels;

/** The picocli mixin of the commands that select units by their labels. */
public final class LabelOptions {
    @Option(names = "--group", paramLabel = "NAME", description = "Only the units of this group.")
    private @Nullable String group;

    @Option(names = "--area", paramLabel = "NAME", description = "Only the units in this area of the grid.")
    private @Nullable String area;

    @Option(names = "--connection-id", paramLabel = "ID", description = "Only the units at this grid connection.")
    private @Nullable String connection;

    @Option(names = "--tag", paramLabel = "TAG=VALUE", description = "Only the units with this tag, such as feeder=F7.")
    private List<String> tags = new ArrayList<>();

    /** By column. */
    public SortedMap<String, String> wanted() {
        var wanted = new TreeMap<String, String>();
        for (String tag : tags) {
            String[] pair = tag.split("=", 2);
            String column = Labels.TAG + pair[0].toLowerCase(Locale.ROOT).replaceFirst("^" + Labels.TAG, "");
            if (pair.length < 2 || wanted.put(column, pair[1]) != null) {
                throw new InputException("--tag takes each tag once, with one value, such as feeder=F7.");
            }
        }
        if (group != null) {
            wanted.put(Labels.GROUP, group);
        }
        if (area != null) {
            wanted.put(Labels.AREA, area);
        }
        if (connection != null) {
            wanted.put(Labels.CONNECTION, connection);
        }
        return wanted;
    }

    /** To go after another parameter of a query. */
    public static String query(Map<String, String> wanted) {
        return wanted.entrySet().stream()
                .map(label -> "&" + NodeClient.encode(label.getKey()) + "=" + NodeClient.encode(label.getValue()))
                .collect(Collectors.joining());
    }
}
