package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.catalog.wire.Outcome.Status;

/**
 * A cluster grows from one node, or from two as earlier releases allowed. As soon as its pool has two voters, or later, node 0 starts on an empty disk or on
 * one from any moment before. {@code -Dgrowth.seeds} runs more seeds.
 */
@Tag("slow")
class GrowthSeedsTest {
    /** In the first three, the catalog lists the second voter as a learner. In 86 its only member dies just after a change. */
    static IntStream seeds() {
        return IntStream.concat(
                IntStream.of(168, 183, 283, 86), IntStream.range(0, Integer.getInteger("growth.seeds", 12)));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("seeds")
    void nothingCommittedIsLostAndTheNodeMendsItself(int seed, @TempDir Path root) {
        play(seed, root, false);
    }

    /** The pool may then wait until the catalog is founded again and rebuilt, which takes 15 s each. */
    @ParameterizedTest(name = "{0}")
    @ValueSource(ints = {160, 501, 539, 622, 638, 927, 1177, 1203, 1424, 1540, 1641, 1816})
    void alsoIfTheCatalogIsJustGettingItsSecondVoter(int seed, @TempDir Path root) {
        play(seed, root, true);
    }

    private static void play(int seed, Path root, boolean mayHitTheOnlyVoter) {
        var random = new SplittableRandom(seed);
        int founders = random.nextInt(4) == 0 ? 2 : 1;
        int size = random.nextInt(2, 5);
        var cluster = new Cluster(root, founders, seed);
        cluster.realLogs = true;
        var disks = new ArrayList<Runnable>(List.of(() -> cluster.wipe(0), cluster.copyDisk(0)));
        cluster.insist(0, Edits.pools(1000));
        for (int node = founders; node < size; node++) {
            disks.add(cluster.copyDisk(0));
            write(cluster, random.nextInt(5_000));
            cluster.start(node);
            cluster.insist(0, Edits.add(node));
        }
        while (cluster.node(0)
                .log("p0")
                .filter(log -> log.status().voters().size() > 1)
                .isEmpty()) {
            disks.add(cluster.copyDisk(0));
            write(cluster, 500);
        }
        write(cluster, random.nextInt(random.nextBoolean() ? 1_000 : 20_000));

        cluster.await(() -> mayHitTheOnlyVoter || !catalogIsGettingItsSecondVoter(cluster), 60_000);
        cluster.cutOff = random.nextInt(4) == 0 ? Set.of() : Set.of(0);
        cluster.crash(0);
        disks.get(random.nextInt(disks.size())).run();
        cluster.start(0);
        write(cluster, 10_000);
        if (!cluster.cutOff.isEmpty()) {
            assertThat(cluster.ask(0, Edits.pools(500)).getStatus()).isEqualTo(Status.UNAVAILABLE);
        }
        if (seed % 2 == 1 && !cluster.cutOff.isEmpty()) {
            IntStream.range(1, size).forEach(cluster::kill);
            IntStream.range(1, size).forEach(cluster::start);
        }
        cluster.cutOff = Set.of();
        assertThat(cluster.commits("p0", mayHitTheOnlyVoter ? 45_000 : 10_000)).isTrue();
        write(cluster, 80_000);

        assertThat(cluster.history.breaches).isEmpty();
        assertThat(cluster.ask(0, Edits.pools(600)).getProblem()).isEmpty();
        assertThat(cluster.commits("p0", 10_000)).isTrue();
        assertThat(EveryJobEndsTest.settled(cluster)).isTrue();
    }

    /** Its only voter's disk is then a majority of its disks, and its learner has a log that a rebuilt one would contradict. */
    private static boolean catalogIsGettingItsSecondVoter(Cluster cluster) {
        return cluster.directory().seats().size() > 1
                && cluster.node(0).catalog.seatStatus().orElseThrow().voters().size() == 1;
    }

    private static void write(Cluster cluster, long millis) {
        for (long left = millis; left > 0; left -= 250) {
            cluster.nodes().forEach(node -> node.log("p0").ifPresent(PoolLog::propose));
            cluster.run(Math.min(left, 250));
        }
    }
}
