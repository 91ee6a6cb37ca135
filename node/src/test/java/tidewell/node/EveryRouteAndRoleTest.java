package tidewell.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tidewell.desk.fleet.NodesCommand;
import tidewell.desk.fleet.PoolsCommand;
import tidewell.desk.fleet.ScheduleCommand;
import tidewell.desk.fleet.UnitsCommand;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.ExportCommand;
import tidewell.desk.record.cli.QueryCommand;
import tidewell.desk.record.cli.StatementCommand;
import tidewell.node.oncall.StatusCommand;
import tidewell.node.oncall.TroublesCommand;
import tidewell.testkit.ExpectedToFail;
import tidewell.web.NodeClient;
import tidewell.web.Response;
import tidewell.web.Router;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** Every route of a node with TLS against every role, and then each role at its job. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("slow")
class EveryRouteAndRoleTest {
    /** Who may, and then what. The operator is that of the pool in the path. A new route fails until it is listed here. */
    private static final String RIGHTS = """
            admin node viewer oncall desk finance backup metrics operator maker unit
              GET / /dashboard/{file} /v1/health /v1/ready /v1/openapi.yaml
            admin node viewer oncall metrics
              GET /metrics
            admin node viewer oncall desk finance backup operator
              GET /v1/status /v1/pools /v1/schedule /v1/limits /v1/labels
              GET P/units P/test P/epochs/{epoch} P/checkpoint.txt P/segments.zip
              GET P/settlement.csv P/settlement.parquet P/unreported.csv P/impossible.csv P/unmatched.csv P/revisions.csv
              GET P/notices.csv P/availability.csv P/series.csv P/statement.csv P/energy.csv P/grounds.csv
              GET P/conditions.json
            admin node viewer oncall desk finance backup
              GET /v1/units/{unit}
            admin node viewer oncall desk operator
              GET /dashboard/overview /v1/notices /v1/verdicts /v1/alarms /v1/conditions /v1/schedule/proposal
              GET P/order P/troubles
            admin node viewer oncall desk
              GET /v1/overview /v1/nodes
            admin node viewer oncall desk finance
              GET /v1/incidents P/alarms.csv
            admin node viewer desk finance backup
              GET P/changes.csv P/roster.csv
            admin node viewer finance backup
              GET P/owners.csv P/proof.json
            admin node viewer backup
              GET /v1/fleet /v1/revocations P/moves.bin P/settings.bin
              GET /v1/logs/{log}/head /v1/logs/{log}/tail /v1/logs/{log}/links/{page} /v1/logs/{log}/segments/{number}
            operator
              POST P/targets
            admin oncall
              POST P/order /v1/incidents/{id}/ack /v1/nodes/{node}/rest /v1/nodes/{node}/resume /v1/nodes/rebalance
            admin desk
              POST /v1/pools /v1/units /v1/schedule /v1/limits /v1/limits/withdraw P/test P/test/stop P/test/forget
            admin oncall desk
              GET /v1/ticket
            admin backup
              POST /v1/backups
            admin node
              POST /v1/nodes/{node}/vouch
            admin
              POST /v1/nodes /v1/nodes/refound /v1/nodes/{node}/drain /v1/nodes/{node}/remove /v1/revocations /v1/fleet
              POST P/segments/{number}/restore
              PUT P/segments/{number}
              GET P/restoration
            """;

    private record Answer(int status, String text) {}

    private final Path folder;
    private final TestCluster cluster;
    private final Map<Role, Path> keys = new EnumMap<>(Role.class);
    private final Map<Role, NodeClient> clients = new EnumMap<>(Role.class);

