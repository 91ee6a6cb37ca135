package tidewell.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tidewell.common.Folders;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.RestoreCommand;
import tidewell.desk.record.cli.VerifyCommand;
import tidewell.protocol.Shards;
import tidewell.protocol.saved.SavedFleet;
import tidewell.protocol.saved.SavedPool;
import tidewell.web.Json;
import tidewell.web.NodeClient;
import tools.jackson.databind.JsonNode;

/** Real nodes, and the desk's commands. */
abstract class BackupFixture {
    static final String UNITS = "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh\n";

    record Run(int status, String text) {}

    @TempDir
    Path folder;

    TestCluster cluster;
    private long seq;

    @BeforeEach
    void start() throws IOException {
        cluster = new TestCluster(folder, nodes().length, null);
        beforeStart();
        cluster.start(nodes());
    }

    void beforeStart() {}

    int[] nodes() {
        return new int[] {0};
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    Path backup() {
        return folder.resolve("backup");
    }

    BackupOnDisk disk() {
        return new BackupOnDisk(backup());
    }

    static String units(String pool, int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(number -> "%s-%d,%s,acme,cloud,5,5,10\n".formatted(pool, number, pool))
                .collect(Collectors.joining());
    }

    void apply(String what, String table) {
        try (var client = new NodeClient(cluster.address(0), null)) {
            client.call("POST", "/v1/" + what, "text/csv", table.getBytes(UTF_8), JsonNode.class);
        }
    }

    String read(String path) throws IOException {
        try (var client = new NodeClient(cluster.address(0), null);
                InputStream in = client.open(path)) {
            return new String(in.readAllBytes(), UTF_8);
        }
    }

    SavedFleet fleet() throws IOException {
        return fleet(0);
    }

    SavedFleet fleet(int node) throws IOException {
        try (var client = new NodeClient(cluster.address(node), null);
                InputStream in = client.open("/v1/fleet")) {
            return SavedFleet.parseFrom(in);
        }
    }

    /** Returns its epoch, once the catalog knows that the pool has a record. */
    long target(String pool) throws Exception {
        long epoch = cluster.accepted(0, pool, ++seq, 5);
        Eventually.holds(
                "the log is marked",
                () -> fleet().getPoolsList().stream()
                        .map(SavedPool::getSettings)
                        .anyMatch(settings -> settings.getName().equals(pool)
                                && settings.getRecordedLogsList().contains(Shards.NONE)));
        return epoch;
    }

    /** All that the desk can list, but for which nodes have what. */
    List<String> listings() throws IOException {
        var listings = new ArrayList<>(List.of(read("/v1/schedule")));
        for (JsonNode pool : Json.MAPPER.readTree(read("/v1/pools")).path("pools")) {
            listings.add(pool.toString());
            listings.add(read("/v1/pools/" + pool.path("pool").asString() + "/units"));
        }
        return listings;
    }

    void loseEverything() throws IOException {
        cluster.stop(nodes());
        for (int node : nodes()) {
            Folders.delete(NodeConfig.read(cluster.config(node)).data());
        }
        cluster.start(nodes());
    }

    Run run(Object command, Object... arguments) {
        var printed = new StringWriter();
        var words = Stream.of(arguments).map(String::valueOf);
        int status = new CommandLine(command)
                .setOut(new PrintWriter(printed))
                .setErr(new PrintWriter(printed))
                .execute(Stream.concat(
                                words,
                                Stream.of("--node=" + cluster.address(0))
                                        .filter(_ -> !(command instanceof VerifyCommand)))
                        .toArray(String[]::new));
        return new Run(status, printed.toString());
    }

    String succeed(Object command, Object... arguments) {
        Run run = run(command, arguments);
        assertThat(run.status()).as(run.text()).isZero();
        return run.text();
    }

    String fail(Object command, Object... arguments) {
        Run run = run(command, arguments);
        assertThat(run.status()).as(run.text()).isEqualTo(1);
        return run.text();
    }

    void backUpLoseEverythingAndRestore() throws IOException {
        succeed(new BackupCommand(), backup());
        succeed(new VerifyCommand(), backup());
        loseEverything();
        succeed(new RestoreCommand(), backup());
    }
}
