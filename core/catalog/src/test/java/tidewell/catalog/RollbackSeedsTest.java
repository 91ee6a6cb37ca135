package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.UnitQuery;
import tidewell.protocol.log.Unit;

/**
 * The members go back to disks of any age, or to none, and are asked for changes before they hear node 3, which holds the pool too.
 * {@code -Drollback.seeds} runs more seeds.
 */
@Tag("slow")
class RollbackSeedsTest {
    private static final List<Integer> MEMBERS = List.of(0, 1, 2);

    private final List<String> confirmed = new ArrayList<>();
    private int names;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("rollback.seeds", 20));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("seeds")
    void everyConfirmedUnitIsListedUnlessTwoHistoriesAreReported(int seed, @TempDir Path root) {
        play(seed, root, true);
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("seeds")
    void withoutAWrongWordForTheDisksEveryConfirmedUnitIsListed(int seed, @TempDir Path root) {
        assertThat(play(seed, root, false).getStatus()).isEqualTo(Outcome.Status.DONE);
    }

    private Outcome play(int seed, Path root, boolean vouched) {
        var random = new SplittableRandom(seed);
        var cluster = new Cluster(root, 4, seed);
        cluster.insist(0, Edits.pools(8000));
        cluster.insist(0, Edits.replicas("p0", 4));
        cluster.await(() -> EveryJobEndsTest.settled(cluster), 120_000);
        cluster.lossShare = random.nextBoolean() ? 0.02 : 0;
        var disks = new ArrayList<List<Runnable>>();
        for (int age = 0; age < 3; age++) {
            disks.add(MEMBERS.stream().map(cluster::copyDisk).toList());
            work(cluster, random);
        }
        cluster.await(() -> heldByNode3(cluster).containsAll(confirmed), 60_000);
        cluster.run(1_000);
        List<String> held = heldByNode3(cluster);
        Directory lost = cluster.directory();

        cluster.cutOff = Set.of(3);
        MEMBERS.forEach(cluster::kill);
        for (int member : MEMBERS) {
            // One disk is only old: a catalog that starts from none and is changed is another cluster.
            if (member != seed % 3 && random.nextInt(3) == 0) {
                cluster.wipe(member);
            } else {
                disks.get(random.nextInt(disks.size())).get(member).run();
            }
            cluster.start(member);
        }
        if (vouched) {
            cluster.vouch(MEMBERS);
        }
        IntStream.range(0, random.nextInt(4)).forEach(_ -> work(cluster, random));
        cluster.run(random.nextInt(20_000));
        if (random.nextBoolean()) {
            cluster.kill(3);
            cluster.start(3);
        }
        cluster.cutOff = Set.of();
        work(cluster, random);
        cluster.run(90_000);

        Outcome listing = cluster.ask(
                0,
                CatalogRequest.newBuilder().setListUnits(UnitQuery.newBuilder().setPool("p0")));
        if (listing.getStatus() == Outcome.Status.DONE) {
            assertThat(listing.getUnitsList())
                    .extracting(unit -> unit.getRow().getUnit().getName())
                    .containsAll(confirmed);
            assertThat(heldByNode3(cluster)).containsAll(confirmed);
        } else {
            assertThat(listing.getProblem()).contains("not of one history");
            assertThat(cluster.nodes()).anyMatch(node -> !node.catalog.parted().isEmpty());
        }
        assertThat(lost.contradicts(cluster.node(3).catalog.directory())
                        || cluster.node(3).catalog.directory().contradicts(lost))
                .isFalse();
        assertThat(heldByNode3(cluster).stream().limit(held.size()).toList()).isIn(held, List.of());
        return listing;
    }

    private void work(Cluster cluster, SplittableRandom random) {
        for (int step = random.nextInt(4); step > 0; step--) {
            int member = random.nextInt(MEMBERS.size());
            if (random.nextInt(3) == 0) {
                cluster.crash(member);
                cluster.start(member);
            }
            String name = "u" + names++;
            if (cluster.ask(member, Edits.units(Stream.of(Edits.unit(name, "p0"))))
                            .getStatus()
                    == Outcome.Status.DONE) {
                confirmed.add(name);
            }
            cluster.run(random.nextInt(1_500));
        }
    }

    private static List<String> heldByNode3(Cluster cluster) {
        return cluster.node(3).units.getOrDefault("p0", List.of()).stream()
                .map(Unit::getName)
                .toList();
    }
}
