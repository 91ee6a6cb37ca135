package tidewell.cli.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import picocli.CommandLine;
import tidewell.cli.archive.MadeRecords.Delivery;
import tidewell.common.FleetRow;
import tidewell.common.Folders;
import tidewell.common.InputException;
import tidewell.common.Table;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.RestoreCommand;
import tidewell.desk.record.cli.VerifyCommand;
import tidewell.drill.client.RemoteCluster;
import tidewell.drill.local.Jvms;
import tidewell.drill.local.LocalCluster;
import tidewell.drill.local.Ports;
import tidewell.drill.local.Sizing;
import tidewell.drill.local.Supervisor;
import tidewell.drill.support.DrillFailure;
import tidewell.drill.support.EventLog;
import tidewell.drill.support.WallClock;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;
import tidewell.scenario.SimUnit;
import tidewell.settlement.Leap;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.query.Parallel;
import tidewell.web.NodeClient;
import tools.jackson.databind.JsonNode;

/**
 * Real nodes lose every disk, while the units run on and remember what they have seen. That takes a minute, so it
 * happens once, and each test looks at one thing that it left.
 */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("slow")
class RestoreTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int NEWCOMERS = 10;
    private static final int SHARDS = 4;
    private static final long FEW_TERMS = 20;

    /** Some of its units are enrolled after the backup. */
    private static final String GROWN = "p01";
    /** It has no record when it is backed up. */
    private static final String UNUSED = "p02";
    /** It is created after the backup. */
    private static final String LATER = "p03";

    private static final String SHARDED = "p04";
    private static final List<String> POOLS = List.of(GROWN, UNUSED, LATER, SHARDED);
    private static final List<String> BACKED_UP = List.of(GROWN, SHARDED);

    private final Recipe recipe = Recipe.named("calm").with("units", 300).with("pools", POOLS.size());
    private final Scenario scenario = recipe.generate();
    private final List<String> newcomers = scenario.fleet().stream()
            .map(SimUnit::nameplate)
            .filter(unit -> unit.pool().equals(GROWN))
            .map(FleetRow::unit)
            .skip(1)
            .limit(NEWCOMERS)
            .toList();
    private final Map<String, AtomicLong> seqs =
            POOLS.stream().collect(Collectors.toMap(pool -> pool, _ -> new AtomicLong()));
    private final Map<String, List<String>> rosters = new HashMap<>();
    /** By pool and then by query, what the old cluster answered as of the backup. */
    private final Map<String, Map<String, List<String>>> answers = new HashMap<>();

    private Path folder;
    private LocalCluster local;
    private RemoteCluster remote;
    private Optional<Supervisor> supervisor = Optional.empty();
    private NodeClient node;
    private List<JsonNode> lastBeforeLoss;
    private List<JsonNode> afterRestore;
    private long lossMicros;
    private MadeRecords made;
    private List<List<Delivery>> unmatchedBeforeSeal;
    private String secondBackup;

    @BeforeAll
    @Timeout(400)
    void backUpLoseEverythingAndRestore(@TempDir Path temporary) throws IOException, InterruptedException {
        folder = temporary;
        local = new LocalCluster(scenario, new Jvms(Sizing.of(scenario)), folder.resolve("cluster"));
        local.startNodes(_ -> Ports.anyFree());
        remote = new RemoteCluster(
                scenario,
                local.httpAddresses().stream()
                        .map(address -> new NodeClient(address, null))
                        .toList());
        node = remote.nodes().getFirst();
        DrillFailure.unlessSupplied(PATIENCE, remote.watch()::lackOfNodes);
        Path files = recipe.writeTo(folder.resolve("scenario"));
        Path pools = files.resolveSibling("pools.csv");
        Path fleet = files.resolveSibling("fleet.csv");

        enrolAllButLatecomers(pools, fleet);
        local.startSimulators(files, List.of("--out", folder.resolve("history").toString()));
        obeyedEpochs(BACKED_UP);
        backUp();

        post("/v1/pools", pools, _ -> true);
        post("/v1/units", fleet, _ -> true);
        DrillFailure.unlessSupplied(PATIENCE, local.simulators()::lackOfLinks);
        obeyedEpochs(POOLS);
        assertThat(run(new RestoreCommand(), backup(), address())).contains("has a record of its own");
        lastBeforeLoss = obeyedEpochs(POOLS);
        loseEverything();

        restore(pools, fleet);
        afterRestore = obeyedEpochs(POOLS);
        collectEveryRecord();
        unmatchedBeforeSeal = Parallel.map(POOLS, pool -> deliveries(pool, "unmatched.csv"));
        secondBackup = run(new BackupCommand(), backup(), address());
    }

    @AfterAll
    void stop() throws IOException {
        try (var _ = local;
                var _ = remote) {
            supervisor.ifPresent(Supervisor::close);
        }
    }

    @ParameterizedTest
    @FieldSource("BACKED_UP")
    void everyNodeGivesTheRowsAndStatementsOfTheBackup(String pool) throws IOException {
        for (NodeClient any : remote.nodes()) {
            for (var answer : Objects.requireNonNull(answers.get(pool)).entrySet()) {
                assertThat(read(any, pool, answer.getKey())).as(answer.getKey()).isEqualTo(answer.getValue());
            }
        }
    }

    @ParameterizedTest
    @FieldSource("BACKED_UP")
    void unitsKeepTheirSlots(String pool) throws IOException {
        List<String> roster = Objects.requireNonNull(rosters.get(pool));
        for (NodeClient any : remote.nodes()) {
            assertThat(read(any, pool, "roster.csv"))
                    .startsWith(roster.toArray(String[]::new))
                    .hasSize(roster.size() + (pool.equals(GROWN) ? NEWCOMERS : 0));
        }
    }

    @ParameterizedTest
    @FieldSource("POOLS")
    void tokensAndEpochsLeapOverThoseThatWereLost(String pool) {
        for (String count : List.of("/epoch", "/revisions/0/token")) {
            assertThat(afterRestore.get(POOLS.indexOf(pool)).at(count).asLong())
                    .as(count)
                    .isGreaterThan(
                            lastBeforeLoss.get(POOLS.indexOf(pool)).at(count).asLong());
        }
    }

    /** Layouts count from the same base as tokens. A unit keeps the highest, and would ignore a log with a lower one. */
    @Test
    void allLogsOfAPoolLeapAlike() throws IOException {
        String epoch = afterRestore.get(POOLS.indexOf(SHARDED)).path("epoch").asString();
        List<Long> tokens = column(read(node, SHARDED, "revisions.csv?epoch=" + epoch), "token").stream()
                .map(Long::valueOf)
                .toList();
        long laterPools =
                afterRestore.get(POOLS.indexOf(LATER)).at("/revisions/0/token").asLong();

        assertThat(Collections.max(tokens) - Collections.min(tokens)).isLessThan(FEW_TERMS);
        assertThat(laterPools).as("a log that is made later").isGreaterThan(Collections.max(tokens) - FEW_TERMS);
    }

    @Test
    void everyShardIsObeyedAgain() throws IOException {
        List<String> bySlot = column(read(node, SHARDED, "roster.csv"), "unit");
        assertThat(deliveries(SHARDED, "settlement.csv").stream()
                        .filter(delivery -> !isFromBeforeLoss(delivery))
                        .map(delivery -> bySlot.indexOf(delivery.command().unit()) % SHARDS))
                .containsOnly(0, 1, 2, 3);
        String epoch = afterRestore.get(POOLS.indexOf(SHARDED)).path("epoch").asString();
        assertThat(Set.copyOf(column(read(node, SHARDED, "revisions.csv?epoch=" + epoch), "shard")))
                .as("the logs with a share, and the pool's own")
                .hasSize(SHARDS + 1)
                .isEqualTo(Set.copyOf(column(read(node, SHARDED, "revisions.csv" + asOfBackup(SHARDED)), "shard")));
    }

    /**
     * Only the units know what they owe. A command that the old cluster last knew as unheard may never have been
     * applied, or its record may have had its receipt a moment later.
     */
    @ParameterizedTest
    @FieldSource("POOLS")
    void everyRecordThatIsOwedIsKeptOnceAndUnderItsUnit(String pool) throws IOException {
        List<Delivery> unmatched = deliveries(pool, "unmatched.csv");
        var kept = new ArrayList<>(unmatched);
        kept.addAll(deliveries(pool, "settlement.csv"));
        List<Delivery> owed = made.owed(pool, lossMicros, unmatched);

        assertThat(kept).doesNotHaveDuplicates().containsAll(owed).isSubsetOf(made.of(pool));
        assertThat(unmatched).allMatch(this::isFromBeforeLoss).containsAnyElementsOf(owed);
        assertThat(unmatchedBeforeSeal.get(POOLS.indexOf(pool))).containsExactlyInAnyOrderElementsOf(unmatched);
    }

    @Test
    void unitsThatTheBackupLacksHandInTheirRecordsToo() throws IOException {
        assertThat(column(read(node, GROWN, "unmatched.csv"), "unit")).containsAnyElementsOf(newcomers);
    }

    @Test
    void recordsThatWereWaitingForAReceiptAreHandedInAgain() throws IOException {
        assertThat(deliveries(GROWN, "unmatched.csv")).anyMatch(delivery -> made.closedMicros(delivery) < lossMicros);
    }

    @Test
    void theBackupGoesOnFromItsCheckpoints() {
        assertThat(secondBackup).contains("pool " + GROWN, "pool " + SHARDED).doesNotContain(" 0 new");
        for (String pool : BACKED_UP) {
            assertThat(run(new VerifyCommand(), backup(), "--checkpoint=" + keptCheckpoint(pool)))
                    .startsWith("ok pool " + GROWN)
                    .contains("ok pool " + SHARDED);
        }
    }

    private void enrolAllButLatecomers(Path pools, Path fleet) throws IOException {
        Predicate<String> early =
                row -> !row.contains(LATER) && newcomers.stream().noneMatch(row::contains);
        // As if this cluster had itself just been restored.
        post("/v1/pools?leap=" + Leap.until(Instant.now()), pools, early);
        // In two steps, which a restore must repeat if the shards are to get the same numbers.
        post("/v1/pools", "pool,shards\n" + SHARDED + "," + SHARDS / 2);
        post("/v1/pools", "pool,shards\n" + SHARDED + "," + SHARDS);
        post("/v1/units", fleet, early);
        post(
                "/v1/units",
                "unit,standing\n" + scenario.fleet().getFirst().nameplate().unit() + ",suspended");
    }

    private void backUp() throws IOException {
        assertThat(run(new BackupCommand(), backup(), address())).contains("pool " + GROWN, "pool " + SHARDED);
        for (String pool : BACKED_UP) {
            Files.copy(Path.of(backup(), pool, Checkpoint.FILE), keptCheckpoint(pool));
            rosters.put(pool, read(node, pool, "roster.csv"));
            String asOf = asOfBackup(pool);
            List<String> rows = read(node, pool, "settlement.csv" + asOf);
            assertThat(column(rows, "outcome")).contains("applied");
            Instant proposed = Instant.EPOCH.plus(
                    Long.parseLong(column(rows, "proposed_us").getFirst()), ChronoUnit.MICROS);
            String day = asOf + "&day=" + LocalDate.ofInstant(proposed, ZoneOffset.UTC);
            var byQuery = new HashMap<>(Map.of("settlement.csv" + asOf, rows));
            for (String query : List.of("revisions.csv" + asOf, "statement.csv" + day, "owners.csv" + day)) {
                List<String> table = read(node, pool, query);
                assertThat(table).as(query).hasSizeGreaterThan(1);
                byQuery.put(query, table);
            }
            answers.put(pool, byQuery);
        }
    }

    /** Records go on arriving, and those after the backup's last segment are lost with the disks. */
    private String asOfBackup(String pool) throws IOException {
        Path kept = keptCheckpoint(pool);
        return "?as_of="
                + Checkpoint.parse(kept.toString(), Files.readString(kept)).segments();
    }

    private void loseEverything() throws IOException {
        var processes = local.nodes().stream()
                .map(running -> ProcessHandle.of(running.pid()).orElseThrow())
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        processes.stream().map(ProcessHandle::onExit).forEach(CompletableFuture::join);
        lossMicros = WallClock.nowMicros();
        Folders.delete(folder.resolve("cluster").resolve("data"));
    }

    private void restore(Path pools, Path fleet) throws IOException, InterruptedException {
        // In another order, so that the newcomers get each other's slots.
        List<String> lines = Files.readAllLines(fleet);
        Collections.reverse(lines.subList(1, lines.size()));
        Path today = Files.write(folder.resolve("today.csv"), lines);
        String[] arguments = {backup(), address(), "--pools=" + pools, "--units=" + today};
        supervisor = Optional.of(new Supervisor(local, new EventLog(), _ -> {}));
        DrillFailure.unlessSupplied(PATIENCE, this::lackOfAnswer);
        beforeRestore();
        assertThat(run(new RestoreCommand(), arguments)).contains("Restored");
        assertThat(run(new RestoreCommand(), arguments)).as("a second time").contains("Restored");
    }

    /** The blank nodes answer. */
    void beforeRestore() throws IOException {}

    /** A try that ends at its table. So the pools are founded, and must confirm the next table. */
    void failToRestore() throws IOException {
        Path today = Files.writeString(folder.resolve("first-try.csv"), "pool,band_pct\n" + SHARDED + ",4\n");
        Path mislaid = Files.move(Path.of(backup(), UNUSED), folder.resolve("mislaid"));
        assertThat(run(new RestoreCommand(), backup(), address(), "--pools=" + today))
                .contains("--pools needs them all")
                .doesNotContain("Restored");
        Files.move(mislaid, Path.of(backup(), UNUSED));
        assertThat(node.get("/v1/pools/" + SHARDED + "/restoration", JsonNode.class)
                        .path("lost")
                        .asBoolean())
                .isTrue();
    }

    /** Brings the pools to rest early, and waits until each record has its receipt. */
    private void collectEveryRecord() throws IOException, InterruptedException {
        post("/v1/pools", "pool,keep_target_ms\n" + String.join(",4000\n", POOLS) + ",4000");
        local.simulators().finish();
        DrillFailure.unlessSupplied(PATIENCE, local.simulators()::lackOfReceipts);
        assertThat(local.simulators().stop().filter(trouble -> !trouble.contains("behind the clock")))
                .isEmpty();
        made = new MadeRecords(folder.resolve("history"));
    }

    private boolean isFromBeforeLoss(Delivery delivery) {
        // The operator had sent one more target than that which it saw obeyed.
        return delivery.command().epoch()
                <= lastBeforeLoss
                                .get(POOLS.indexOf(delivery.pool()))
                                .path("epoch")
                                .asLong()
                        + 1;
    }

    private List<JsonNode> obeyedEpochs(List<String> pools) throws IOException {
        return Parallel.map(pools, this::obeyedEpoch);
    }

    /** Sends targets until one has a command that a unit applied and reported. */
    private JsonNode obeyedEpoch(String pool) throws InterruptedException {
        for (long attempt = 0; attempt < PATIENCE.toSeconds() / 2; attempt++) {
            try {
                long seq = Objects.requireNonNull(seqs.get(pool)).incrementAndGet();
                var target = Map.of("seq", seq, "target_kw", seq % 2 == 0 ? 40 : -40);
                long epoch = node.post("/v1/pools/" + pool + "/targets", target, JsonNode.class)
                        .path("epoch")
                        .asLong();
                Thread.sleep(Duration.ofSeconds(2));
                JsonNode earlier = node.get("/v1/pools/" + pool + "/epochs/" + (epoch - 1), JsonNode.class);
                if (attempt > 0 && earlier.at("/outcomes/applied").asInt(0) > 0) {
                    return earlier;
                }
            } catch (InputException notYet) {
                Thread.sleep(Duration.ofMillis(500));
            }
        }
        throw new AssertionError("no unit of " + pool + " applied a command");
    }

    private String backup() {
        return folder.resolve("backup").toString();
    }

    private Path keptCheckpoint(String pool) {
        return folder.resolve("kept-" + pool + ".txt");
    }

    private String address() {
        return "--node=" + node.address();
    }

    /** The table's header, and those of its rows that pass. */
    private void post(String route, Path table, Predicate<String> rows) throws IOException {
        post(route, Files.readAllLines(table).stream().filter(rows).collect(Collectors.joining("\n")));
    }

    private void post(String route, String table) {
        node.call("POST", route, "text/csv", table.getBytes(UTF_8), JsonNode.class);
    }

    /** The rows of a query that have a record. */
    private List<Delivery> deliveries(String pool, String query) throws IOException {
        var found = new ArrayList<Delivery>();
        Table.read(query, new StringReader(String.join("\n", read(node, pool, query))), List.of("unit"), row -> {
            if (row.has("delivered_w")) {
                found.add(Delivery.in(row));
            }
        });
        return found;
    }

    private static List<String> column(List<String> table, String name) {
        int index = List.of(table.getFirst().split(",", -1)).indexOf(name);
        return table.stream().skip(1).map(row -> row.split(",", -1)[index]).toList();
    }

    private Optional<String> lackOfAnswer() {
        try {
            node.get("/v1/nodes", JsonNode.class);
            return Optional.empty();
        } catch (InputException notYet) {
            return Optional.of(String.valueOf(notYet.getMessage()));
        }
    }

    private static List<String> read(NodeClient from, String pool, String query) throws IOException {
        try (InputStream in = from.open("/v1/pools/" + pool + "/" + query)) {
            return new String(in.readAllBytes(), UTF_8).lines().toList();
        }
    }

    private static String run(Object command, String... arguments) {
        var output = new StringWriter();
        new CommandLine(command)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(arguments);
        return output.toString();
    }
}
