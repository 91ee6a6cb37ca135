package tidewell.common;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Refuses the columns of a table that nobody reads, since their writer believes that they count. What one was meant to
 * be is only suggested, never guessed: {@code status} may as well be the state of an order.
 */
public final class Headings {
    /** Words that people add to a heading without changing what it means. */
    private static final Set<String> PADDING = Set.of(
            "name", "id", "no", "nr", "number", "code", "type", "is", "of", "the", "in", "new", "current", "unit",
            "battery", "asset", "site", "device", "max", "maximum", "min", "minimum", "rated", "nominal", "usable",
            "power", "time", "count");

    private static final Set<String> POWER_OR_ENERGY = Set.of("w", "kw", "mw", "wh", "kwh", "mwh", "kva", "watts");
    private static final Set<String> TIME = Set.of("ms", "s", "sec", "secs", "seconds", "millis", "minutes", "h");
    private static final Set<String> SHARE = Set.of("pct", "percent", "percentage", "%");

    /** Other words of the trade for a column, in English and German. */
    private static final Map<String, List<String>> SYNONYMS = Map.ofEntries(
            Map.entry(
                    "owner",
                    List.of(
                            "customer",
                            "client",
                            "payee",
                            "holder",
                            "ownedby",
                            "kunde",
                            "eigent\u00fcmer",
                            "besitzer")),
            Map.entry(
                    "standing",
                    List.of("status", "state", "active", "enabled", "disabled", "suspended", "retired", "zustand")),
            Map.entry("maker", List.of("manufacturer", "vendor", "brand", "oem", "hersteller")),
            Map.entry(Labels.CONNECTION, List.of("ean", "malo", "mpan", "marketlocation", "marktlokation")),
            Map.entry(Labels.GROUP, List.of("gruppe", "reservegroup")),
            Map.entry(Labels.AREA, List.of("feeder", "gridarea", "substation", "netzgebiet")),
            Map.entry("link", List.of("connection", "connectivity", "anbindung")),
            Map.entry("capacity_kwh", List.of("energy", "kapazit\u00e4t")),
            Map.entry("meter_lag_ms", List.of("lag", "meterdelay", "meterlatency")),
            Map.entry("meter_error_pct", List.of("accuracy", "meteraccuracy", "meterclass", "genauigkeit")),
            Map.entry("command_gap_ms", List.of("gap", "commandinterval", "setpointgap", "setpointinterval")),
            Map.entry(RevertTimes.REVERT, List.of("timer", "reverttimer", "reversion", "timeout", "watchdog")),
            Map.entry("scale", List.of("factor", "scaling", "scalefactor", "fullscale", "multiplier")),
            Map.entry("period_ms", List.of("cycle", "interval")),
            Map.entry("until", List.of("to", "end", "bis")),
            Map.entry("band_pct", List.of("tolerance")),
            Map.entry("common_address", List.of("asdu", "asduaddress", "casdu", "ca")));

    private static final String NOTE = "(note|comment|remark)s?(_.*)?";

    /** Headings that say themselves that they are for people, or for the simulator. */
    private static final Pattern FOR_OTHERS = Pattern.compile(NOTE + "|sim_.*");

    private static final int MAX_NAMED = 40;

    /** In a shorter word, one other letter makes another word: {@code line} is no slip for {@code link}. */
    private static final int SHORTEST_WITH_WRONG_LETTER = 5;

    private static final int SHORTEST_WITH_SLIP = 4;

    private Headings() {}

    /** Whether the heading says that its column is for people. */
    public static boolean isNote(String heading) {
        return heading.matches(NOTE);
    }

    /**
     * Refuses every heading but the known ones, those of notes, the simulator's and those that the sender names.
     *
     * @param remedy says how to have columns passed over, given their headings as one list
     */
    public static void refuseUnread(
            Table table, List<String> known, List<String> ignored, UnaryOperator<String> remedy) {
        List<String> passedOver = ignored.stream().map(Header::nameOf).toList();
        for (String heading : passedOver) {
            if (known.contains(heading) && table.columns().contains(heading)) {
                throw table.headingError(heading, "this column cannot be ignored. Remove it from the table.");
            }
        }
        List<String> unread = unread(table, known).stream()
                .filter(heading -> !passedOver.contains(heading))
                .toList();
        if (!unread.isEmpty()) {
            String names = Stream.concat(passedOver.stream(), unread.stream())
                    .limit(MAX_NAMED)
                    .collect(Collectors.joining(","));
            refuseLookalikes(table, known, unread, " " + remedy.apply(names));
            throw table.headingError(
                    unread.getFirst(),
                    "this column is not read, so nothing was done. The columns are: " + String.join(", ", known) + ". "
                            + remedy.apply(names));
        }
    }

    /** For a table that others read too: refuses only a heading that resembles a known column which it lacks. */
    public static void refuseLookalikes(Table table, List<String> known) {
        refuseLookalikes(table, known, unread(table, known), "");
    }

    private static void refuseLookalikes(Table table, List<String> known, List<String> unread, String remedy) {
        for (String heading : unread) {
            for (String column : known) {
                if (!table.columns().contains(column) && resembles(heading, column)) {
                    throw table.headingError(
                            heading,
                            "this column is not read. If it is meant as " + column
                                    + ", give it that heading. If not, remove it." + remedy);
                }
            }
        }
    }

    private static List<String> unread(Table table, List<String> known) {
        return table.columns().stream()
                .filter(heading ->
                        !known.contains(heading) && !FOR_OTHERS.matcher(heading).matches())
                .toList();
    }

    private static boolean resembles(String heading, String column) {
        Set<String> units = Stream.of(POWER_OR_ENERGY, TIME, SHARE)
                .filter(kind -> kind.contains(column.substring(column.lastIndexOf('_') + 1)))
                .findFirst()
                .orElse(Set.of());
        String given = stem(heading, units);
        String stem = stem(column, units);
        if (given.isEmpty() || stem.isEmpty()) {
            return false;
        }
        // A heading in camel case has come here as one word.
        boolean padded = Stream.concat(PADDING.stream(), units.stream())
                .anyMatch(word -> given.equals(stem + word) || given.equals(word + stem));
        return padded
                || Stream.concat(Stream.of(stem), SYNONYMS.getOrDefault(column, List.of()).stream())
                        .anyMatch(name -> given.equals(name) || oneSlipApart(given, name));
    }

    private static String stem(String heading, Set<String> units) {
        return Arrays.stream(heading.split("[^\\p{L}%]+"))
                .filter(word -> !PADDING.contains(word) && !units.contains(word))
                .collect(Collectors.joining());
    }

    /** One letter added, left out or mistyped, or two swapped. */
    private static boolean oneSlipApart(String given, String name) {
        if (name.length() < SHORTEST_WITH_SLIP) {
            return false;
        }
        int at = Math.max(0, Arrays.mismatch(given.toCharArray(), name.toCharArray()));
        String a = given.substring(at);
        String b = name.substring(at);
        if (a.length() != b.length()) {
            return Math.abs(a.length() - b.length()) == 1 && (a.endsWith(b) || b.endsWith(a));
        }
        boolean swapped = a.length() > 1 && a.equals("" + b.charAt(1) + b.charAt(0) + b.substring(2));
        return swapped || (name.length() >= SHORTEST_WITH_WRONG_LETTER && a.endsWith(b.substring(1)));
    }
}
