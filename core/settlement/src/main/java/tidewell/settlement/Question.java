package tidewell.settlement;

import java.io.IOException;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidewell.common.InputException;
import tidewell.common.Labels;
import tidewell.common.Moments;
import tidewell.settlement.query.Selection;
import tidewell.settlement.query.Times;
import tidewell.settlement.query.UnitKeys;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.statement.Quarters;
import tidewell.web.NodeClient;

/** The parameters of a query, as they stand in a URL. The command line and an export's manifest use the same.
 *
 * @param labelled the units that its labels select, each with its value of {@code by}. Only a node can find them
 */
public record Question(Map<String, String> parameters, Optional<UnitKeys> labelled) {
    /** To go after other parameters. */
    public static final String AND_LABELS = " " + String.join(" ", Labels.COLUMNS);

    /** The parameters that select commands. */
    public static final String OF_ROWS = "from to day zone epoch unit";

    public static final Question EVERYTHING = new Question(Map.of());
    private static final int MAX_YEAR = 9_999;

    public Question(Map<String, String> parameters) {
        this(parameters, Optional.empty());
    }

    public boolean needsLabels() {
        return parameters.containsKey("by") || parameters.keySet().stream().anyMatch(Labels::isColumn);
    }

    private UnitKeys labelledUnits() {
        return labelled.orElseThrow(
                () -> new InputException("labels are in the catalog, and not in the record: ask a node"));
    }

    /** What a unit's energy of a time is summed by: its label then, or else its name. It is empty if it was not selected. */
    public BiFunction<String, Long, Optional<String>> keys() {
        return needsLabels() ? labelledUnits()::at : (unit, _) -> Optional.of(unit);
    }

    public int stepMinutes() {
        String step = text("step").orElse("15m");
        return switch (step) {
            case "5m" -> 5;
            case "15m" -> 15;
            default -> throw new InputException("step is '" + step + "': give 5m or 15m");
        };
    }

    /** Of parameters, from a list with spaces. */
    public static List<String> names(String spaced) {
        return List.of(spaced.split(" ", -1));
    }

    /** Refuses a parameter that another makes void. Only for a new question: an old export's may have one. */
    public Question checked() {
        if (text("by").filter(column -> !Labels.isColumn(column)).isPresent()) {
            throw new InputException(
                    "by must be one of " + String.join(", ", Labels.COLUMNS) + ". Leave it out for each unit's energy");
        }
        if (parameters.containsKey("zone") && !parameters.containsKey("day")) {
            throw new InputException("zone goes only with day: give one, or write from and to with their offsets");
        }
        if (parameters.containsKey("after") && !Collections.disjoint(parameters.keySet(), names(OF_ROWS + " links"))) {
            throw new InputException("after gives all later segments whole, so it goes with no selection and no links");
        }
        if (parameters.containsKey("through") && !parameters.containsKey("after")) {
            throw new InputException("through goes only with after");
        }
        if (text("links")
                .filter(form -> !List.of("packed", "only").contains(form))
                .isPresent()) {
            throw new InputException("links can only be packed, or only");
        }
        return this;
    }

    /** A null value leaves the parameter out. */
    public Question with(String name, @Nullable Object value) {
        var more = new TreeMap<>(parameters);
        if (value != null) {
            more.put(name, value.toString());
        }
        return new Question(more, labelled);
    }

    public Optional<String> text(String name) {
        return Optional.ofNullable(parameters.get(name));
    }

    public String queryString() {
        return parameters.entrySet().stream()
                .map(parameter -> NodeClient.encode(parameter.getKey()) + "=" + NodeClient.encode(parameter.getValue()))
                .collect(Collectors.joining("&"));
    }

    public Selection selection() {
        Selection period = parameters.containsKey("day") ? wholeDay() : period();
        Selection epochs =
                number("epoch", 1, Selection.MAX_EPOCH).map(period::inEpoch).orElse(period);
        Selection units = needsLabels() ? epochs.ofUnits(labelledUnits()) : epochs;
        Selection owned = text("owner").map(units::ofOwner).orElse(units);
        return text("unit").map(owned::ofUnit).orElse(owned);
    }

    public boolean selectsAllOfAPeriod() {
        return Collections.disjoint(parameters.keySet(), names("epoch unit"));
    }

    public long epoch() {
        return number("epoch", 1, Selection.MAX_EPOCH)
                .orElseThrow(() -> new InputException("name the epoch with --epoch"));
    }

    public int stepSeconds() {
        String step = text("step").orElse("1");
        if (!names("1 2 4 10").contains(step)) {
            throw new InputException("step is '" + step + "': give 1, 2, 4 or 10, in seconds");
        }
        return Integer.parseInt(step);
    }

    public boolean flag(String name) {
        String word = text(name).orElse("false");
        if (!names("true false").contains(word)) {
            throw new InputException(name + " is '" + word + "': give true or false");
        }
        return word.equals("true");
    }

    public Quarters day() {
        String day = text("day")
                .orElseThrow(() -> new InputException("a statement is of one day: give one, such as 2027-03-28"));
        String zone = text("zone").orElse("UTC");
        try {
            var quarters = new Quarters(LocalDate.parse(day), Moments.zone(zone));
            if (quarters.day().getYear() < LocalDate.EPOCH.getYear()
                    || quarters.day().getYear() > MAX_YEAR) {
                throw new DateTimeException("out of range");
            }
            return quarters;
        } catch (DateTimeException problem) {
            throw new InputException("day is '" + day + "': give a date such as 2027-03-28", problem);
        }
    }

    /** The chain as of the segment that is asked for, if one is. */
    public Chain cut(Chain chain) throws IOException {
        Optional<Long> number = number("as_of", 0, chain.head().number());
        return number.isPresent() ? chain.asOf(number.get()) : chain;
    }

    public Optional<Long> number(String name, long min, long max) {
        return text(name).map(text -> {
            if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) < min || Long.parseLong(text) > max) {
                throw new InputException(name + " is '" + text + "': give a whole number from " + min + " to " + max);
            }
            return Long.parseLong(text);
        });
    }

    private Selection wholeDay() {
        if (parameters.containsKey("from") || parameters.containsKey("to")) {
            throw new InputException("day cannot go with from or to: give one or the other");
        }
        return Selection.period(day().fromMicros(), day().toMicros());
    }

    private Selection period() {
        long fromMicros = text("from").map(text -> Times.parse("from", text)).orElse(Long.MIN_VALUE);
        long toMicros = text("to").map(text -> Times.parse("to", text)).orElse(Long.MAX_VALUE);
        if (fromMicros >= toMicros) {
            throw new InputException("from is not before to: swap them");
        }
        return Selection.period(fromMicros, toMicros);
    }
}
