package tidewell.catalog.sync;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tidewell.catalog.change.ChangeQueue;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.UnitQuery;

/** Brings this node's copy up to the leader's. Those who ask meanwhile share the next question, so one is in flight at most. */
public final class Confirmations {
    /** It asks for nothing, in a way that a leader of any release answers. */
    public static final ByteString QUESTION = CatalogRequest.newBuilder()
            .setListUnits(UnitQuery.getDefaultInstance())
            .build()
            .toByteString();

    private final RequestSender sender;
    private final DirectoryFollower follower;
    private final List<Consumer<Outcome>> waiting = new ArrayList<>();
    private boolean asking;

    public Confirmations(RequestSender sender, DirectoryFollower follower) {
        this.sender = sender;
        this.follower = follower;
    }

    public void add(Consumer<Outcome> done) {
        waiting.add(done);
        tick();
    }

    public void tick() {
        if (asking || waiting.isEmpty()) {
            return;
        }
        asking = true;
        var askers = List.copyOf(waiting);
        waiting.clear();
        sender.submit(QUESTION, outcome -> {
            asking = false;
            var answer = outcome.getVersion() > follower.directory().version()
                    ? ChangeQueue.unavailable("this node's copy of the catalog is behind. Try again, or another node.")
                    : outcome;
            askers.forEach(asker -> asker.accept(answer));
            if (answer.getStatus() != Outcome.Status.DONE) {
                // Only a success must come from a question that left after it was asked for.
                waiting.forEach(asker -> asker.accept(answer));
                waiting.clear();
            }
        });
    }
}
