package tidewell.catalog.lead;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.change.ChangeUptake;
import tidewell.catalog.change.EffectiveDates;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.edit.AreaParts;
import tidewell.catalog.hosting.KindKeeper;
import tidewell.catalog.placement.CoordinatorBalancer;
import tidewell.catalog.placement.FounderChooser;
import tidewell.catalog.placement.LogMarks;
import tidewell.catalog.placement.MovePlanner;
import tidewell.catalog.placement.Mover;
import tidewell.catalog.placement.Redundancy;
import tidewell.catalog.placement.ShardSplitter;
import tidewell.catalog.placement.Sites;
import tidewell.catalog.placement.UnitTransfers;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.NodeRow.Seat;

/**
 * Brings about what the catalog says is wanted, a step at a time, on the catalog's leader. It remembers only timers,
 * and a new leader starts those again or from what was logged, so a change of leader can delay a step but never hasten one.
 */
public final class Reconciler {
    private static final int LEAST_REPLICATED = 3;

    private final Mover mover = new Mover();
    private final UnitTransfers transfers = new UnitTransfers();
    private final RisingParts risingParts = new RisingParts();
    private final ShardSplitter splits = new ShardSplitter();
    private final CoordinatorBalancer coordinators;
    private final KindKeeper kinds;

    public Reconciler(long nowMillis) {
        coordinators = new CoordinatorBalancer(nowMillis);
        kinds = new KindKeeper(nowMillis);
    }

    /** Adds the next steps to the draft, and returns the handovers to ask for. */
    public List<CoordinatorBalancer.Order> step(CatalogDraft draft, NodeCensus census) {
        noteSites(draft, census);
        noteAttendance(draft, census);
        FounderChooser.step(draft, census);
        Redundancy.raise(draft, new RequestTally());
        mover.advance(draft, census);
        new MovePlanner(draft, census).start();
        risingParts.step(draft, census);
        transfers.step(draft, census);
        AreaParts.followUnits(draft, new RequestTally());
        splits.step(draft, census);
        LogMarks.step(draft, census);
        ChangeUptake.noteSpread(draft, census);
        EffectiveDates.step(draft, census);
        kinds.step(draft, census);
        reseat(draft, census);
        removeDrained(draft);
        return coordinators.step(draft.base().directory(), census);
    }

    /** A node that was added later is the only one whose config names its site. */
    private static void noteSites(CatalogDraft draft, NodeCensus census) {
        census.polls()
                .forEach((node, poll) -> draft.base()
                        .directory()
                        .nodeRow(node)
                        .filter(row -> poll.hasJoiner()
                                && !row.getSite().equals(poll.getJoiner().getSite()))
                        .ifPresent(
                                _ -> draft.node(node).setSite(poll.getJoiner().getSite())));
    }

    /** A cluster with no pool is left at its version, since that is how a restore tells that it is empty. */
    private static void noteAttendance(CatalogDraft draft, NodeCensus census) {
        var directory = draft.base().directory();
        if (directory.poolRows().isEmpty()) {
            return;
        }
        for (var node : directory.nodeRows()) {
            int id = node.getId();
            long silentMillis = Math.min(census.silentMillis().getOrDefault(id, 0L), NodeCensus.DEAD_MILLIS);
            int steppedMillis = (int) (silentMillis - silentMillis % NodeCensus.ABSENT_MILLIS);
            if (census.heard(id) && node.getSilentMs() > 0) {
                draft.node(id).clearSilentMs();
            } else if (steppedMillis > node.getSilentMs()) {
                draft.node(id).setSilentMs(steppedMillis);
            }
        }
    }

    /** Keeps the catalog's own group on nodes that stay and run, and spread over the sites. A member is released only once it has a successor. */
    private static void reseat(CatalogDraft draft, NodeCensus census) {
        var nodes = draft.base().directory().nodeRows();
        var homes = nodes.stream().filter(Directory::stays).toList();
        var candidates = homes.stream()
                .filter(node -> node.getSeat() == Seat.MEMBER || census.heard(node.getId()))
                .toList();
        // A dead node is not waited for, unless the group would be left with one member.
        int awaited = (int) homes.stream()
                .filter(node -> candidates.contains(node) || !census.dead(node.getId()))
                .count();
        int size = Directory.seatsAmong(awaited >= LEAST_REPLICATED ? awaited : homes.size());
        if (candidates.size() < size) {
            return;
        }
        var sites = new Sites(draft.directory());
        List<Integer> chosen = choose(size, candidates, sites, census);
        if (size > LEAST_REPLICATED && sites.excess(chosen) > 0) {
            List<Integer> fewer = choose(LEAST_REPLICATED, candidates, sites, census);
            chosen = sites.excess(fewer) == 0 ? fewer : chosen;
        }
        for (var node : nodes) {
            boolean held = node.getSeat() == Seat.MEMBER || census.seated().contains(node.getId());
            var seat = chosen.contains(node.getId()) ? Seat.MEMBER : held ? Seat.RELEASED : Seat.NONE;
            if (seat != node.getSeat()) {
                draft.node(node.getId())
                        .setSeat(seat)
                        .setJoinedGroup(node.getJoinedGroup() || node.getSeat() == Seat.NONE);
            }
        }
    }

    private static List<Integer> choose(int size, List<NodeRow> candidates, Sites sites, NodeCensus census) {
        var chosen = new ArrayList<Integer>();
        var bestFirst = Comparator.<NodeRow>comparingInt(node -> sites.added(chosen, node.getId(), size))
                .thenComparing(node -> census.needsReplacing(node.getId()))
                .thenComparing(node -> node.getSeat() != Seat.MEMBER)
                .thenComparing(node -> !census.heard(node.getId()));
        while (chosen.size() < size) {
            chosen.add(candidates.stream()
                    .filter(node -> !chosen.contains(node.getId()))
                    .min(bestFirst)
                    .orElseThrow()
                    .getId());
        }
        return chosen;
    }

    private static void removeDrained(CatalogDraft draft) {
        var directory = draft.base().directory();
        var hosts = directory.poolRows().stream()
                .flatMap(pool -> Directory.hosts(pool).stream())
                .collect(Collectors.toSet());
        for (var node : directory.nodeRows()) {
            if (node.getState() == NodeRow.State.LEAVING
                    && node.getSeat() == Seat.NONE
                    && !hosts.contains(node.getId())) {
                draft.node(node.getId()).setState(NodeRow.State.REMOVED);
            }
        }
    }
}
