package tidewell.gateway.api;

import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidewell.common.Default;
import tidewell.common.Range;
import tidewell.common.SlowLimits;
import tidewell.common.Yaml;
import tools.jackson.databind.JsonNode;

/** How the batteries are read: the key {@code read}. */
public final class ReadForm {
    private static final Set<String> REQUIRED = Set.of("power_w", "charge_pct");
    private static final List<String> FIELDS = List.of(
            "items",
            "next",
            "id",
            "power_w",
            "baseline_w",
            "charge_pct",
            "discharge_limit_w",
            "charge_limit_w",
            "withdrawn",
            "online",
            "time");

    /** A time in seconds is below this, and one in milliseconds above. */
    private static final double LEAST_EPOCH_MILLIS = 1e11;

    /** Clocks differ by less, and time zones by more. */
    private static final Duration MOST_AHEAD = Duration.ofMinutes(15);

    /** ISO 8601, with a space for its T or before its offset, and that offset in any of its forms. */
    private static final DateTimeFormatter TIME = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .appendPattern("['T'][' ']")
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .appendPattern("[' ']['UTC']")
            .parseLenient()
            .appendOffset("+HH", "Z")
            .toFormatter(Locale.ROOT);

    /** When an answer came, how old its readings may be, and who is told of a field that cannot be read. */
    record Check(Instant now, int freshMillis, Consumer<String> complaints) {
        void complain(String field, String fault) {
            complaints.accept("read." + field + " " + fault + ". Check it against an answer of the API");
        }
    }

    private record Entry(
            @Nullable Yaml path,

            @Default("1000") @Range(min = 250, max = SlowLimits.MAX_READING_EVERY_MILLIS)
            int everyMillis) {}

    private final int everyMillis;
    private final @Nullable Template path;
    private final Map<String, Field> fields = new HashMap<>();

    ReadForm(Yaml yaml) {
        Entry entry = yaml.as(Entry.class, FIELDS.toArray(String[]::new));
        everyMillis = entry.everyMillis();
        REQUIRED.forEach(yaml::get);
        FIELDS.forEach(key -> yaml.find(key).ifPresent(value -> fields.put(key, Field.of(value))));
        path = entry.path() == null ? null : Template.of(entry.path(), Set.of("id", "page", "cursor"));
        if (path != null) {
            MakerFile.checkPath(yaml.get("path"), path(Api.Page.first("a")));
            if (fields.containsKey("next") != (path.has("page") || path.has("cursor"))) {
                throw yaml.error("pages need both next, and ${cursor} or ${page} in the path. Add what is missing.");
            }
        }
        if (!readsEachAlone()) {
            yaml.get("id");
        }
    }

    public int everyMillis() {
        return everyMillis;
    }

    /** Otherwise only an extension's stream brings readings. */
    public boolean polls() {
        return path != null;
    }

    public boolean readsEachAlone() {
        return path != null && path.has("id");
    }

    public boolean has(String field) {
        return fields.containsKey(field);
    }

    String path(Api.Page page) {
        return Objects.requireNonNull(path)
                .fill(name -> WriteForm.inUrl(
                        switch (name) {
                            case "id" -> page.id();
                            case "page" -> Integer.toString(page.number());
                            default -> page.cursor();
                        }));
    }

    /** An empty page may have a next one. */
    Api.Answer answer(JsonNode json, Api.Page page, Check check) {
        Field list = fields.get("items");
        JsonNode items = list == null ? json : list.in(json);
        var readings = new ArrayList<Api.Reading>();
        if (readsEachAlone()) {
            readings.add(reading(items, page.id(), check));
        } else if (items.isArray()) {
            items.forEach(item -> readings.add(reading(item, check)));
        } else {
            return new Api.Answer.Refused("its answer has no list where read.items says");
        }
        String next = text("next", json);
        boolean last = next.isEmpty() || next.equals("false");
        return new Api.Answer.Done(
                readings,
                last ? Optional.empty() : Optional.of(new Api.Page(page.id(), page.number() + 1, next)),
                Set.of());
    }

    /** Of an item, or of an id that stands alone. */
    String id(JsonNode item) {
        return item.isValueNode() ? item.asString("") : text("id", item);
    }

    Api.Reading reading(JsonNode item, Check check) {
        String id = id(item);
        if (id.isEmpty()) {
            check.complain("id", "is missing in an item");
        }
        return reading(item, id, check);
    }

    /** A cloud goes on showing the last that it heard of a battery. That is no reading. */
    private Api.Reading reading(JsonNode item, String id, Check check) {
        var none = new Api.Reading(id, Double.NaN, Double.NaN, Double.NaN, Double.NaN, Double.NaN, false);
        if ((has("online") && !truth("online", item, check).orElse(false)) || (has("time") && !isRecent(item, check))) {
            return none;
        }
        Optional<Boolean> withdrawn =
                text("withdrawn", item).isEmpty() ? Optional.of(false) : truth("withdrawn", item, check);
        return withdrawn
                .map(isWithdrawn -> new Api.Reading(
                        id,
                        number("power_w", item, check),
                        number("baseline_w", item, check),
                        number("charge_pct", item, check),
                        number("discharge_limit_w", item, check),
                        number("charge_limit_w", item, check),
                        isWithdrawn))
                .orElse(none);
    }

    private Optional<Boolean> truth(String name, JsonNode item, Check check) {
        return switch (text(name, item).strip().toLowerCase(Locale.ROOT)) {
            case "true", "1", "yes", "online" -> Optional.of(true);
            case "false", "0", "no", "offline" -> Optional.of(false);
            default -> {
                unreadable(name, "is neither true nor false", item, check);
                yield Optional.empty();
            }
        };
    }

    private boolean isRecent(JsonNode item, Check check) {
        Instant time;
        try {
            double epoch = Objects.requireNonNull(fields.get("time")).number(item);
            time = Double.isNaN(epoch)
                    ? OffsetDateTime.parse(text("time", item).strip().replaceFirst("(?i)(UTC|GMT)$", "Z"), TIME)
                            .toInstant()
                    : Instant.ofEpochMilli((long) (epoch < LEAST_EPOCH_MILLIS ? 1_000 * epoch : epoch));
        } catch (DateTimeParseException _) {
            unreadable("time", "is no time with an offset, such as 2027-01-10T14:00:00+01:00", item, check);
            return false;
        }
        if (time.isAfter(check.now().plus(MOST_AHEAD))) {
            check.complain("time", "lies ahead of this machine's clock");
            return false;
        }
        return !time.isBefore(check.now().minusMillis(check.freshMillis()));
    }

    private double number(String name, JsonNode item, Check check) {
        Field field = fields.get(name);
        double number = field == null ? Double.NaN : field.number(item);
        if (field != null && Double.isNaN(number)) {
            unreadable(name, "is no number", item, check);
        }
        return number;
    }

    /** With null or an empty text, the API says that it does not know. */
    private void unreadable(String name, String fault, JsonNode item, Check check) {
        JsonNode found = Objects.requireNonNull(fields.get(name)).in(item);
        if (found.isMissingNode()) {
            check.complain(name, "is missing in an item");
        } else if (found.isContainer() || !text(name, item).isBlank()) {
            check.complain(name, fault);
        }
    }

    private String text(String name, JsonNode item) {
        Field field = fields.get(name);
        return field == null ? "" : field.text(item);
    }
}
