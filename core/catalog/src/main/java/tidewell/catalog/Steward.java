package tidewell.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.NodeRow.Seat;

/**
 * Brings about what the catalog says is wanted, a step at a time, on the catalog's leader. It remembers only timers,
 * and a new leader starts those again, so a change of leader can delay a step but never hasten one.
 */
final class Steward {
    private final Mover mover = new Mover();
    private final Transfers transfers = new Transfers();
    private final Splits splits = new Splits();
    private final Coordinators coordinators;

    Steward(long nowMillis) {
        coordinators = new Coordinators(nowMillis);
    }

    /** Adds the next steps to the draft, and returns the handovers to ask for. */
    List<Coordinators.Order> step(Draft draft, Census census) {
        noteSites(draft, census);
        mover.advance(draft, census);
        mover.start(draft, census);
        transfers.step(draft, census);
        splits.step(draft, census);
        reseat(draft, census);
        removeDrained(draft);
        return coordinators.step(draft.base().directory(), census);
    }

    /** A node that was added later is the only one whose config names its site. */
    private static void noteSites(Draft draft, Census census) {
        census.polls()
                .forEach((node, poll) -> draft.base()
                        .directory()
                        .nodeRow(node)
                        .filter(row -> poll.hasJoiner()
                                && !row.getSite().equals(poll.getJoiner().getSite()))
                        .ifPresent(
                                _ -> draft.node(node).setSite(poll.getJoiner().getSite())));
    }

    /** Keeps the catalog's own group on nodes that stay and run, and spread over the sites. A member is released only once it has a successor. */
    private static void reseat(Draft draft, Census census) {
        var nodes = draft.base().directory().nodeRows();
        var homes = nodes.stream().filter(Directory::stays).toList();
        var candidates = homes.stream()
                .filter(node -> node.getSeat() == Seat.MEMBER || census.heard(node.getId()))
                .toList();
        int size = Directory.seatsAmong(homes.size());
        if (candidates.size() < size) {
            return;
        }
        var sites = new Sites(draft.directory());
        var chosen = new ArrayList<Integer>();
        var bestFirst = Comparator.<NodeRow>comparingInt(node -> sites.added(chosen, node.getId(), size))
                .thenComparing(node -> census.dead().contains(node.getId()))
                .thenComparing(node -> node.getSeat() != Seat.MEMBER)
                .thenComparing(node -> !census.heard(node.getId()));
        while (chosen.size() < size) {
            chosen.add(candidates.stream()
                    .filter(node -> !chosen.contains(node.getId()))
                    .min(bestFirst)
                    .orElseThrow()
                    .getId());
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

    private static void removeDrained(Draft draft) {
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
