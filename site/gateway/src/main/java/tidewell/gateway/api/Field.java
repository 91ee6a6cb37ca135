package tidewell.gateway.api;

import tidewell.common.Default;
import tidewell.common.Range;
import tidewell.common.Yaml;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;

/** A place in an answer, as a JSON pointer. A number there is multiplied by the scale. */
record Field(JsonPointer pointer, double scale) {
    private record Entry(
            Yaml at, @Default("1") @Range(min = -1e9) double scale) {}

    static Field of(Yaml value) {
        Entry entry = value.isMapping() ? value.as(Entry.class) : new Entry(value, 1);
        if (!entry.at().text().isEmpty() && !entry.at().text().startsWith("/")) {
            throw value.error("a place in JSON begins with a slash, such as /state/power.");
        } else if (entry.scale() == 0) {
            throw value.error("a scale is never 0. Give what one of the API's units stands for.");
        }
        return new Field(JsonPointer.compile(entry.at().text()), entry.scale());
    }

    JsonNode in(JsonNode json) {
        return json.at(pointer);
    }

    /** NaN if there is none. Some APIs quote their numbers. */
    double number(JsonNode json) {
        JsonNode found = in(json);
        double value = found.isNumber() || found.isString() ? scale * found.asDouble(Double.NaN) : Double.NaN;
        return Double.isFinite(value) && !text(json).isBlank() ? value : Double.NaN;
    }

    /** Empty if there is none. */
    String text(JsonNode json) {
        JsonNode found = in(json);
        return found.isValueNode() && !found.isNull() ? found.asString() : "";
    }
}
