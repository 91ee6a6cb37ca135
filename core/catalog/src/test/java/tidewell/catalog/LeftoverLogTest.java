package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.wire.Outcome.Status;

/** A node's replica is replaced while it is dead. It still has the log, but no copy of the directory that says so. */
@Tag("slow")
class LeftoverLogTest {
    private static final List<Integer> ALL = List.of(0, 1, 2, 3);

    private Cluster cluster;
    private int away;

    @BeforeEach
    void replaceAReplica(@TempDir Path root) {
        cluster = new Cluster(root, 4, 1);
        cluster.insist(0, Edits.pools(8000));
        cluster.run(3_000);
        away = hosts().getLast();
        cluster.kill(away);
        cluster.await(() -> !hosts().contains(away), 600_000);
        cluster.run(10_000);
        cluster.wipe(away);
        cluster.logsOnDisk.put(away, List.of("p0"));
    }

    @Test
    void itHoldsUpNoChangeAfterALaterRestartOfAll() {
        cluster.start(away);
        cluster.run(10_000);
        ALL.forEach(cluster::kill);
        ALL.forEach(cluster::start);
        cluster.run(30_000);

        var outcome = cluster.ask(0, Edits.units(Stream.of(Edits.unit("u", "p0"))));

        assertThat(outcome.getProblem()).isEmpty();
        assertThat(outcome.getStatus()).isEqualTo(Status.DONE);
    }

    @Test
    void norIfItIsFirstSeenInSuchARestart() {
        ALL.forEach(cluster::kill);
        ALL.forEach(cluster::start);
        cluster.run(30_000);

        assertThat(cluster.ask(0, Edits.pools(8001)).getProblem()).isEmpty();
        assertThat(cluster.node(away).dropped).containsExactly("p0");
    }

    /** The pool's own log has yet to show that it has not moved back. */
    @Test
    void itIsKeptWhileTheLeaderIsInDoubt() {
        cluster.leaderless.add("p0");
        ALL.forEach(cluster::kill);
        ALL.forEach(cluster::start);
        cluster.run(30_000);
        assertThat(cluster.node(away).dropped).isEmpty();
        assertThat(cluster.ask(0, Edits.pools(8001)).getProblem())
                .containsSubsequence("p0 on node " + away, "leftovers", "`tidewell vouch`", "restore");

        cluster.vouch(cluster.directory().seats());
        cluster.run(3_000);

        assertThat(cluster.node(away).dropped).containsExactly("p0");
        assertThat(cluster.node(away).departure("p0")).isPresent();
    }

    @Test
    void theLogOfAPoolThatTheCatalogLacksIsKept() {
        cluster.logsOnDisk.put(away, List.of("p0", "p1"));
        cluster.start(away);
        cluster.run(10_000);

        assertThat(cluster.node(away).dropped).containsExactly("p0");
    }

    private List<Integer> hosts() {
        return List.copyOf(Directory.hosts(cluster.directory().poolRow("p0").orElseThrow()));
    }
}
