package tidewell.common;

import java.util.regex.Pattern;

/**
 * Keeps text from running as a formula in a spreadsheet. One of another locale splits a row at semicolons, and
 * then heeds no quotes that began elsewhere, so a cell may also begin inside the text.
 */
final class Formulas {
    private static final String STARTS = "=+-@";
    private static final String FORMULA_AHEAD = "(?=['\" ]*+[=+\\-@])";
    private static final Pattern INNER_START = Pattern.compile(";" + FORMULA_AHEAD);
    private static final Pattern DISARMED = Pattern.compile(";'" + FORMULA_AHEAD);

    private Formulas() {}

    static boolean begins(String text) {
        return !text.isEmpty() && (STARTS.indexOf(text.charAt(0)) >= 0 || text.charAt(0) < ' ');
    }

    /** For text that holds a separator. */
    static String disarmWithin(String text) {
        return INNER_START.matcher(text).replaceAll(";'");
    }

    /** Undoes {@link #disarmWithin} for a name, so that a list which Tidewell wrote goes back in unchanged. */
    static String asWritten(String cell) {
        return cell.indexOf(';') < 0 ? cell : DISARMED.matcher(cell).replaceAll(";");
    }
}
