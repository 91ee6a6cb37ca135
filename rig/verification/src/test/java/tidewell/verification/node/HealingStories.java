package tidewell.verification.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tidewell.common.InputException;
import tidewell.node.pool.HostedPool;
import tidewell.verification.machine.Drive;
import tidewell.web.NodeClient;
import tools.jackson.databind.JsonNode;

/** Faults that whole nodes must deal with by themselves, or by one command. Only on classes that were rewired. */
public final class HealingStories {
    private static final long HOUR_MILLIS = 3_600_000;

    private final Town town;
    private final Person user;
    private long seq;

    private HealingStories(Path folder, int nodes) throws IOException {
        town = LongStream.iterate(0, seed -> seed + 1)
                .mapToObj(seed -> new Town(seed, folder.resolve("town" + seed)))
                .filter(drawn -> drawn.nodes.ids().size() == nodes && !drawn.nodes.areSited())
                .findFirst()
                .orElseThrow();
        Files.createDirectories(town.folder);
        user = new Person(town, "the user");
    }

    public static void aFullDiskIsReplaced(Path folder) throws IOException {
        new HealingStories(folder, 4).tell(story -> story.replaceADisk(drive -> drive.full(true)));
    }

    public static void aHungDiskIsReplaced(Path folder) throws IOException {
        new HealingStories(folder, 4).tell(story -> story.replaceADisk(drive -> drive.slow(HOUR_MILLIS)));
    }

    public static void oneVouchServesAllNodesThatWait(Path folder) throws IOException {
        new HealingStories(folder, 3).tell(HealingStories::vouchForAll);
    }

    public static void anEmptiedNodeSoonVotesAgain(Path folder) throws IOException {
        new HealingStories(folder, 3).tell(HealingStories::emptyANode);
    }

    public static void poolsThatAreSetAsideOutliveTwoFailures(Path folder) throws IOException {
        new HealingStories(folder, 3).tell(HealingStories::failTwiceUnderOverload);
    }

    public static void aNodeWarnsOfATargetThatItPassedOn(Path folder) throws IOException {
        new HealingStories(folder, 4).tell(HealingStories::loseAllWhoKnowATarget);
    }

    public static void anAlarmIsListedThoughItsCoordinatorCanLogNothing(Path folder) throws IOException {
        new HealingStories(folder, 3).tell(HealingStories::hangTheFollowersDisks);
    }

    private void hangTheFollowersDisks() {
        createPools(1);
        int coordinator = logsOn(0).getFirst().current().orElseThrow().coordinator();
        town.nodes.ids().stream()
                .filter(node -> node != coordinator)
                .forEach(node -> town.nodes.computer(node).drive.slow(HOUR_MILLIS));
        for (int round = 0; round < 10; round++) {
            assertThat(offer(coordinator, 0)).isFalse();
            user.sleep(2_000);
        }

        assertThat(user.askNode(coordinator, "alarms list").text()).containsPattern("CRITICAL .* standing");
    }

    /** The replica that is left lacks the target, and keeps warning of the one before it. */
    private void loseAllWhoKnowATarget() {
        var books = new Books(town, "p0");
        town.pools.put(books.name, books);
        var _ = new Ears(town);
        createPools(1);
        assertThat(logsOn(3)).isEmpty();
        var _ = town.network.cut(Set.of(0, 1), Set.of(2));
        user.sleep(8_000);

        long dueMicros = town.timeline.nowMicros();
        assertThat(offer(3, 0)).isTrue();
        long passedOn = seq;
        user.sleep(700);
        List.of(0, 1).forEach(town.nodes::cutPower);
        user.sleep((dueMicros - town.timeline.nowMicros()) / 1_000 + 4_000);

        assertThat(books.notices)
                .anyMatch(told -> told.atMicros() > dueMicros && (told.seq() == null || told.seq() == passedOn));
    }

    /** One pool is busy, and the others show nothing of the fault. */
    private void replaceADisk(Consumer<Drive> fault) {
        createPools(8);
        town.timeline.expect(cause -> Drive.FULL.equals(cause.getMessage()));
        fault.accept(town.nodes.computer(1).drive);
        // Small appends still fit into a file that was written ahead, and the catalog's do not.
        user.askNode(0, "pools set p0 band_pct=5");
        keepOnePoolBusy(160_000);
        assertThat(logsOn(1)).as("logs on a disk that may yet recover").hasSize(6);

        keepOnePoolBusy(120_000);
        town.nodes.scrap(2);
        user.sleep(5_000);

        assertThat(IntStream.range(0, 8)).allMatch(this::takesATarget);
        assertThat(user.askNode(0, "pools set p0 band_pct=4").done()).isTrue();
    }

