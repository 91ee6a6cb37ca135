package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.Founding;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.UnitEdit;
import tidewell.protocol.log.Unit;

/** Clients change p0's units without a pause, each with one request at a time. Node 3 is no member of the catalog. */
@Tag("slow")
class BusyDeskTest {
    private Cluster cluster;
    private int requests;

    @BeforeEach
    void start(@TempDir Path root) {
        cluster = new Cluster(root, 4, 1);
        cluster.run(4_000);
        cluster.insist(0, Edits.pools(1000, 1000));
        cluster.insist(0, Edits.fleet(4, 2));
    }

    @Test
    void aChangeOfANewPoolIsNotConfirmedWithoutItsLog() {
        cluster.stall("p0");
        keepEnrolling("p0");
        cluster.run(2_000);

        assertThat(cluster.ask(0, standing("u0", Unit.Standing.SUSPENDED)).getProblem())
                .contains("is stored", "pools [p0]");
    }

    @Test
    void aPoolThatIsSureToSteerNothingIsNotWaitedFor() {
        cluster.stall("p0");

        assertThat(cluster.pool("p0").getFounding()).isEqualTo(Founding.PENDING);
        assertThat(cluster.ask(0, standing("u0", Unit.Standing.SUSPENDED)).getStatus())
                .isEqualTo(Outcome.Status.DONE);
    }

    @Test
    void aHostThatIsNoMemberKeepsUp() {
        String pool = cluster.pool("p0").getReplicasList().contains(3) ? "p0" : "p1";
        cluster.run(2_000);
        keepEnrolling(pool);
        for (int second = 0; second < 4; second++) {
            int slots = cluster.pool(pool).getSlots();
            cluster.run(1_000);
            assertThat(cluster.node(3).units.get(pool)).hasSizeGreaterThanOrEqualTo(slots);
        }
    }

    @Test
    void aDrainAndAUnitsMoveEndWhileOtherUnitsComeAndGo() {
        cluster.run(2_000);
        int drained = cluster.pool("p0").getReplicas(1);
        cluster.insist(0, Edits.state(drained, NodeRow.State.DRAINING));
        cluster.stall("p0");
        var _ = cluster.node(0).catalog.submit(Edits.move("u0", "p1").build());
        cluster.run(500);
        keepEnrolling("p0");
        cluster.stalled.clear();

        for (int tenth = 0; tenth < 170; tenth++) {
            cluster.run(100);
            var _ = cluster.node(0)
                    .catalog
                    .submit(standing("new" + tenth, Unit.Standing.RETIRED).build());
        }

        assertThat(Directory.hosts(cluster.pool("p0"))).doesNotContain(drained);
        assertThat(cluster.pool("p1").getUnits()).isEqualTo(3);
    }

    @Test
    void aNodeThatIsNotHeardMayStillCoordinate() {
        String pool = cluster.pool("p0").getReplicasList().contains(3) ? "p0" : "p1";
        cluster.coordinators.put(pool, 3);
        cluster.run(2_000);
        cluster.cutOff = Set.of(3);
        cluster.run(3_000);

        assertThat(mayCoordinate(3)).contains(pool);
        cluster.coordinators.put(
                pool,
                cluster.pool(pool).getReplicasList().stream()
                        .filter(node -> node != 3)
                        .findFirst()
                        .orElseThrow());
        cluster.run(1_000);
        assertThat(mayCoordinate(3)).doesNotContain(pool);
    }

    private List<String> mayCoordinate(int node) {
        return cluster.ask(0, CatalogRequest.newBuilder().setSurvey(true))
                .getNodes(node)
                .getMayCoordinateList();
    }

    private void keepEnrolling(String pool) {
        for (int client = 0; client < 2; client++) {
            keepAsking(number -> Edits.units(Stream.of(Edits.unit("new" + number, pool))));
        }
    }

    private void keepAsking(IntFunction<CatalogRequest.Builder> request) {
        var _ = cluster.node(0)
                .catalog
                .submit(request.apply(requests++).build())
                .thenRun(() -> keepAsking(request));
    }

    private static CatalogRequest.Builder standing(String unit, Unit.Standing standing) {
        return Edits.units(Stream.of(UnitEdit.newBuilder().setName(unit).setStanding(standing)));
    }
}
