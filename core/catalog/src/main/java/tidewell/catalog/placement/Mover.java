package tidewell.catalog.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.directory.Lineups;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.Move;
import tidewell.catalog.wire.Move.Stage;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.ReplicaReport;
import tidewell.protocol.ReplicatedLog;

/**
 * Takes moves through their stages: add, catch up, change the layout, let units relink, and only then pass on the vote and
 * remove. No stage waits for a replica that is lost.
 */
public final class Mover {
    /** Long enough for units to hear of the new layout and link to the new holder. */
    public static final long RELINK_MILLIS = 5_000;

    /** A group that has not let a leaver go in this time needs its vote. */
    private static final long RELEASE_MILLIS = 15_000;

    private record Seen(Move move, long sinceMillis) {}

    private final Map<String, Seen> seenByPool = new HashMap<>();

    /** Takes each move under way one stage further, if it is safe to. */
    public void advance(CatalogDraft draft, NodeCensus census) {
        for (var pool : draft.base().directory().poolRows()) {
            String name = pool.getSettings().getName();
            if (!pool.hasMove()) {
                seenByPool.remove(name);
                continue;
            }
            var seen = seenByPool.get(name);
            if (seen == null || !seen.move().equals(pool.getMove())) {
                seen = new Seen(pool.getMove(), census.nowMillis());
                seenByPool.put(name, seen);
            }
            var health = new GroupHealth(draft.base().directory(), census, pool);
            long waitedMillis = census.nowMillis() - seen.sinceMillis();
            switch (pool.getMove().getStage()) {
                case COPYING -> copy(draft, health);
                case RELINKING -> relink(draft, health, waitedMillis);
                case RELEASING, UNRECOGNIZED -> release(draft, health, waitedMillis);
            }
        }
    }

    private static void copy(CatalogDraft draft, GroupHealth health) {
        var pool = health.pool();
        var move = pool.getMove();
        var census = health.census();
        if (!health.stays(move.getNode()) || census.needsReplacing(move.getNode()) || health.lostMajority()) {
            callOff(draft, pool);
        } else if ((health.isMending() || !giveWay(draft, health)) && copied(health)) {
            // A group is listed as larger only once a commit takes a majority of that size.
            int size = pool.getReplicasCount() + 1;
            boolean enlarges = !move.hasReplaces() && !Lineups.passesEven(pool, size);
            var voters = census.coordinator(pool).orElseThrow().getVotersList();
            if (!enlarges || (voters.contains(move.getNode()) && voters.size() / 2 >= size / 2)) {
                takeOverBuckets(draft, pool);
            } else if (move.getWaits()) {
                row(draft, pool).getMoveBuilder().clearWaits();
            }
        }
    }

    /** Mending goes first: the copy takes a lost replica's place, or else makes room for one that can. */
    private static boolean giveWay(CatalogDraft draft, GroupHealth health) {
        var pool = health.pool();
        int node = pool.getMove().getNode();
        for (int lost : health.lost()) {
            var loads = new NodeLoads(health.directory());
            if (loads.sites().moved(pool.getReplicasList(), lost, node) <= 0) {
                row(draft, pool).setMove(copyTo(node).setReplaces(lost));
                return true;
            }
            if (health.homeInPlaceOf(lost, loads).isPresent()) {
                callOff(draft, pool);
                return true;
            }
        }
        return false;
    }

    static void callOff(CatalogDraft draft, PoolRow pool) {
        row(draft, pool).setMove(move(Stage.RELEASING, pool.getMove().getNode()));
    }

    private static boolean copied(GroupHealth health) {
        var pool = health.pool();
        var move = pool.getMove();
        int leaver = move.hasReplaces() ? move.getReplaces() : ReplicatedLog.NOBODY;
        boolean joined = health.census()
                .coordinator(pool)
                .filter(report -> report.getMembersList().contains(move.getNode()))
                .filter(report -> report.getCoordinator() != leaver || report.getVotersCount() == 1)
                .isPresent();
        // While units relink, each bucket rests on its other holders.
        boolean covered = health.isMending() || health.readyOrLost(pool.getReplicasList());
        return joined && covered && health.ready(move.getNode());
    }

    private static void takeOverBuckets(CatalogDraft draft, PoolRow pool) {
        var move = pool.getMove();
        var changed = relayOut(draft, pool, NodeLoads.destined(pool)).clearMove();
        if (move.hasReplaces()) {
            changed.setMove(move(Stage.RELINKING, move.getReplaces()).setSuccessor(move.getNode()));
        } else {
            changed.setLastWaits(Lineups.passesEven(pool, changed.getReplicasCount()));
        }
    }

    private static void relink(CatalogDraft draft, GroupHealth health, long waitedMillis) {
        var move = health.pool().getMove();
        boolean unsucceeded = move.hasSuccessor() && !health.ready(move.getSuccessor());
        if (unsucceeded && !health.isLost(move.getSuccessor())) {
            return;
        }
        if (unsucceeded && health.ready(move.getNode())) {
            keepLeaver(draft, health.pool(), move.getSuccessor());
        } else if (waitedMillis >= RELINK_MILLIS) {
            callOff(draft, health.pool());
        }
    }

    private static void release(CatalogDraft draft, GroupHealth health, long waitedMillis) {
        var pool = health.pool();
        int leaver = pool.getMove().getNode();
        Optional<ReplicaReport> coordinator = health.census().coordinator(pool);
        if (released(health)) {
            var changed = row(draft, pool).clearMove();
            if (!pool.getFormerHostsList().contains(leaver)) {
                changed.addFormerHosts(leaver);
            }
            if (!health.directory().placement(pool).joined(leaver)) {
                changed.addDepartedFounders(leaver);
            }
        } else if (waitedMillis >= RELEASE_MILLIS
                && health.ready(leaver)
                && coordinator
                        .filter(report -> report.getVotersList().contains(leaver))
                        .isPresent()) {
            health.lost().stream().findFirst().ifPresent(lost -> keepLeaver(draft, pool, lost));
        }
    }

    /** The leaver takes a lost replica's place. It is moved again if it still has to be. */
    private static void keepLeaver(CatalogDraft draft, PoolRow pool, int lost) {
        int leaver = pool.getMove().getNode();
        var replicas = pool.getReplicasList().stream()
                .map(node -> node == lost ? leaver : node)
                .toList();
        relayOut(draft, pool, replicas).setMove(move(Stage.RELEASING, lost));
    }

    /** The leaver deletes its data on this, so a majority of those that stay must say it, and hold everything. */
    private static boolean released(GroupHealth health) {
        var pool = health.pool();
        var voters = Lineups.of(pool).voters();
        var ready = voters.stream().filter(health::ready).toList();
        long witnesses = ready.stream()
                .flatMap(node -> health.census().report(pool, node).stream())
                .filter(report ->
                        !report.getMembersList().contains(pool.getMove().getNode()))
                .filter(report -> report.getVotersList().containsAll(ready))
                .count();
        return witnesses > voters.size() / 2;
    }

    static PoolRow.Builder relayOut(CatalogDraft draft, PoolRow pool, List<Integer> replicas) {
        return row(draft, pool).clearReplicas().addAllReplicas(replicas).setLayoutVersion(draft.version());
    }

    static PoolRow.Builder row(CatalogDraft draft, PoolRow pool) {
        return draft.pool(pool.getSettings().getName());
    }

    /** The newcomer has no vote until its copy is done. */
    static Move.Builder copyTo(int node) {
        return move(Stage.COPYING, node).setWaits(true);
    }

    static Move.Builder move(Stage stage, int node) {
        return Move.newBuilder().setStage(stage).setNode(node);
    }
}
