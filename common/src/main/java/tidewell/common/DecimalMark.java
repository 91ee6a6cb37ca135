package tidewell.common;

import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Taking a thousands separator for a decimal mark is wrong a thousandfold. So a table keeps to one mark, and 1.500 or
 * 1,500 is read only if that mark has been seen before or is the one that goes with the table's separator.
 * None goes with tabs, which a spreadsheet of any country puts between cells that are copied.
 */
final class DecimalMark {
    private static final Pattern GROUPED_THOUSANDS = Pattern.compile("[-+]?[1-9][0-9]{0,2}[.,][0-9]{3}");

    private final char usual;
    private char seen;
    private boolean settled;

    DecimalMark(char separator) {
        usual = switch (separator) {
            case ';' -> ',';
            case ',' -> '.';
            default -> 0;
        };
    }

    /** What is wrong with the table's next number, and what to do. */
    Optional<String> problem(String number) {
        char mark = number.indexOf(',') >= 0 ? ',' : '.';
        if (number.indexOf(mark) < 0 || (mark == seen && settled)) {
            return Optional.empty();
        }
        boolean mayBeGrouped = GROUPED_THOUSANDS.matcher(number).matches();
        if (mark == seen) {
            settled = !mayBeGrouped;
            return Optional.empty();
        }
        if (seen != 0) {
            return Optional.of(TextFiles.quote(number) + " has a '" + mark + "', but earlier numbers have a '" + seen
                    + "'. Use one decimal mark, and no thousands separator.");
        }
        if (mark != usual && mayBeGrouped) {
            return Optional.of(doubt(number, mark));
        }
        seen = mark;
        settled = !mayBeGrouped;
        return Optional.empty();
    }

    /** Whether some number has had a mark that can only be a decimal one. */
    boolean isSettled() {
        return settled;
    }

    String doubt(String number, char mark) {
        return "the '" + mark + "' in " + TextFiles.quote(number)
                + " may mark decimals or thousands. Write it like 1234 or 1234" + (usual == 0 ? mark : usual) + "5.";
    }
}
