package tidewell.desk.fleet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.Lineups;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.placement.NodeLoads;
import tidewell.catalog.placement.Sites;
import tidewell.catalog.wire.Move;
import tidewell.catalog.wire.NodeReport;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.PoolRow;
import tidewell.common.InputException;
import tidewell.common.Words;

/**
 * A node, over HTTP.
 *
 * @param ready it is heard, and all its replicas have caught up
 * @param process changes when the node restarts
 * @param mayCoordinate the pools of which the catalog cannot tell that
 * @param load the units that it replicates, with direct ones counting more
 */
record NodeJson(
        int id,
        String host,
        int peerPort,
        int httpPort,
        int mqttPort,
        @Nullable String site,
        String state,
        boolean catalogMember,
        boolean heard,
        boolean ready,
        @Nullable String process,
        List<String> pools,
        List<String> coordinates,
        List<String> mayCoordinate,
        List<String> onlyReplicaOf,
        long load,
        long directSockets) {
    private static final String SILENT = "silent";

    /**
     * @param moves words the replicas that are on their way
     * @param needOneSite the groups that the loss of some one site would stop
     */
    record Listing(List<NodeJson> nodes, List<String> moves, List<String> needOneSite) {
        NodeJson node(int id) {
            return nodes.stream()
                    .filter(node -> node.id() == id)
                    .findAny()
                    .orElseThrow(() -> new InputException("node " + id + " is unknown. See `tidewell nodes list`."));
        }

        /** What has been asked of the cluster and is not done yet, in words. */
        List<String> underWay() {
            var open = nodes.stream()
                    .flatMap(node -> node.openWish().map(wish -> "node " + node.id() + " " + wish).stream());
            var waits = Stream.concat(open, moves.stream()).toList();
            return waits.isEmpty()
                    ? waits
                    : Stream.concat(waits.stream(), unready().filter(line -> line.endsWith(SILENT)))
                            .toList();
        }

        /** Why stopping a node now could cost a target. */
        List<String> unsettled() {
            return Stream.concat(underWay().stream(), unready()).distinct().toList();
        }

        private Stream<String> unready() {
            return nodes.stream()
                    .filter(node -> !node.ready())
                    .map(node -> "node " + node.id() + " is " + node.health());
        }
    }

    /** A node to add. With {@code replaces}, that node is removed in the same step. */
    record Addition(
            @Nullable Integer id,
            @Nullable String host,
            @Nullable Integer peerPort,
            @Nullable Integer httpPort,
            @Nullable Integer mqttPort,
            @Nullable Integer replaces) {}

    String httpAddress() {
        return new NodeAddress(id, host, peerPort, httpPort, mqttPort).http();
    }

    String health() {
        return ready ? "ready" : heard ? "catching up" : SILENT;
    }

    private Optional<String> openWish() {
        return switch (state) {
            case "filling" -> Optional.of("is taking its share of the replicas");
            case "leaving" -> Optional.of("is leaving");
            case "draining" -> Optional.of("is draining").filter(_ -> !pools.isEmpty() || catalogMember);
            case "resting" ->
                Optional.of("is handing over its pools")
                        .filter(_ ->
                                !onlyReplicaOf.containsAll(coordinates) || !onlyReplicaOf.containsAll(mayCoordinate));
            default -> Optional.empty();
        };
    }

    static Listing list(Directory directory, List<NodeReport> reports) {
        var loads = new NodeLoads(directory);
        var pools = new HashMap<Integer, List<PoolRow>>();
        var moves = new ArrayList<String>();
        Set<String> starting = reports.stream()
                .flatMap(report -> report.getStartingList().stream())
                .collect(Collectors.toSet());
        for (var pool : directory.poolRows()) {

            Directory.hosts(pool)
                    .forEach(node ->
                            pools.computeIfAbsent(node, _ -> new ArrayList<>()).add(pool));
            if (pool.hasMove()) {
                moves.add(name(pool) + ": " + describe(pool.getMove()));
            } else if (Lineups.counted(pool).size() != pool.getWantedReplicas()) {
                moves.add("%s: has %d of %d replicas"
                        .formatted(name(pool), Lineups.counted(pool).size(), pool.getWantedReplicas()));
            } else if (starting.contains(name(pool))) {
                moves.add(name(pool) + ": starting");
            }
        }
        var nodes = reports.stream()
                .flatMap(report -> directory.nodeRow(report.getId()).stream()
                        .map(row -> of(
                                directory.address(row),
                                row,
                                report,
                                pools.getOrDefault(row.getId(), List.of()),
                                loads)))
                .toList();
        return new Listing(nodes, moves, new Sites(directory).exposedIn(directory));
    }

    private static String name(PoolRow pool) {
        return pool.getSettings().getName();
    }

    private static String describe(Move move) {
        return switch (move.getStage()) {
            case COPYING ->
                "copying to node " + move.getNode()
                        + (move.hasReplaces() ? ", in place of node " + move.getReplaces() : "");
            case RELINKING -> "units are leaving node " + move.getNode();
            case RELEASING, UNRECOGNIZED -> "releasing node " + move.getNode();
        };
    }

    private static NodeJson of(
            NodeAddress address, NodeRow row, NodeReport report, List<PoolRow> pools, NodeLoads loads) {
        return new NodeJson(
                address.id(),
                address.host(),
                address.peerPort(),
                address.httpPort(),
                address.mqttPort(),
                address.site().isEmpty() ? null : address.site(),
                Words.of(row.getState()),
                row.getSeat() != NodeRow.Seat.NONE,
                report.getHeard(),
                report.getReady(),
                report.getHeard() ? Long.toHexString(report.getProcessId()) : null,
                pools.stream().map(NodeJson::name).toList(),
                report.getCoordinatesList(),
                report.getMayCoordinateList(),
                pools.stream()
                        .filter(pool -> pool.getReplicasCount() == 1)
                        .map(NodeJson::name)
                        .toList(),
                loads.on(address.id()),
                loads.socketsOn(address.id()));
    }
}
