package tidewell.catalog.hosting;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import tidewell.catalog.sync.RequestSender;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.Outcome;

/**
 * A log whose only voter is this node has no replica to ask whether it has grown or moved since this disk was current. So
 * the node asks the catalog, and {@link Hosting} holds the log back until then.
 */
public final class OnlyVoterCheck {
    public static final ByteString QUESTION =
            CatalogRequest.newBuilder().setWhereLogsAre(true).build().toByteString();

    private final int self;
    private final Hosting hosting;
    private final RequestSender sender;
    private boolean asking;

    public OnlyVoterCheck(int self, Hosting hosting, RequestSender sender) {
        this.self = self;
        this.hosting = hosting;
        this.sender = sender;
    }

    public void tick() {
        if (asking || hosting.heldBack().isEmpty()) {
            return;
        }
        asking = true;
        sender.submit(QUESTION, outcome -> {
            asking = false;
            if (outcome.getStatus() == Outcome.Status.DONE) {
                hosting.release(outcome.getVersion());
            }
        });
    }

    public Optional<WaitForPerson> trouble() {
        List<String> logs = hosting.heldBack();
        return logs.isEmpty()
                ? Optional.empty()
                : Optional.of(new WaitForPerson(
                        "node " + self
                                + " has restarted with a pool's only replica, or one whose note in departures/ is damaged, and does not start it until the catalog confirms that",
                        "Bring back the nodes that are down. If that cannot be, and this node's disk was neither replaced nor restored, run `tidewell vouch "
                                + self + "`.",
                        logs));
    }
}
