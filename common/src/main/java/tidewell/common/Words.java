package tidewell.common;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;

/** How Java names are spelt in files. */
public final class Words {
    private Words() {}

    public static String of(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    /** {@code peerPort} is {@code peer_port}. Units are abbreviated: {@code ageSeconds} is {@code age_s}. */
    public static String key(String javaName) {
        return javaName.replaceAll("Seconds$", "S")
                .replaceAll("Millis$", "Ms")
                .replaceAll("Watts$", "W")
                .replaceAll("(?<=.)([A-Z])", "_$1")
                .toLowerCase(Locale.ROOT);
    }

    static <E> Optional<E> choice(Class<E> type, String text) {
        for (E constant : type.getEnumConstants()) {
            if (((Enum<?>) constant).name().equalsIgnoreCase(text)) {
                return Optional.of(constant);
            }
        }
        return Optional.empty();
    }

    static String notAChoice(Class<?> type, String text) {
        return TextFiles.quote(text) + " is not known. Use one of: "
                + Arrays.stream(type.getEnumConstants())
                        .map(constant -> of((Enum<?>) constant))
                        .collect(Collectors.joining(", "))
                + ".";
    }

    static Optional<Boolean> flag(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "on", "1" -> Optional.of(true);
            case "false", "no", "off", "0" -> Optional.of(false);
            default -> Optional.empty();
        };
    }

    static String notAFlag(String text) {
        return TextFiles.quote(text) + " is neither true nor false. Write one of those.";
    }
}
