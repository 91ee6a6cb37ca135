package tidewell.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.web.NodeClient;
import tidewell.web.Response;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;
import tools.jackson.databind.JsonNode;

/** Who may steer a pool past its operator, and who may learn of its owners. */
@Timeout(60)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("slow")
class RightsTest {
    private record Answer(int status, String text) {}

    private final TestCluster cluster;
    private final Map<Role, NodeClient> clients = new EnumMap<>(Role.class);

    RightsTest(@TempDir Path folder) throws Exception {
        Authority authority = Authority.create(folder.resolve("pki"));
        Credentials node = Credentials.load(authority.issue(Identity.node(0), List.of("127.0.0.1")));
        cluster = new TestCluster(folder, 1, folder.resolve("pki"));
        cluster.start(0);
        clients.put(Role.NODE, new NodeClient(cluster.address(0), node));
        for (Role role : List.of(Role.ADMIN, Role.VIEWER, Role.OPERATOR, Role.MAKER, Role.UNIT)) {
            clients.put(role, new NodeClient(cluster.address(0), issue(authority, role, "asker")));
        }
        cluster.enrol(issue(authority, Role.ADMIN, "desk"));
        byte[] table = "unit,owner,group,tag_street\nu1,Brandt,first,Mill Lane\n".getBytes(UTF_8);
        client(Role.ADMIN).change("/v1/units", "text/csv", table, JsonNode.class);
        Eventually.holds(
                "the pool has the change",
                () -> get(Role.VIEWER, "pools/up/changes.csv").text.contains("Brandt"));
    }

    @AfterAll
    void stop() {
        clients.values().forEach(NodeClient::close);
        cluster.close();
    }

    /** The order comes last, since a stopped pool refuses a test. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            test?dry_run=true    | {"seconds": [10], "kw": [1]}
            test/stop?from_s=1   | {}
            test/forget?from_s=1 | {}
            order                | {"action": "stop", "after": 0}
            """)
    void onlyTheStaffGivesAnOrderOrRunsATest(String path, String body) throws IOException {
        for (Role role : List.of(Role.OPERATOR, Role.VIEWER, Role.NODE, Role.MAKER, Role.UNIT, Role.ADMIN)) {
            Answer answer = ask(role, "POST", "pools/up/" + path, body);
            assertThat(answer.status).as("%s: %s", role, answer.text).isEqualTo(role == Role.ADMIN ? 200 : 403);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "fleet",
                "units/u1",
                "pools/up/changes.csv",
                "pools/up/units?tag_street=x",
                "pools/up/settlement.csv?tag_street=x",
                "pools/up/energy.csv?day=2027-01-01&tag_street=x",
                "pools/up/energy.csv?day=2027-01-01&by=tag_street"
            })
    void anOperatorCannotAskForOwnersTagsOrChanges(String path) throws IOException {
        assertThat(get(Role.VIEWER, path).status).isEqualTo(200);
        assertThat(get(Role.OPERATOR, path).status).isEqualTo(403);
    }

    @ParameterizedTest
    @ValueSource(strings = {"labels", "pools/up/units", "pools/up/units?group=first"})
    void anOperatorsListsLeaveThemOut(String path) throws IOException {
        assertThat(get(Role.VIEWER, path).text).contains("tag_street");
        assertThat(get(Role.OPERATOR, path).text).contains("group").doesNotContain("street", "Mill Lane", "Brandt");
    }

    @Test
    void anOperatorReadsTheOrderTestAndSeriesOfItsOwnPoolsOnly() throws IOException {
        for (String path : List.of("order", "test", "series.csv", "energy.csv?day=2027-01-01&by=group")) {
            assertThat(get(Role.OPERATOR, "pools/up/" + path).status).as(path).isEqualTo(200);
            assertThat(get(Role.OPERATOR, "pools/offtake/" + path).status)
                    .as(path)
                    .isEqualTo(403);
        }
    }

    @Test
    void theDashboardShowsAViewerEveryPoolAndAnOperatorOnlyItsOwn() throws IOException {
        for (Role role : List.of(Role.VIEWER, Role.OPERATOR)) {
            assertThat(get(role, "/").text).contains("<html");
        }
        assertThat(get(Role.VIEWER, "/dashboard/overview?history_s=60").text).contains("\"up\"", "\"offtake\"");
        assertThat(get(Role.OPERATOR, "/dashboard/overview?history_s=60").text)
                .contains("\"up\"")
                .doesNotContainPattern("\\bofftake\\b")
                .doesNotContain("Brandt", "Mill Lane");
        assertThat(get(Role.OPERATOR, "pools/offtake/epochs/1").status).isEqualTo(403);
        for (Role role : List.of(Role.MAKER, Role.UNIT)) {
            assertThat(get(role, "/dashboard/overview").status).isEqualTo(403);
        }
    }

    private static Credentials issue(Authority authority, Role role, String name) {
        Set<String> pools = role == Role.OPERATOR ? Set.of("up") : Set.of();
        return Credentials.load(authority.issue(new Identity(role, name, pools), List.of()));
    }

    private NodeClient client(Role role) {
        return Objects.requireNonNull(clients.get(role));
    }

    private Answer get(Role role, String path) throws IOException {
        return ask(role, "GET", path, "");
    }

    private Answer ask(Role role, String method, String path, String body) throws IOException {
        NodeClient client = client(role);
        var response = client.send(client.request(path.startsWith("/") ? path : "/v1/" + path)
                .header("Content-Type", Response.JSON)
                .method(method, BodyPublishers.ofString(body))
                .build());
        try (InputStream text = response.body()) {
            return new Answer(response.statusCode(), new String(text.readAllBytes(), UTF_8));
        }
    }
}
