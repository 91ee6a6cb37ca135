package tidewell.desk.fleet;

import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.common.Numbers;
import tidewell.common.TableWriter;

/** Prints rows for a terminal, in aligned columns. */
final class Columns {
    private Columns() {}

    static void print(PrintWriter out, List<String> header, List<List<String>> body) {
        var rows = Stream.concat(Stream.of(header), body.stream()).toList();
        int[] widths = IntStream.range(0, header.size())
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElse(0))
                .toArray();
        for (var row : rows) {
            out.println(IntStream.range(0, widths.length)
                    .mapToObj(column -> row.get(column)
                            + " ".repeat(widths[column] - row.get(column).length()))
                    .collect(Collectors.joining("  "))
                    .stripTrailing());
        }
        out.flush();
    }

    static void print(PrintWriter out, List<String> header, List<List<String>> body, boolean csv) {
        if (csv) {
            printCsv(out, header, body);
        } else {
            print(out, header, body);
        }
    }

    /** As a table that can be applied again. */
    static void printCsv(PrintWriter out, List<String> header, List<List<String>> body) {
        var table = new TableWriter(out, header);
        for (var row : body) {
            row.forEach(table::value);
            table.endRow();
        }
        table.flush();
    }

    static String text(@Nullable Object value) {
        return switch (value) {
            case null -> "";
            case Double number -> Numbers.plain(number);
            case List<?> list -> list.stream().map(Columns::text).collect(Collectors.joining(" "));
            default -> value.toString();
        };
    }
}
