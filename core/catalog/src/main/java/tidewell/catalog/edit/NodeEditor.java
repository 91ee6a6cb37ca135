package tidewell.catalog.edit;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.placement.Redundancy;
import tidewell.catalog.wire.NodeEdits;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.NodeRow.State;
import tidewell.common.InputException;
import tidewell.common.Words;

/** Adds nodes and sets what is wanted of each. The {@code Reconciler} then brings it about. */
final class NodeEditor {
    private static final int MAX_NODES = 1_000;

    private final CatalogDraft draft;
    private final RequestTally tally;

    NodeEditor(CatalogDraft draft, RequestTally tally) {
        this.draft = draft;
        this.tally = tally;
    }

    void apply(NodeEdits edits) {
        edits.getAdditionsList().forEach(this::add);
        new TreeMap<>(edits.getStatesMap()).forEach(this::set);
        if (edits.getRebalance()) {
            draft.directory().nodeRows().stream()
                    .filter(node -> node.getState() == State.ACTIVE)
                    .forEach(node -> set(node.getId(), State.FILLING));
        }
        refuseNoHome();
        Redundancy.raise(draft, tally);
        if (edits.getStatesMap().containsValue(State.LEAVING)) {
            Redundancy.lower(draft, tally);
        }
        refuseTooFewHomes();
    }

    private void add(NodeRow row) {
        var directory = draft.directory();
        var address = NodeAddress.in(row);
        if (directory.node(row.getId()).map(NodeEditor::listeners).equals(Optional.of(listeners(address)))) {
            tally.unchanged();
            draft.concernsWitnesses(draft.base().directory().version());
            return;
        }
        if (directory.nodeRow(row.getId()).isPresent()) {
            throw refusal(row.getId(), "is taken, and numbers are never used twice. Choose a new one.");
        }
        if (directory.nodes().size() >= MAX_NODES) {
            throw refusal(row.getId(), "does not fit: a cluster has at most " + MAX_NODES + " nodes.");
        }
        for (var other : directory.nodes()) {
            if (!Collections.disjoint(listeners(other), listeners(address))) {
                throw refusal(row.getId(), "has an address of node " + other.id() + ". Choose other ports.");
            }
        }
        draft.node(row.getId()).mergeFrom(row).setState(State.FILLING);
        draft.concernsWitnesses(draft.version());
        tally.changed("added", () -> "add node " + row.getId() + " at " + address.peer());
    }

    private static List<String> listeners(NodeAddress node) {
        return List.of(node.peer(), node.http(), node.mqtt());
    }

    private void set(int id, State wanted) {
        var node = draft.base()
                .directory()
                .nodeRow(id)
                .orElseThrow(() -> refusal(id, "is unknown. See `tidewell nodes list`."));
        var state = node.getState();
        if (state == wanted || (state == State.REMOVED && wanted == State.LEAVING)) {
            tally.unchanged();
            return;
        }
        if (state == State.REMOVED) {
            throw refusal(id, "was removed. Add the machine under a new number.");
        }
        if (wanted == State.RESTING && !Directory.stays(node)) {
            throw refusal(id, "is " + Words.of(state) + ", and needs no rest before a restart.");
        }
        draft.node(id).setState(wanted);
        tally.changed("changed", () -> "node " + id + ": " + Words.of(state) + " -> " + Words.of(wanted));
    }

    private void refuseNoHome() {
        if (Redundancy.homes(draft.directory()) == 0) {
            throw RequestTally.refusal(0, "no node would be left. Add one first.");
        }
    }

    private void refuseTooFewHomes() {
        var directory = draft.directory();
        int homes = Redundancy.homes(directory);
        for (var pool : directory.poolRows()) {
            if (pool.getWantedReplicas() > homes) {
                throw RequestTally.refusal(
                        0,
                        "pool %s has %d replicas, and only %d nodes would be left. Add a node first, or use `tidewell nodes replace`."
                                .formatted(pool.getSettings().getName(), pool.getWantedReplicas(), homes));
            }
        }
    }

    private static InputException refusal(int id, String cause) {
        return RequestTally.refusal(0, "node " + id + " " + cause);
    }
}
