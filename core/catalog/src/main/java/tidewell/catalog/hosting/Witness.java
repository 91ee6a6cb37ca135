package tidewell.catalog.hosting;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.DirectoryFile;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.wire.NodeRow;

/**
 * The directory as of the last change of the nodes or the catalog's members, kept outside the data folder. That folder
 * alone cannot show that it has gone back to a time when this node had no peers, or fewer. Until there has been such a change
 * nothing is written, since the configs say it all.
 */
public final class Witness {
    /** Each costs a connection. */
    private static final int MAX_ASKED = 8;

    private static final Logger LOG = LoggerFactory.getLogger(Witness.class);

    private final int self;
    private final Path folder;
    private final DirectoryFile file;
    private final boolean startedEmpty;
    private Directory noted;

    /** @param copy what the data folder had at the start */
    public Witness(int self, Path folder, Directory copy) {
        this.self = self;
        this.folder = folder;
        file = new DirectoryFile(folder);
        startedEmpty = copy.version() == 0;
        noted = file.load().map(copy.atFounding()::with).orElseGet(copy::atFounding);
        if (outdates(copy) && beyond(copy).isEmpty()) {
            WaitForPerson wait = waitWith(copy);
            LOG.warn("{}. {}", wait.problem(), wait.action());
        }
    }

    /** Then the node starts no log by that copy. */
    public boolean outdates(Directory copy) {
        return copy.version() < noted.version() || isOfAnotherFounding(copy);
    }

    /**
     * What an older copy of the same history can be brought up to. No peer may have that version yet, nor get it until this node
     * takes part. An empty node waits for a peer instead: every disk may be lost, and a restore needs empty nodes.
     */
    public Optional<Directory> beyond(Directory copy) {
        return Optional.of(noted)
                .filter(_ -> copy.version() > 0 && copy.version() < noted.version())
                .filter(_ -> !isOfAnotherFounding(copy) && !noted.contradicts(copy));
    }

    private boolean isOfAnotherFounding(Directory copy) {
        return !copy.origin().agreesWith(noted.origin());
    }

    /** Where to ask for a newer copy. */
    public List<NodeAddress> peers() {
        return noted.nodes().stream().filter(node -> node.id() != self).toList();
    }

    /** The members, and then the newest nodes. A leader that is none of these calls on this node by itself. */
    public List<Integer> toAsk() {
        return Stream.concat(noted.seats().stream(), ids(noted).reversed().stream())
                .filter(node -> node != self)
                .distinct()
                .limit(MAX_ASKED)
                .toList();
    }

    /** An empty node that is told of another founding has joined a restored cluster. Call it before that copy is saved. */
    public void forgetIfRestored(Directory copy) {
        if (startedEmpty && isOfAnotherFounding(copy)) {
            forget();
        }
    }

    public void forget() {
        keep(noted.atFounding());
    }

    public void note(Directory copy) {
        if (!ids(copy).equals(ids(noted)) || !copy.seats().equals(noted.seats())) {
            keep(copy);
        }
    }

    private static List<Integer> ids(Directory directory) {
        return directory.nodeRows().stream().map(NodeRow::getId).toList();
    }

    private void keep(Directory directory) {
        noted = directory;
        file.save(directory);
    }

    public void tick() {
        file.saveIfBehind(noted);
    }

    public boolean isUnwritten() {
        return file.isBehind();
    }

    public Optional<WaitForPerson> trouble(Directory copy) {
        if (outdates(copy)) {
            return Optional.of(waitWith(copy));
        }
        return isUnwritten()
                ? Optional.of(new WaitForPerson(
                        "node " + self + " cannot note the cluster's nodes in " + folder
                                + ", and would not know an old data folder for one",
                        "Let it write there, or name another folder under `witness` in its config. No node can be added until most of the catalog's members can.",
                        List.of()))
                : Optional.empty();
    }

    private WaitForPerson waitWith(Directory copy) {
        if (!startedEmpty && isOfAnotherFounding(copy)) {
            return new WaitForPerson(
                    "node %d starts nothing, since its data folder and %s are from different sides of a restore"
                            .formatted(self, folder),
                    "If that restore went back to 0.5.0 or earlier, keep the data, empty that folder, and restart the node."
                            + " Otherwise the data is from before the restore: empty the data folder.",
                    List.of());
        }
        List<Integer> peers = peers().stream().map(NodeAddress::id).toList();
        return new WaitForPerson(
                "node %d has lost the data of the cluster that %s names, and starts nothing%s"
                        .formatted(self, folder, peers.isEmpty() ? "" : " until it hears from one of nodes " + peers),
                "Start a node that has the cluster's data. If none has, run `tidewell restore` on empty data folders."
                        + " To begin a new cluster instead, stop all nodes and empty that folder too on each.",
                List.of());
    }
}
