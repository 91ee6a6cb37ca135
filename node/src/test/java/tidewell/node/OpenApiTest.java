package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidewell.common.Words;
import tidewell.web.NodeClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The description that a node serves, against what that node does. A field that is not described fails. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("slow")
class OpenApiTest {
    private static final String JSON = "application/json";
    private static final String TARGETS = "/v1/pools/{pool}/targets";
    private static final Map<String, String> EXAMPLES = Map.of(
            "log",
            "up",
            "page",
            "0",
            "pool",
            "up",
            "unit",
            "u1",
            "node",
            "0",
            "epoch",
            "1",
            "number",
            "1",
            "day",
            "2027-01-01");

    private final TestCluster cluster;
    private final JsonNode description;

    OpenApiTest(@TempDir Path folder) throws Exception {
        cluster = new TestCluster(folder, 1, null);
        cluster.start(0);
        cluster.enrol(null);
        cluster.accepted(0, "up", 5, 50);
        description =
                new YAMLMapper().readTree(cluster.get(0, "/v1/openapi.yaml").body());
        forbidOtherFields(description);
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void everyRouteIsDescribedWithTheRightThatItNeeds() {
        var described = new ArrayList<String>();
        description
                .path("paths")
                .forEachEntry((path, methods) ->
                        methods.forEachEntry((method, operation) -> described.add(method.toUpperCase(Locale.ROOT) + " "
                                + path + " " + operation.path("x-access").asString())));
        assertThat(cluster.node(0).routes())
                .filteredOn(route -> !route.path().equals("/") && !route.path().startsWith("/dashboard"))
                .map(route -> route.method() + " " + route.path() + " " + Words.of(route.access()))
                .containsExactlyInAnyOrderElementsOf(described);
    }

    @Test
    void everyRouteTakesJustTheKeysAndBodyThatAreDescribed() {
        assertThat(cluster.node(0).routes())
                .filteredOn(route -> description.path("paths").has(route.path()))
                .allSatisfy(route -> {
                    JsonNode operation = description
                            .path("paths")
                            .path(route.path())
                            .path(route.method().toLowerCase(Locale.ROOT));
                    assertThat(keysOf(operation)).as(route.path()).containsExactlyInAnyOrderElementsOf(route.keys());
                    assertThat(operation.has("requestBody")).as(route.path()).isEqualTo(route.takesBody());
                });
    }

    private List<String> keysOf(JsonNode operation) {
        return operation
                .path("parameters")
                .valueStream()
                .map(this::resolve)
                .filter(parameter -> parameter.path("in").asString().equals("query"))
                .map(parameter -> parameter.path("name").asString())
                .toList();
    }

    @Test
    void everyReadAnswersAsDescribed() throws Exception {
        for (String path : description.path("paths").propertyNames()) {
            if (description.path("paths").path(path).has("get")
                    && !path.matches("/v1/(notices|verdicts|conditions|alarms)")) {
                String query =
                        keysOf(description.path("paths").path(path).path("get")).contains("seal") ? "seal=true" : "";
                Eventually.holds(
                        path + " answers",
                        () -> call("get", path, query, JSON, "").statusCode() == 200);
            }
        }
    }

    @Test
    void everyChangeAnswersAsDescribed() throws Exception {
        String node = "{\"id\":9,\"host\":\"127.0.0.1\",\"peer_port\":1,\"http_port\":2,\"mqtt_port\":3}";
        assertThat(List.of(
                        call("post", "/v1/pools", "dry_run", "text/csv", TestCluster.POOLS),
                        call("post", "/v1/units", "dry_run", "text/csv", TestCluster.UNITS),
                        call("post", "/v1/nodes", "dry_run", JSON, node),
                        call("post", "/v1/nodes/rebalance", "dry_run", JSON, ""),
                        call("post", "/v1/nodes/refound", "dry_run", JSON, ""),
                        call("post", "/v1/nodes/{node}/resume", "dry_run", JSON, ""),
                        call("post", "/v1/nodes/{node}/vouch", "", JSON, "")))
                .extracting(HttpResponse::statusCode)
                .containsOnly(200);
        assertThat(call("put", "/v1/pools/{pool}/segments/{number}", "", "application/octet-stream", "")
                        .statusCode())
                .isEqualTo(409);
    }

    @Test
    void targetsAreAnsweredAsDescribed() throws Exception {
        assertTarget("{\"seq\":5,\"target_kw\":50,\"age_ms\":3}", 200, "accepted");
        assertTarget("{\"seq\":5,\"target_kw\":51}", 409, "conflict");
        assertTarget("{\"seq\":6,\"target_kw\":100000}", 422, "invalid");
        assertTarget("{\"seq\":6,\"target_kw\":-1e300}", 422, "invalid");
        assertTarget("{\"seq\":6,\"target_kw\":1e999}", 400, "field target_kw");
        assertTarget("{\"seq\":6,\"target_kw\":\"much\"}", 400, "field target_kw");
        assertTarget("{\"target_kw\":1}", 400, "field seq");
        assertTarget("{\"seq\":6,\"target_kw\":1,\"age_ms\":-1}", 400, "field age_ms");
        assertThat(cluster.target(0, "nowhere", "{\"seq\":1,\"target_kw\":1}").body())
                .contains("no pool", "nowhere");
    }

    @Test
    void aNoticeIsAsDescribed() throws Exception {
        try (var listener = new NoticeListener(new NodeClient(cluster.address(0), null), "from the start")) {
            assertValid(description.at("/components/schemas/Notice"), listener.next());
        }
    }

    @Test
    void theExampleAlertsAndDashboardNameOnlyMetricsThatExist() throws Exception {
        String metrics = cluster.get(0, "/metrics").body();
        var named = Pattern.compile("tidewell_\\w+")
                .matcher(Files.readString(Path.of("../packaging/alerts.yml"))
                        + Files.readString(Path.of("../packaging/grafana.json")));
        assertThat(named.results().map(MatchResult::group))
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name + "[ {]"));
    }

    private void assertTarget(String body, int status, String said) throws Exception {
        Eventually.holds(
                "the node is available",
                () -> call("post", TARGETS, "", JSON, body).statusCode() < 503);
        HttpResponse<String> response = call("post", TARGETS, "", JSON, body);
        assertThat(response.statusCode()).as(body).isEqualTo(status);
        assertThat(response.body()).contains(said);
    }

    /** Sends a request with the parameters that are described as required, and checks the response. */
    private HttpResponse<String> call(String method, String path, String query, String type, String body)
            throws Exception {
        JsonNode operation = description.path("paths").path(path).path(method);
        String address = path + "?" + query;
        for (JsonNode reference : operation.path("parameters")) {
            JsonNode parameter = resolve(reference);
            String name = parameter.path("name").asString();
            if (parameter.path("required").asBoolean(false)) {
                String value = EXAMPLES.getOrDefault(name, "");
                address = parameter.path("in").asString().equals("path")
                        ? address.replace("{" + name + "}", value)
                        : address + "&" + name + "=" + value;
            }
        }
        HttpResponse<String> response = cluster.send(0, method.toUpperCase(Locale.ROOT), address, type, body);
        JsonNode responses = operation.path("responses");
        String status = responses.has("" + response.statusCode()) ? "" + response.statusCode() : "default";
        JsonNode content = resolve(responses.path(status)).path("content");
        String mediaType =
                response.headers().firstValue("Content-Type").orElseThrow().split(";", 2)[0];
        assertThat(content.propertyNames()).as(path).contains(mediaType);
        if (mediaType.equals(JSON)) {
            assertValid(content.path(JSON).path("schema"), TestCluster.json(response));
        }
        return response;
    }

    private JsonNode resolve(JsonNode node) {
        return node.has("$ref")
                ? description.requiredAt(node.path("$ref").asString().substring(1))
                : node;
    }

    private void assertValid(JsonNode schema, JsonNode value) {
        var whole = ((ObjectNode) schema.deepCopy()).set("components", description.path("components"));
        var registry = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
        assertThat(registry.getSchema(whole).validate(value))
                .as(value.toString())
                .isEmpty();
    }

    private static void forbidOtherFields(JsonNode node) {
        node.forEach(OpenApiTest::forbidOtherFields);
        if (node instanceof ObjectNode schema && schema.has("properties")) {
            schema.put("additionalProperties", false);
        }
    }
}
