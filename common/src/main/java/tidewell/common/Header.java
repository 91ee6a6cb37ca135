package tidewell.common;

import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The line of a table that names its columns. It may stand below a title, and it shows which separator is in use.
 *
 * @param rowAbove the first line before it that looks like a row, as after a whole file is sorted, or 0
 */
record Header(long line, char separator, List<String> names, long rowAbove) {
    static final int MAX_TITLE_LINES = 50;
    static final int MAX_LINE_CHARS = 1 << 16;

    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');

    /** Reads up to the end of the first line that names every required column. */
    static Header find(String source, Reader text, List<String> required) throws IOException {
        Header nearest = new Header(0, ',', List.of());
        var title = new ArrayList<String>();
        for (int number = 1; number <= MAX_TITLE_LINES + 1; number++) {
            String line = readLine(source, text);
            if (line == null) {
                break;
            }
            for (char separator : SEPARATORS) {
                Header candidate = new Header(number, separator, split(line, separator));
                if (candidate.missing(required).isEmpty()) {
                    return candidate.below(title, required);
                }
                int lacksMore = candidate.missing(required).size()
                        - nearest.missing(required).size();
                if (lacksMore < 0 || (lacksMore == 0 && candidate.filled() > nearest.filled())) {
                    nearest = candidate;
                }
            }
            title.add(line);
        }
        String wanted = String.join(",", required);
        throw new InputException(
                nearest.line == 0
                        ? source + ": it is empty or has no header. Start it with the line: " + wanted
                        : source + " line " + nearest.line + ": the header lacks the column "
                                + String.join(", ", nearest.missing(required)) + ". It needs: " + wanted
                                + ", and has: " + TextFiles.quote(String.join(",", nearest.names)));
    }

    private Header(long line, char separator, List<String> names) {
        this(line, separator, names, 0);
    }

    private Header below(List<String> title, List<String> required) {
        int row = IntStream.range(0, title.size())
                .filter(i -> looksLikeARow(title.get(i), required))
                .findFirst()
                .orElse(-1);
        return new Header(line, separator, names, row + 1);
    }

    /** A title has one cell, or is short of the header's and has few of them. */
    private boolean looksLikeARow(String text, List<String> required) {
        var row = new Header(0, separator, split(text, separator));
        return row.filled() > 1
                && !text.startsWith("#")
                && (row.names.size() >= names.size() || 2 * row.filled() > filled())
                && required.stream()
                        .mapToInt(names::indexOf)
                        .allMatch(i -> i < row.names.size() && !row.names.get(i).isEmpty());
    }

    private List<String> missing(List<String> required) {
        return required.stream().filter(name -> !names.contains(name)).toList();
    }

    private static List<String> split(String line, char separator) {
        return Cells.ofLine(line, separator).stream().map(Header::nameOf).toList();
    }

    /** A heading as columns are asked for. */
    static String nameOf(String heading) {
        return heading.toLowerCase(Locale.ROOT)
                .replaceAll("[\\h_()\\[\\]-]+", " ")
                .strip()
                .replace(' ', '_');
    }

    private long filled() {
        return names.stream().filter(name -> !name.isEmpty()).count();
    }

    private static @Nullable String readLine(String source, Reader text) throws IOException {
        StringBuilder line = new StringBuilder();
        int c = text.read();
        if (c < 0) {
            return null;
        }
        for (; c >= 0 && c != '\n' && c != '\r'; c = text.read()) {
            if (c == 0 || line.length() == MAX_LINE_CHARS) {
                throw new InputException(source + ": it is not a table in UTF-8 text. Save it as \"CSV UTF-8\".");
            }
            if (c != '\uFEFF') {
                line.append((char) c);
            }
        }
        if (c == '\r') {
            text.mark(1);
            if (text.read() != '\n') {
                text.reset();
            }
        }
        return line.toString();
    }
}
