package tidewell.checker;

import static java.util.stream.Collectors.joining;
import static tidewell.common.Markup.escape;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Pieces that the sections of the report share. Every cell is escaped. */
final class Html {
    private Html() {}

    static String table(Stream<String> headings, List<Stream<String>> rows) {
        return rows.isEmpty()
                ? "<p>None.</p>"
                : rows.stream()
                        .map(cells -> row("td", cells))
                        .collect(joining("\n", "<div class='wide'><table>" + row("th", headings), "</table></div>"));
    }

    private static String row(String tag, Stream<String> cells) {
        return cells.map(cell -> "<" + tag + ">" + escape(cell) + "</" + tag + ">")
                .collect(joining("", "<tr>", "</tr>"));
    }

    static String seconds(double seconds) {
        return String.format(Locale.ROOT, "%.1f s", seconds);
    }
}
