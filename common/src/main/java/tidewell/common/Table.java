package tidewell.common;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * A CSV table as a person saved it, read one row at a time. The getters read the current row, and every failure is an
 * {@link InputException} that names the file, line and column. Columns are asked for in lower case.
 */
public final class Table {

    /** How a spreadsheet saves a serial number of twelve or more digits, most of which are then lost. */
    private static final Pattern SHORTENED_NUMBER = Pattern.compile("[1-9]([.,][0-9]+)?E\\+[0-9]{2,}");

    /** What a spreadsheet's failed lookup leaves, in English or German, or a letter that an earlier program lost. */
    private static final Pattern NO_VALUE = Pattern.compile("#(N/A|NV|[A-Z/0]+[!?])|.*\uFFFD.*");

    /** The column that marks Tidewell's own list of units, whose names must go back in as they were enrolled. */
    private static final String EXPORT_MARK = "superseded";

    private static final double MAX_EXACT_WHOLE = 0x1p53;

    private final String source;
    private final Header header;
    private final Map<String, Integer> columns = new LinkedHashMap<>();
    private final List<String> row = new ArrayList<>();
    private final SplitNumbers splitNumbers;
    private final DecimalMark decimalMark;
    private long line;
    private @Nullable InputException thousandsInDoubt;

    private Table(String source, Header header, List<String> required) {
        this.source = source;
        this.header = header;
        splitNumbers = new SplitNumbers(
                source, header.names(), required, header.names().contains(EXPORT_MARK));
        decimalMark = new DecimalMark(header.separator());
        line = header.line();
        for (int i = 0; i < header.names().size(); i++) {
            String name = header.names().get(i);
            if (!name.isEmpty() && columns.put(name, i) != null) {
                throw error("the header has the column " + TextFiles.quote(name) + " twice. Remove one.");
            }
        }
    }

    /** Calls {@code eachRow} at every row that is not empty. A name that ends in {@code .gz} is unpacked. */
    public static void read(Path file, List<String> required, Consumer<Table> eachRow) {
        read(file.toString(), TextFiles.open(file), required, eachRow);
    }

    /** The same for text from elsewhere, which messages call {@code source}. Closes the text. */
    public static void read(String source, Reader text, List<String> required, Consumer<Table> eachRow) {
        read(source, text, required, eachRow, false);
    }

    /** The same for rows that move power. It also refuses any row whose cells may have slipped. */
    public static void readStrictly(String source, Reader text, List<String> required, Consumer<Table> eachRow) {
        Consumer<Table> checked = row -> {
            row.refuseStrayCells();
            eachRow.accept(row);
        };
        read(source, text, required, checked, true);
    }

    private static void read(
            String source, Reader text, List<String> required, Consumer<Table> eachRow, boolean strict) {
        try (Reader buffered = new BufferedReader(text)) {
            new Table(source, Header.find(source, buffered, required), required).readRows(buffered, eachRow, strict);
        } catch (IOException e) {
            throw TextFiles.unreadable(source, e);
        }
    }

    private void readRows(Reader text, Consumer<Table> eachRow, boolean strict) {
        try (Cells cells = new Cells(text, header.separator())) {
            while (advance(cells)) {
                if (cells.swallowedRows(header.names().size())) {
                    throw error("a quote that opens here takes in the rows up to line "
                            + (header.line() + cells.linesRead()) + ". Remove it, or write the cell on one line.");
                }
                int filled = row.size();
                while (filled > 0 && row.get(filled - 1).isEmpty()) {
                    filled--;
                }
                if (filled > header.names().size()) {
                    throw error("the row has " + filled + " cells, but the header has "
                            + header.names().size()
                            + ". Write decimals with a point, and quote text that holds the separator.");
                }
                if (filled > 0) {
                    eachRow.accept(this);
                    if (header.separator() == ',') {
                        splitNumbers.check(line, row, filled);
                        if (strict) {
                            splitNumbers.checkStrictly(line, row, filled);
                        }
                    }
                }
            }
        }
        splitNumbers.finish(strict);
        if (thousandsInDoubt != null && !decimalMark.isSettled()) {
            throw thousandsInDoubt;
        }
    }

    /** Refuses rows above the header, and cells with no heading. The first column may lack one, since some programs number their rows there. */
    public void refuseUnreadParts() {
        refuseUnreadParts(1);
    }

    private void refuseUnreadParts(int fromColumn) {
        if (header.rowAbove() > 0) {
            throw new InputException(
                    "%s line %d: this looks like a row, but stands above the header in line %d. Move it below, or begin it with # if it is a title."
                            .formatted(source, header.rowAbove(), header.line()));
        }
        for (int i = fromColumn; i < Math.min(row.size(), header.names().size()); i++) {
            if (header.names().get(i).isEmpty() && !row.get(i).isEmpty()) {
                throw error(TextFiles.quote(row.get(i))
                        + " stands in a column with no heading. Give it one, or remove it.");
            }
        }
    }

    private void refuseStrayCells() {
        refuseUnreadParts(0);
        for (int i = 0; i < Math.min(row.size(), header.names().size()); i++) {
            String cell = row.get(i);
            if (cell.lines().skip(1).anyMatch(later -> later.indexOf(header.separator()) >= 0)) {
                throw error(
                        "a quote that opens here may take in the next row. Remove it, or write the cell on one line.");
            }
        }
    }