    EveryRouteAndRoleTest(@TempDir Path folder) throws Exception {
        this.folder = folder;
        Authority authority = Authority.create(folder.resolve("pki"));
        keys.put(Role.NODE, authority.issue(Identity.node(0), List.of("127.0.0.1")));
        for (Role role : EnumSet.complementOf(EnumSet.of(Role.NODE, Role.LOCAL))) {
            Set<String> pools = role == Role.OPERATOR ? Set.of("up") : Set.of();
            keys.put(role, authority.issue(new Identity(role, "ada", pools), List.of()));
        }
        cluster = new TestCluster(folder, 1, folder.resolve("pki"));
        cluster.start(0);
        keys.forEach((role, key) -> clients.put(role, new NodeClient(cluster.address(0), Credentials.load(key))));
        cluster.enrol(Credentials.load(Objects.requireNonNull(keys.get(Role.ADMIN))));
        succeed(Role.DESK, new UnitsCommand(), "apply", table("unit,owner,tag_street\nu1,Brandt,Mill Lane\n"));
        Eventually.holds(
                "the pool has a record",
                () -> ask(Role.OPERATOR, "POST", "/v1/pools/up/targets", "{\"seq\":1,\"target_kw\":5}").status == 200);
    }

    @AfterAll
    void stop() {
        clients.values().forEach(NodeClient::close);
        cluster.close();
    }

    /** A key that no route takes is refused after the right is checked, and before anything is done. */
    @Test
    void everyRouteAdmitsJustItsRoles() throws IOException {
        var admitted = new TreeMap<String, Set<String>>();
        for (Router.Route route : cluster.node(0).routes()) {
            String path = route.path().replace("{pool}", "up").replaceAll("\\{\\w+}", "1") + "?probe=1";
            var roles = new ArrayList<String>();
            for (Role role : clients.keySet()) {
                Answer answer = ask(role, route.method(), path, "");
                assertThat(answer.text).contains(answer.status == 403 ? "may not" : "probe");
                if (answer.status != 403) {
                    roles.add(role.word());
                }
            }
            admitted.put(route.method() + " " + route.path(), Set.copyOf(roles));
            if (route.path().contains("{pool}")) {
                assertThat(ask(Role.OPERATOR, route.method(), path.replace("/up/", "/offtake/"), "").status)
                        .as("%s of another operator's pool", route.path())
                        .isEqualTo(403);
            }
        }
        assertThat(admitted).containsExactlyInAnyOrderEntriesOf(listed());
    }

    private static Map<String, Set<String>> listed() {
        var listed = new TreeMap<String, Set<String>>();
        Set<String> roles = Set.of();
        for (String line : RIGHTS.lines().toList()) {
            List<String> words = List.of(line.strip().split(" ", -1));
            if (!line.startsWith(" ")) {
                roles = Set.copyOf(words);
                continue;
            }
            for (String path : words.subList(1, words.size())) {
                listed.put(words.getFirst() + " " + path.replace("P/", "/v1/pools/{pool}/"), roles);
            }
        }
        return listed;
    }

    @Test
    void whoeverIsOnCallWatchesAndStopsPoolsAndSeesNoOwner() throws IOException {
        assertThat(run(Role.ONCALL, new StatusCommand()).text).contains("1 of 1 nodes");
        succeed(Role.ONCALL, new TroublesCommand(), "up");
        succeed(Role.ONCALL, new NodesCommand(), "list");
        succeed(Role.ONCALL, new PoolsCommand(), "stop", "offtake");
        assertThat(succeed(Role.ONCALL, new PoolsCommand(), "order", "offtake")).contains("oncall ada");
        succeed(Role.ONCALL, new PoolsCommand(), "resume", "offtake");
        for (String path : List.of("/v1/units/u1", "/v1/pools/up/units", "/v1/labels")) {
            assertThat(ask(Role.DESK, "GET", path, "").text).contains("tag_street");
            Answer answer = ask(Role.ONCALL, "GET", path, "");
            assertThat(answer.status).isEqualTo(200);
            assertThat(answer.text).doesNotContain("Brandt", "street", "Mill Lane");
        }
        assertThat(ask(Role.ONCALL, "GET", "/v1/pools/up/units?tag_street=x", "").status)
                .isEqualTo(403);
    }

