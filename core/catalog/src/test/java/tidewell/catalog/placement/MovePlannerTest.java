package tidewell.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidewell.catalog.Cluster;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.directory.CatalogContents;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.NodeRow.State;
import tidewell.catalog.wire.Poll;
import tidewell.catalog.wire.ReplicaReport;
import tidewell.protocol.Pools;

class MovePlannerTest {
    /** It cannot hand over, since the other has no vote. Once that one is gone, it is moved as any sole replica is. */
    @Test
    void aShrinkingPoolWhoseOnlyVoterIsToLeaveLetsItsLearnerGoFirst() {
        var founding = CatalogContents.founding(List.of(Cluster.address(0), Cluster.address(1)));
        var setUp = new CatalogDraft(founding);
        setUp.node(0).setState(State.LEAVING);
        setUp.pool("p")
                .setSettings(Pools.defaults("p", 1_000))
                .addFounders(0)
                .addAllReplicas(List.of(0, 1))
                .setLastWaits(true)
                .setWantedReplicas(1);
        var draft = new CatalogDraft(founding.with(setUp.delta().orElseThrow()));
        var poll = Poll.newBuilder().setVersion(1).build();
        var reports = Map.of(
                "p",
                ReplicaReport.newBuilder()
                        .setCoordinator(0)
                        .addVoters(0)
                        .setReady(true)
                        .setWhole(true)
                        .build());

        new MovePlanner(
                        draft,
                        new NodeCensus(
                                0, Map.of(0, poll, 1, poll), Map.of(0, reports, 1, reports), Map.of(), List.of(0)))
                .start();

        assertThat(draft.directory().poolRow("p").orElseThrow().getReplicasList())
                .containsExactly(0);
    }
}