    private void vouchForAll() {
        createPools(2);
        assertThat(takesATarget(0)).isTrue();
        town.nodes.ids().forEach(town.nodes::cutPower);
        List.of(0, 1).forEach(town.nodes::start);
        user.sleep(10_000);
        assertThat(takesATarget(0)).isFalse();
        assertThat(user.askNode(0, "vouch --all --damaged --yes").text()).contains("give them to one node");

        Person.Result vouched = user.askNode(0, "vouch --all");
        user.sleep(5_000);

        assertThat(vouched.text()).contains("Node 0 no longer", "Node 1 no longer", "Node 2 does not answer");
        assertThat(IntStream.range(0, 2)).allMatch(this::takesATarget);
        assertThat(user.askNode(0, "pools set p0 band_pct=4").done()).isTrue();
    }

    private void emptyANode() {
        int pools = 60;
        createPools(pools);
        town.nodes.crash(2);
        town.nodes.replaceComputer(2);
        user.sleep(5_000);
        town.nodes.start(2);
        user.sleep(10_000);

        town.nodes.cutPower(1);
        user.sleep(5_000);

        assertThat(IntStream.range(0, pools)).allMatch(this::takesATarget);
    }

    /** The second node comes back empty, and can only be let in by a roster that no longer has the first. */
    private void failTwiceUnderOverload() {
        int pools = 9;
        createPools(pools);
        town.nodes.ids().forEach(node -> town.nodes.computer(node).setBacklog(3_500));
        for (int round = 0; round < 30 && setAsideOn(1) < pools / 2; round++) {
            IntStream.range(0, pools).forEach(pool -> offerOnce(1, pool));
            user.sleep(2_000);
        }
        assertThat(setAsideOn(1)).isGreaterThanOrEqualTo(pools / 2);

        town.nodes.crash(2);
        user.sleep(1_500);
        town.nodes.crash(0);
        town.nodes.replaceComputer(0);
        town.nodes.ids().forEach(node -> town.nodes.computer(node).setBacklog(0));
        town.nodes.start(0);
        user.sleep(30_000);

        assertThat(IntStream.range(0, pools)).allMatch(this::takesATarget);
    }

    private long setAsideOn(int node) {
        var triage = town.nodes.find(node).orElseThrow().program().tickLength().triage();
        return logsOn(node).stream()
                .filter(log -> triage.refuses(log.placement().pool()))
                .count();
    }

    private void createPools(int count) {
        town.nodes.ids().forEach(town.nodes::start);
        String table = IntStream.range(0, count)
                .mapToObj(pool -> "p" + pool + ",100\n")
                .collect(Collectors.joining("", "pool,sold_kw\n", ""));
        user.insist("pools apply " + user.save("pools.csv", table));
        user.sleep(10_000);
        assertThat(IntStream.range(0, count)).allMatch(this::takesATarget);
        user.sleep(40_000);
    }

    private List<HostedPool> logsOn(int node) {
        return town.nodes.find(node).orElseThrow().core().pools().all();
    }

    private void keepOnePoolBusy(long millis) {
        for (long passed = 0; passed < millis; passed += 4_000) {
            assertThat(takesATarget(0)).isTrue();
            user.sleep(4_000);
        }
    }

    /** As an operator does, it tries again. */
    private boolean takesATarget(int pool) {
        return user.waitUntil(() -> offer(0, pool), 3_000);
    }

    /** A client that waited out each refusal would keep the other pools' targets back. */
    private void offerOnce(int node, int pool) {
        try (var client = new NodeClient(Nodes.address(node, ""), null)) {
            String target = "{\"seq\": %d, \"target_kw\": 0}".formatted(++seq);
            client.send(client.request("/v1/pools/p" + pool + "/targets")
                            .header("Content-Type", "application/json")
                            .POST(BodyPublishers.ofString(target))
                            .build())
                    .body()
                    .close();
        } catch (IOException broken) {
            throw new UncheckedIOException(broken);
        }
    }

    private boolean offer(int node, int pool) {
        try (var client = new NodeClient(Nodes.address(node, ""), null)) {
            client.post("/v1/pools/p" + pool + "/targets", Map.of("seq", ++seq, "target_kw", 0), JsonNode.class);
            return true;
        } catch (InputException _) {
            return false;
        }
    }

    private void tell(Consumer<HealingStories> story) {
        var over = new CompletableFuture<Boolean>();
        town.timeline.at(
                0,
                () -> user.program.thread(() -> {
                    try {
                        story.accept(this);
                        over.complete(true);
                    } catch (AssertionError | RuntimeException failure) {
                        over.completeExceptionally(failure);
                    }
                }));
        town.timeline.runUntil(over::isDone, HOUR_MILLIS);
        assertThat(over).as(() -> String.join("\n", town.timeline.story())).isCompletedWithValue(true);
    }
}
