package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.Pools;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.web.Json;

/** A pool with two shards. The node that is asked has one of them. */
@Tag("slow")
class ShardedRecordTest {
    @TempDir
    Path root;

    private final List<FlakyPool> logs = new ArrayList<>();
    private Desk far;
    private Desk stranger;
    private Desk desk;
    private Path kept;

    @BeforeEach
    void runAPool() throws IOException {
        PoolSettings small = Pools.defaults(Replicas.POOL, 100_000);
        List<Shard> shards = IntStream.range(0, 2)
                .mapToObj(n -> Shard.newBuilder()
                        .setNumber(n)
                        .setModulus(2)
                        .setResidue(n)
                        .setParent(Shards.NONE)
                        .build())
                .toList();
        var groups = new ArrayList<>(List.of(group(Replicas.POOL)));
        logs.add(new FlakyPool(
                groups.getFirst(), small.toBuilder().addAllShards(shards).build(), 0, 1));
        for (Shard shard : shards) {
            groups.add(group(Shards.group(Replicas.POOL, shard.getNumber())));
            logs.add(new FlakyPool(
                    groups.getLast(),
                    small.toBuilder()
                            .setName(groups.getLast().log)
                            .setShard(shard)
                            .build(),
                    7,
                    shard.getNumber()));
        }
        logs.forEach(log -> log.run(30));
        far = new Desk(List.of(groups.get(2)), List.of(), null);
        stranger = new Desk(List.of(), List.of(), null);
        desk = new Desk(groups.subList(0, 2), List.of(stranger, far), null);
        kept = root.resolve("kept.txt");
    }

    @AfterEach
    void closeDesks() {
        List.of(desk, far, stranger).forEach(Desk::close);
    }

    @Test
    void queriesGiveEveryShardsRowsOnceSealedOrNot() throws IOException {
        assertThat(query("commands")).containsExactlyInAnyOrderElementsOf(expected(_ -> true));
        assertThat(query("commands", "--unit=u5"))
                .containsExactlyInAnyOrderElementsOf(expected(row -> row.contains(",u5,")));
        assertThat(query("revisions", "--epoch=29").stream().map(row -> row.split(",", -1)[13]))
                .containsExactly("", "", "0", "0", "1", "1");
        query("epoch", "--epoch=29");
        assertThat(Json.MAPPER.readTree(root.resolve("answer")).path("commands"))
                .hasSameSizeAs(expected(row -> row.startsWith("p01,29,")));
        String[] quarter = query("statement", "--day=2027-01-15").get(32).split(",", -1);
        assertThat(quarter[10]).isEqualTo(Integer.toString(expected(_ -> true).size()));
    }

    @Test
    void aShardsOwnNodeGivesItsRowsAlone() throws Exception {
        assertThat(get(desk, "settlement.csv?shard=none").body().lines().skip(1))
                .isEmpty();
        assertThat(get(desk, "settlement.csv?shard=0").body().lines().skip(1))
                .containsExactlyInAnyOrderElementsOf(logs.get(1).expected());
        assertThat(get(far, "settlement.csv?shard=1").body().lines().skip(1))
                .containsExactlyInAnyOrderElementsOf(logs.get(2).expected());
        assertThat(get(desk, "statement.csv?day=2027-01-15&shard=0").statusCode())
                .isEqualTo(400);
        assertThat(get(desk, "settlement.csv?as_of=1&shard=0").statusCode()).isEqualTo(400);
    }

    @Test
    void aShardThatCannotBeReadFailsTheQuery() throws Exception {
        far.close();
        var answer = get(desk, "settlement.csv");
        assertThat(answer.statusCode()).isEqualTo(503);
        assertThat(answer.body()).contains("p01~1");
    }

    @Test
    void oneCheckpointFixesAllChainsForEver() throws IOException {
        succeed("checkpoint", "--pool=p01", "--out", kept);
        List<String> then = expected(_ -> true);
        logs.forEach(log -> log.run(20));
        succeed("backup", root.resolve("backup"));

        assertThat(query("commands", "--as-of=" + Checkpoint.read(kept).segments()))
                .containsExactlyInAnyOrderElementsOf(then);
        assertThat(query("commands", "--archive=" + root.resolve("backup")))
                .containsExactlyInAnyOrderElementsOf(expected(_ -> true));
        assertThat(verify("backup").text())
                .contains("ok pool p01", "ok shard p01~1", "your checkpoint vouches")
                .doesNotContain("FAILED");

        var shard = new SegmentFolder(root.resolve("backup/p01~1"));
        Files.delete(shard.file(shard.highest()));
        assertThat(verify("backup").text()).contains("FAILED", "in p01~1, segment", "is missing");
    }

    @Test
    void anExportVerifiesAndNoShardCanBeLeftOut() throws IOException {
        succeed("checkpoint", "--pool=p01", "--out", kept);
        logs.forEach(log -> log.run(20));
        succeed("export", "--pool=p01", "--epoch=7", "--out", root.resolve("export"));

        assertThat(Files.readAllLines(root.resolve("export/settlement.csv")).stream()
                        .skip(1))
                .containsExactlyInAnyOrderElementsOf(expected(row -> row.startsWith("p01,7,")));
        assertThat(verify("export").status()).isZero();

        var evidence = new SegmentFolder(root.resolve("export/evidence"));
        Files.delete(evidence.file(evidence.highest()));
        assertThat(verify("export").text()).contains("FAILED", "lacks shards");
    }

    @Test
    void theOutsideScriptVerifiesAProofFromAShard() throws IOException, InterruptedException {
        logs.forEach(FlakyPool::drain);
        succeed("checkpoint", "--pool=p01", "--out", kept);
        succeed("prove", "--pool=p01", "--unit=u5", "--out", root.resolve("proof.json"));

        assertThat(Desk.verifyProof(root.resolve("proof.json"), kept).text())
                .contains("ok: " + expected(row -> row.contains(",u5,")).size() + " commands");
    }

    private HttpResponse<String> get(Desk node, String path) throws Exception {
        var request = HttpRequest.newBuilder(node.address().resolve("/v1/pools/p01/" + path))
                .build();
        return node.await(node.client().sendAsync(request, HttpResponse.BodyHandlers.ofString()));
    }

    private Replicas group(String log) {
        return new Replicas(root, log, NothingIsLostTest.SHORT, Duration.ZERO);
    }

    private List<String> expected(Predicate<String> wanted) {
        return logs.stream()
                .flatMap(log -> log.expected().stream())
                .filter(wanted)
                .toList();
    }

    private List<String> query(String... arguments) throws IOException {
        Path answer = root.resolve("answer");
        succeed(Stream.of(List.of("query"), List.of(arguments), List.of("--pool=p01", "--out=" + answer))
                .flatMap(List::stream)
                .toArray());
        return Files.readAllLines(answer).stream().skip(1).toList();
    }

    private void succeed(Object... arguments) {
        Desk.Run run = desk.run(arguments);
        assertThat(run.status()).as(run.text()).isZero();
    }

    private Desk.Run verify(String folder) {
        return Desk.offline("verify", root.resolve(folder), "--checkpoint", kept);
    }
}
