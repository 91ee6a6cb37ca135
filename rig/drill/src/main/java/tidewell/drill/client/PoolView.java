package tidewell.drill.client;

import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * A pool as one of its replicas reports it.
 *
 * @param coordinator negative while the replica knows of none
 */
public record PoolView(
        String pool,
        List<Integer> replicas,
        int coordinator,
        long token,
        boolean ready,
        int units,
        int answering,
        int unstoredUnits,
        long epoch,
        double targetKw,
        boolean atRest,
        double deliveredKw) {

    static PoolView of(JsonNode json) {
        return new PoolView(
                json.path("pool").asString(),
                json.path("replicas").valueStream().map(JsonNode::asInt).toList(),
                json.path("coordinator").isNumber() ? json.path("coordinator").asInt() : -1,
                json.path("token").asLong(0),
                json.path("ready").asBoolean(false),
                json.path("units").asInt(0),
                json.path("answering").asInt(0),
                json.path("unstored_units").asInt(0),
                json.path("epoch").asLong(0),
                json.path("target_kw").asDouble(0),
                json.path("at_rest").asBoolean(false),
                json.path("delivered_kw").asDouble(0));
    }
}