    private boolean advance(Cells cells) {
        line = header.line() + cells.linesRead() + 1;
        try {
            return cells.next(row);
        } catch (JacksonException e) {
            if (e.getCause() instanceof IOException cause) {
                throw TextFiles.unreadable(source, cause);
            }
            throw error("a quote is not closed, or a cell is longer than " + Header.MAX_LINE_CHARS
                    + " characters, or the row than " + Cells.MAX_ROW_CHARS + ". Mend the row.");
        }
    }

    /** The line of the file on which this row starts. */
    public long line() {
        return line;
    }

    public Set<String> columns() {
        return Collections.unmodifiableSet(columns.keySet());
    }

    /** Whether the column exists and this row has something in it. */
    public boolean has(String column) {
        return !text(column, "").isEmpty();
    }

    public String text(String column, String fallback) {
        Integer index = columns.get(column);
        if (index == null || index >= row.size() || row.get(index).isEmpty()) {
            return fallback;
        }
        splitNumbers.readAsText(index);
        return Formulas.asWritten(row.get(index));
    }

    public String text(String column) {
        String text = text(column, "");
        if (text.isEmpty()) {
            throw error(column, "the cell is empty. Fill it in, or remove the row.");
        }
        return text;
    }

    /** The name of a unit, maker or owner. */
    public String name(String column) {
        String name = text(column);
        splitNumbers.readAsName(indexOf(column));
        Names.problem(name).ifPresent(problem -> {
            throw error(column, problem);
        });
        if (name.indexOf('+') > 0 && SHORTENED_NUMBER.matcher(name).matches()) {
            throw error(
                    column,
                    TextFiles.quote(name) + " is a long number that a spreadsheet has shortened."
                            + " Format the column as text, and fill it in again.");
        }
        if (NO_VALUE.matcher(name).matches() && !columns.containsKey(EXPORT_MARK)) {
            throw error(
                    column,
                    TextFiles.quote(name) + " is a spreadsheet's error, or has lost a letter. Fill in the name again.");
        }
        return name;
    }

    public double number(String column) {
        String text = numeral(column);
        double value = Numbers.parse(text.replace(',', '.').replace('\u2212', '-'));
        if (Double.isNaN(value)) {
            throw error(
                    column,
                    TextFiles.quote(text)
                            + " is not a number. Write it like 1234.5, with no unit and no thousands separator.");
        }
        decimalMark.problem(text).ifPresent(problem -> {
            throw error(column, problem);
        });
        return value;
    }

    private String numeral(String column) {
        String text = text(column);
        splitNumbers.readAsNumber(indexOf(column));
        return text;
    }

    private int indexOf(String column) {
        return Objects.requireNonNull(columns.get(column));
    }

    public double number(String column, double min, double max) {
        double value = number(column);
        if (min >= 0) {
            splitNumbers.readAsNeverNegative(indexOf(column));
        }
        if (value < min || value > max) {
            throw error(column, Numbers.outOfRange(value, min, max));
        }
        return value;
    }

    /** The same for a figure that is often in the thousands, so that {@code 18,000} needs another number to explain it. */
    public double largeNumber(String column, double min, double max) {
        double value = number(column, min, max);
        String text = text(column);
        if (thousandsInDoubt == null && text.contains(",") && !decimalMark.isSettled()) {
            thousandsInDoubt = error(column, decimalMark.doubt(text, ','));
        }
        return value;
    }

    /** The same, with a value for an empty cell or a missing column. */
    public double number(String column, double min, double max, double fallback) {
        return has(column) ? number(column, min, max) : fallback;
    }

    /** Exact over all 64 bits. A spreadsheet's "12.0" is whole too. */
    public long whole(String column, long min, long max) {
        long value;
        try {
            value = Long.parseLong(numeral(column));
        } catch (NumberFormatException e) {
            double rounded = number(column, -MAX_EXACT_WHOLE, MAX_EXACT_WHOLE);
            if (rounded != Math.rint(rounded)) {
                throw error(column, Numbers.plain(rounded) + " has a fraction. Give a whole number.");
            }
            value = (long) rounded;
        }
        if (value < min || value > max) {
            throw error(column, Numbers.outOfRange((double) value, (double) min, (double) max));
        }
        return value;
    }

    /** The constant that the cell names, in any letter case. */
    public <E extends Enum<E>> E choice(String column, Class<E> type) {
        String text = text(column);
        return Words.choice(type, text).orElseThrow(() -> error(column, Words.notAChoice(type, text)));
    }

    public boolean flag(String column) {
        String text = text(column);
        return Words.flag(text).orElseThrow(() -> error(column, Words.notAFlag(text)));
    }

    /** An error in this row. The problem gives the cause and what to do. */
    public InputException error(String problem) {
        return new InputException(source + " line " + line + ": " + problem);
    }

    InputException headingError(String heading, String problem) {
        return new InputException(source + " line " + header.line() + ", column " + heading + ": " + problem);
    }

    public InputException error(String column, String problem) {
        return new InputException(source + " line " + line + ", column " + column + ": " + problem);
    }
}