    @Test
    void theDeskKeepsTheFleetAndRestoresNothing() throws IOException {
        succeed(Role.DESK, new PoolsCommand(), "set", "offtake", "sold_kw=90");
        succeed(Role.DESK, new ScheduleCommand(), "list");
        assertThat(succeed(Role.DESK, new UnitsCommand(), "show", "u1")).contains("Brandt");
        assertThat(ask(Role.DESK, "GET", "/v1/pools/up/changes.csv", "").text).contains("desk ada");
        for (String path : List.of("/v1/pools?leap=1", "/v1/pools?over_backup=true", "/v1/units?over_backup=true")) {
            assertThat(ask(Role.DESK, "POST", path, "").status).as(path).isEqualTo(403);
        }
    }

    @Test
    void financeIssuesStatementsAndTheBackupRoleTakesABackup() throws IOException {
        String today = "--day=" + LocalDate.now(ZoneOffset.UTC);
        succeed(
                Role.FINANCE,
                new QueryCommand(),
                "OWNERS",
                "--pool=up",
                today,
                "--out=" + folder.resolve("owners.csv"));
        succeed(Role.FINANCE, new ExportCommand(), "--pool=up", "--out=" + folder.resolve("export"));
        String yesterday = "--day=" + LocalDate.now(ZoneOffset.UTC).minusDays(1);
        succeed(Role.FINANCE, new StatementCommand(), yesterday, "--out=" + folder.resolve("statements"));
        succeed(Role.BACKUP, new BackupCommand(), folder.resolve("backup"));
        assertThat(succeed(Role.VIEWER, new BackupCommand(), folder.resolve("private")))
                .contains("will not count it");
        for (Role role : List.of(Role.METRICS, Role.ONCALL, Role.DESK)) {
            assertThat(ask(role, "GET", "/v1/pools/up/segments.zip?after=0", "").status)
                    .isEqualTo(403);
        }
        assertThat(ask(Role.METRICS, "GET", "/metrics", "").text).contains("tidewell_pool_ready");
    }

    private Path table(String text) throws IOException {
        return Files.writeString(Files.createTempFile(folder, "table", ".csv"), text);
    }

    private String succeed(Role role, Object command, Object... arguments) {
        Answer run = run(role, command, arguments);
        assertThat(run.status).as(run.text).isZero();
        return run.text;
    }

    private Answer run(Role role, Object command, Object... arguments) {
        var printed = new StringWriter();
        int status = new CommandLine(command)
                .setOut(new PrintWriter(printed))
                .setErr(new PrintWriter(printed))
                .execute(Stream.concat(
                                Stream.of(arguments).map(String::valueOf),
                                Stream.of("--node=" + cluster.address(0), "--tls=" + keys.get(role)))
                        .toArray(String[]::new));
        return new Answer(status, printed.toString());
    }

    private Answer ask(Role role, String method, String path, String body) throws IOException {
        NodeClient client = Objects.requireNonNull(clients.get(role));
        var response = client.send(client.request(path)
                .header("Content-Type", Response.JSON)
                .method(method, BodyPublishers.ofString(body))
                .build());
        try (InputStream text = response.body()) {
            return new Answer(response.statusCode(), new String(text.readAllBytes(), UTF_8));
        }
    }

    @Test
    @ExpectedToFail("X312")
    void theDeskGetsNoOwnersStatementByWayOfAnExport() throws IOException {
        Path export = folder.resolve("export of the desk");
        Path issued = Files.createDirectory(folder.resolve("statements of the desk"));

        succeed(Role.DESK, new ExportCommand(), "--pool=up", "--out=" + export);
        int status = new CommandLine(new StatementCommand())
                .execute("--archive=" + export, "--day=" + LocalDate.now(ZoneOffset.UTC), "--out=" + issued);

        try (Stream<Path> files = Files.walk(issued)) {
            assertThat(files).as("issued with status %d", status).noneMatch(file -> file.endsWith("owners.csv"));
        }
    }
}
