package tidewell.node.api;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidewell.common.InputException;

/** What a person writes into a pool's log: the reason for an order, or a note on an alarm. */
public final class Remarks {
    /** Each revision under an order repeats its reason. */
    private static final int MAX_CHARS = 200;

    private Remarks() {}

    /** Empty if none was given. */
    public static String oneLine(String what, @Nullable String given) {
        String text = Objects.requireNonNullElse(given, "").strip();
        if (text.length() > MAX_CHARS
                || text.codePoints()
                        .anyMatch(c -> Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE)) {
            throw new InputException("the " + what + " must be one line of at most " + MAX_CHARS + " characters");
        }
        return text;
    }
}
