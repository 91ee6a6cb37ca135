package tidewell.common;

import java.math.BigDecimal;
import tools.jackson.core.io.NumberInput;

/** Decimal numbers as people write them. */
public final class Numbers {
    private Numbers() {}

    /** The value, or NaN. Java's own parser would also take "5d", "0x1p3" and "Infinity". */
    static double parse(String text) {
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if ((c < '0' || c > '9') && ".-+eE".indexOf(c) < 0) {
                return Double.NaN;
            }
        }
        try {
            double value = NumberInput.parseDouble(text, /* useFastParser= */ true);
            return Double.isFinite(value) ? value : Double.NaN;
        } catch (NumberFormatException e) {
            return Double.NaN;
        }
    }

    /** The shortest digits that read back as this value, with no exponent. */
    public static String plain(double value) {
        if (!Double.isFinite(value)) {
            return Double.toString(value);
        }
        String digits = Double.toString(value + 0.0);
        if (digits.indexOf('E') < 0) {
            return digits.endsWith(".0") ? digits.substring(0, digits.length() - 2) : digits;
        }
        return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
    }

    static String outOfRange(double value, double min, double max) {
        String cause = value < 0 && min >= 0 ? " is negative" : " is out of range";
        return plain(value) + cause + ". Give a number from " + plain(min) + " to " + plain(max) + ".";
    }

    public static boolean isNegative(String text) {
        return text.matches("-\\d+(\\.\\d+)?");
    }
}
