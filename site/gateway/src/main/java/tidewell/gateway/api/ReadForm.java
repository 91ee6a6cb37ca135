package tidewell.gateway.api;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
    Api.Answer answer(JsonNode json, Api.Page page, Instant oldest) {
        Field list = fields.get("items");
        JsonNode items = list == null ? json : list.in(json);
        var readings = new ArrayList<Api.Reading>();
        if (readsEachAlone()) {
            readings.add(reading(items, page.id(), oldest));
        } else if (items.isArray()) {
            items.forEach(item -> readings.add(reading(item, oldest)));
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

    Api.Reading reading(JsonNode item, Instant oldest) {
        return reading(item, id(item), oldest);
    }

    /** A cloud goes on showing the last that it heard of a battery. That is no reading. */
    private Api.Reading reading(JsonNode item, String id, Instant oldest) {
        if ((has("online") && !text("online", item).equals("true"))
                || (has("time") && time(item).isBefore(oldest))) {
            return new Api.Reading(id, Double.NaN, Double.NaN, Double.NaN, Double.NaN, Double.NaN, false);
        }
        return new Api.Reading(
                id,
                number("power_w", item),
                number("baseline_w", item),
                number("charge_pct", item),
                number("discharge_limit_w", item),
                number("charge_limit_w", item),
                text("withdrawn", item).equals("true"));
    }

    private Instant time(JsonNode item) {
        double epoch = number("time", item);
        if (!Double.isNaN(epoch)) {
            return Instant.ofEpochMilli((long) (epoch < LEAST_EPOCH_MILLIS ? 1_000 * epoch : epoch));
        }
        try {
            return OffsetDateTime.parse(text("time", item)).toInstant();
        } catch (DateTimeParseException _) {
            return Instant.MIN;
        }
    }

    private double number(String name, JsonNode item) {
        Field field = fields.get(name);
        return field == null ? Double.NaN : field.number(item);
    }

    private String text(String name, JsonNode item) {
        Field field = fields.get(name);
        return field == null ? "" : field.text(item);
    }
}
