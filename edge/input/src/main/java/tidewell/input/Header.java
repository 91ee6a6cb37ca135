package tidewell.input;

import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The line of a table that names its columns. It may stand below a title, and it shows which separator is in use. */
record Header(long line, char separator, List<String> names) {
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
                    candidate.refuseRowsIn(source, title);
                    return candidate;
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

    /** Sorting a whole file puts its header among the rows. A line that fills most columns is no title. */
    private void refuseRowsIn(String source, List<String> title) {
        for (int i = 0; i < title.size(); i++) {
            String text = title.get(i);
            long cells = new Header(i + 1, separator, split(text, separator)).filled();
            boolean isRow =
                    cells == filled() || (2 * cells > filled() && text.chars().anyMatch(Character::isDigit));
            if (cells > 1 && isRow && !text.startsWith("#")) {
                throw new InputException(
                        "%s line %d: this looks like a row, but stands above the header in line %d. Move it below, or begin it with # if it is a title."
                                .formatted(source, i + 1, line));
            }
        }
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
