package tidewell.gateway.api;

import java.math.BigDecimal;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidewell.common.Default;
import tidewell.common.Numbers;
import tidewell.common.Range;
import tidewell.common.Yaml;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** How orders become a request: the key {@code set} or {@code release}. */
public final class WriteForm {
    private static final JsonMapper JSON = JsonMapper.shared();
    private static final String ID = "id";
    private static final String ITEMS = "items";
    private static final String DURATION = "duration_s";
    private static final Set<String> POWERS = Set.of("power", "offset", "power_size", "offset_size");

    enum Method {
        POST,
        PUT,
        PATCH,
        DELETE
    }

    private record Entry(
            @Default("POST") Method method,
            Yaml path,
            @Default("''") Yaml body,
            @Nullable Yaml item,
            @Default("1") @Range(min = 1, max = 10_000) int batch,
            @Default("1") @Range(min = -1e6, max = 1e6) double scale,
            @Nullable Yaml chargeWord,
            @Nullable Yaml dischargeWord,
            @Nullable Yaml failed) {}

    private final Entry entry;
    private final int timerSeconds;
    private final Template path;
    private final Template body;
    private final @Nullable Template item;
    private final Optional<Field> failed;

    /** @param timerSeconds 0 if there is no timer */
    WriteForm(Yaml yaml, boolean releases, int timerSeconds) {
        entry = yaml.as(Entry.class);
        this.timerSeconds = timerSeconds;
        var variables = new HashSet<>(Set.of(ID));
        if (!releases) {
            variables.addAll(POWERS);
            if (timerSeconds > 0) {
                variables.add(DURATION);
            }
            if (entry.chargeWord() != null && entry.dischargeWord() != null) {
                variables.add("direction");
            }
        }
        item = entry.item() == null ? null : Template.of(entry.item(), variables);
        path = Template.of(entry.path(), item == null ? variables : Set.of());
        body = Template.of(entry.body(), item == null ? variables : Set.of(ITEMS));
        failed = Optional.ofNullable(entry.failed()).map(Field::of);
        check(yaml, releases);
    }

    private void check(Yaml yaml, boolean releases) {
        if (item == null ? entry.batch() > 1 : !body.has(ITEMS)) {
            throw yaml.error("a batch needs an item, and ${items} in its body. Add what is missing.");
        } else if (!has(ID)) {
            throw yaml.error("it does not name the battery. Add ${id}.");
        } else if (!releases && POWERS.stream().noneMatch(this::has)) {
            throw yaml.error("it sets no power. Add ${power} or ${offset}.");
        } else if ((has("power_size") || has("offset_size")) && !has("direction")) {
            throw yaml.error("a size has no sign. Add ${direction}, with charge_word and discharge_word.");
        } else if (entry.scale() == 0) {
            throw yaml.get("scale").error("a scale is never 0. Give the watts that one of the API's units stands for.");
        }
        List<Api.Order> sample = List.of(new Api.Order("a", -1, -1));
        MakerFile.checkPath(entry.path(), path(sample));
        try {
            JSON.readTree(body(sample));
        } catch (JacksonException _) {
            throw yaml.error("its body is not JSON. A variable brings its own quotes, so write {\"id\": ${id}}.");
        }
    }

    private boolean has(String variable) {
        return path.has(variable) || body.has(variable) || (item != null && item.has(variable));
    }

    /** What it sends changes with the baseline. */
    public boolean sendsTheBaseline() {
        return has("power") || has("power_size");
    }

    public int batch() {
        return entry.batch();
    }

    String method() {
        return entry.method().name();
    }

    /** Where its answer lists those that it did not take. */
    Optional<Field> failed() {
        return failed;
    }

    String path(List<Api.Order> orders) {
        return path.fill(name -> inUrl(value(name, orders.getFirst()).toString()));
    }

    static String inUrl(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    String body(List<Api.Order> orders) {
        return item == null
                ? json(body, orders.getFirst())
                : body.fill(_ -> orders.stream()
                        .map(order -> json(Objects.requireNonNull(item), order))
                        .collect(Collectors.joining(",", "[", "]")));
    }

    private String json(Template template, Api.Order order) {
        return template.fill(name -> JSON.writeValueAsString(value(name, order)));
    }

    private Object value(String name, Api.Order order) {
        return switch (name) {
            case ID -> order.id();
            case DURATION -> timerSeconds;
            case "power" -> scaled(order.powerWatts());
            case "offset" -> scaled(order.offsetWatts());
            case "power_size" -> scaled(order.powerWatts()).abs();
            case "offset_size" -> scaled(order.offsetWatts()).abs();
            default -> {
                int watts = sendsTheBaseline() ? order.powerWatts() : order.offsetWatts();
                yield Objects.requireNonNull(watts < 0 ? entry.chargeWord() : entry.dischargeWord())
                        .text();
            }
        };
    }

    private BigDecimal scaled(int watts) {
        return new BigDecimal(Numbers.plain(watts / entry.scale()));
    }
}
