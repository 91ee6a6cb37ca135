package tidewell.common;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The rules for the names of pools, units, makers and owners. */
public final class Names {
    public static final int MAX_LENGTH = 64;

    private static final Pattern POOL = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

    private static final Pattern DIGITS = Pattern.compile("[0-9]+");
    private static final int SPREADSHEET_DIGITS = 15;

    private Names() {}

    /** What is wrong with the name of a unit, maker or owner, and what to do. */
    public static Optional<String> problem(String name) {
        if (name.isBlank()) {
            return Optional.of("the name is empty. Give one.");
        }
        if (name.length() > MAX_LENGTH) {
            return Optional.of("the name has " + name.length() + " characters. Use at most " + MAX_LENGTH + ".");
        }
        if (Formulas.begins(name)) {
            return Optional.of(TextFiles.quote(name)
                    + " would be taken for a formula in a spreadsheet. Start the name with a letter or digit.");
        }
        for (int i = 0; i < name.length(); i++) {
            if (Character.isISOControl(name.charAt(i)) || Character.getType(name.charAt(i)) == Character.FORMAT) {
                return Optional.of(TextFiles.quote(name) + " holds a line break or an invisible character. Remove it.");
            }
        }
        return Optional.empty();
    }

    /** A pool's name is also part of URLs, topics and file names, so its rule is stricter. */
    public static Optional<String> poolProblem(String name) {
        return problem(name)
                .or(() -> POOL.matcher(name).matches()
                        ? Optional.empty()
                        : Optional.of(TextFiles.quote(name) + " cannot name a pool. Use only A-Z, a-z, digits,"
                                + " '.', '_' and '-', and start with a letter or digit."));
    }

    /** What the spellings of one name have in common. Names are kept, and looked up, as they were written. */
    public static String folded(String name) {
        String spaced = name.contains("  ") ? name.replaceAll(" +", " ") : name;
        return Normalizer.normalize(spaced, Normalizer.Form.NFC).toLowerCase(Locale.ROOT);
    }

    /**
     * What else a spreadsheet may save for a name of digits: it drops leading zeros, cuts or rounds what follows the
     * fifteenth digit, and may add a decimal.
     */
    public static List<String> asNumbers(String name) {
        if (!DIGITS.matcher(name).matches()) {
            return List.of();
        }
        Stream<String> shortened = Stream.of(RoundingMode.DOWN, RoundingMode.HALF_UP)
                .filter(_ -> name.startsWith("0") || name.length() > SPREADSHEET_DIGITS)
                .map(mode -> new BigDecimal(name, new MathContext(SPREADSHEET_DIGITS, mode)).toPlainString());
        return Stream.concat(Stream.of(name), shortened)
                .flatMap(number -> Stream.of(number, number + ".0"))
                .filter(number -> !number.equals(name))
                .toList();
    }

    /** The problem with a name that folds like another. {@code place} says where that one stands. */
    public static String respelt(String name, String other, String place) {
        String difference = name.equalsIgnoreCase(other) ? "letter case" : "spacing, or how its letters are encoded";
        return "%s differs from %s (%s) only in %s. Spell them alike, or make them differ by more."
                .formatted(TextFiles.quote(name), TextFiles.quote(other), place, difference);
    }
}
