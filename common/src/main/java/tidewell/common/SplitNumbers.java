package tidewell.common;

import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Watches a comma-separated table for an unquoted decimal comma, which makes two cells of one number and pushes the
 * rest of the row to the right. If the last columns are optional, every cell may still be valid where it lands. What
 * shows then is a row that is longer than the others, or a small number where text belongs.
 */
final class SplitNumbers {
    private static final Pattern DIGITS = Pattern.compile("[0-9]+");

    /** Three digits, as in {@code 1200,800}, and a lone 0 are taken for numbers of their own. */
    private static final Pattern DECIMALS = Pattern.compile("[1-9]|[0-9]{2}");

    private static final Pattern WHOLE = Pattern.compile("[-+]?[0-9]+");

    /** A rating, or its decimals. Customer numbers are mostly longer. */
    private static final Pattern SMALL_NUMBER = Pattern.compile("[0-9]{1,3}|[0-9]+\\.[0-9]+");

    private static final String FIX =
            " Write the row's numbers with a point, such as 13.5 or 5.0, or separate the cells with semicolons.";

    private final String source;
    private final List<String> headings;
    private final boolean listed;
    private final BitSet required = new BitSet();
    private final BitSet read = new BitSet();
    private final BitSet numbers = new BitSet();
    private final BitSet neverNegative = new BitSet();
    private final BitSet names = new BitSet();
    private int firstWidth;
    private boolean ragged;
    private long overlongLine;
    private long firstSplittableLine;
    private long firstUnevenLine;

    /** Of a row that would be a valid shorter one, if two of its cells were one number. */
    private long firstDoubtfulLine;

    private boolean hasShortRow;
    private boolean hasClearFullRow;
    private boolean hasPoints;

    /** @param listed Tidewell wrote it, with every cell of each row. So a split number would make its row too long */
    SplitNumbers(String source, List<String> headings, List<String> requiredHeadings, boolean listed) {
        this.listed = listed;
        this.source = source;
        this.headings = headings;
        requiredHeadings.forEach(heading -> required.set(headings.indexOf(heading)));
    }

    void readAsText(int column) {
        read.set(column);
    }

    void readAsNumber(int column) {
        numbers.set(column);
    }

    void readAsNeverNegative(int column) {
        neverNegative.set(column);
    }

    void readAsName(int column) {
        names.set(column);
    }

    /** Judges a row once it has been read, when it is known what its columns hold. */
    void check(long line, List<String> row, int filled) {
        firstWidth = firstWidth == 0 ? row.size() : firstWidth;
        ragged |= row.size() != firstWidth;
        boolean overlong = row.size() > headings.size();
        int landing = landing(row, filled, overlong);
        if (landing >= 0 && splitsBefore(row, landing)) {
            throw pushed(line, row, landing);
        }
        if (overlong && overlongLine == 0 && !required.get(headings.size() - 1) && splitsBefore(row, filled - 1)) {
            overlongLine = line;
        }
        noteEvenness(line, row, filled);
        // A comma at the end of every row is a habit of the writer, and no sign of anything.
        if (overlongLine > 0 && ragged) {
            throw new InputException(source + " line " + overlongLine + ": the row has more cells than the header."
                    + " A decimal comma may have split a number. If not, remove the commas at its end." + FIX);
        }
    }

    private void noteEvenness(long line, List<String> row, int filled) {
        int last = filled - 1;
        boolean fitsBefore = last > 0 && !(row.get(last).startsWith("-") && neverNegative.get(last - 1));
        boolean couldBeShorter = !required.get(last) && numbers.get(last) && fitsBefore;
        if (firstDoubtfulLine == 0 && couldBeShorter && splitsBefore(row, last)) {
            firstDoubtfulLine = line;
        }
        hasShortRow |= row.size() < headings.size();
        hasClearFullRow = hasClearFullRow
                || (row.size() >= headings.size() && !(couldBeShorter && splitsBefore(row, last, DECIMALS)));
        hasPoints = hasPoints || hasPoint(row);
    }

    /**
     * Once all rows are read. If a writer leaves out last cells, a split number can fill a row and leave no sign. One
     * number with a point shows that it has no decimal comma.
     */
    void finish(boolean strict) {
        if (firstDoubtfulLine > 0 && !hasPoints && (hasShortRow || (strict && !hasClearFullRow))) {
            throw new InputException(source + " line " + firstDoubtfulLine
                    + ": this may be a row that leaves out its last cell, and has a decimal comma." + FIX);
        }
    }

    /** For a table in which a doubt is as bad as a mistake. It follows {@link #check}. */
    void checkStrictly(long line, List<String> row, int filled) {
        if (firstSplittableLine == 0 && splitsBefore(row, filled - 1)) {
            firstSplittableLine = line;
        }
        if (firstUnevenLine == 0 && row.size() != headings.size()) {
            firstUnevenLine = line;
        }
        if (firstSplittableLine > 0 && firstUnevenLine > 0) {
            throw new InputException(source + " line " + firstUnevenLine
                    + ": the row has not as many cells as the header, so a comma in a number on line "
                    + firstSplittableLine + " would go unseen. Give every row all its commas." + FIX);
        }
        for (int column = 1; column < filled; column++) {
            String cell = row.get(column);
            boolean astray = numbers.get(column)
                    ? cell.length() > 1
                            && cell.startsWith("0")
                            && DIGITS.matcher(cell).matches()
                    : !read.get(column) && isNumber(cell);
            if (astray && splitsBefore(row, column)) {
                throw pushed(line, row, column);
            }
        }
    }

    private InputException pushed(long line, List<String> row, int column) {
        String heading = headings.get(column);
        return new InputException(source + " line " + line + ": a decimal comma may have pushed "
                + TextFiles.quote(row.get(column)) + " into "
                + (heading.isEmpty() ? "a column with no heading." : "the column " + heading + ".") + FIX);
    }

    /** The column in which a number ends the row although none belongs there, or -1. */
    private int landing(List<String> row, int filled, boolean overlong) {
        int last = filled - 1;
        boolean unwanted = headings.get(last).isEmpty() || (overlong && !read.get(last) && !hasPoint(row));
        if (unwanted && isNumber(row.get(last))) {
            return last;
        }
        while (last > 0 && (!read.get(last) || row.get(last).isEmpty())) {
            last--;
        }
        if (!names.get(last) || required.get(last) || (listed && row.size() == headings.size())) {
            return -1;
        }
        String name = row.get(last);
        return SMALL_NUMBER.matcher(name).matches() || (overlong && isNumber(name)) ? last : -1;
    }

    /** Whether two cells up to this column could be the halves of one number. */
    private boolean splitsBefore(List<String> row, int column) {
        return splitsBefore(row, column, DIGITS);
    }

    private boolean splitsBefore(List<String> row, int column, Pattern secondHalf) {
        return numbers.stream()
                .anyMatch(at -> at < column
                        && WHOLE.matcher(row.get(at)).matches()
                        && secondHalf.matcher(row.get(at + 1)).matches());
    }

    private static boolean hasPoint(List<String> row) {
        return row.stream().anyMatch(cell -> cell.contains(".") && isNumber(cell));
    }

    private static boolean isNumber(String cell) {
        return !Double.isNaN(Numbers.parse(cell));
    }
}
