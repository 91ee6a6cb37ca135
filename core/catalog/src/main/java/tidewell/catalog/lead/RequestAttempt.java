package tidewell.catalog.lead;

import java.util.Optional;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.change.ChangeQueue;
import tidewell.catalog.change.ChangeUptake;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.edit.RequestHandler;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.Outcome;

/** One attempt at a request, by what the leader knew as it began. It is judged on the worker, and read on the loop afterwards. */
public final class RequestAttempt {
    private final NodeCensus census;
    private boolean premature;
    private ChangeUptake uptake = ChangeUptake.NONE;

    public RequestAttempt(NodeCensus census) {
        this.census = census;
    }

    public Outcome.Builder judge(CatalogRequest request, CatalogDraft draft, int defaultReplicas, long author) {
        var outcome = RequestHandler.judge(request, draft, census, defaultReplicas);
        Optional<String> obstacle = ChangeUptake.obstacle(draft, census);
        if (obstacle.isPresent()) {
            premature = true;
            return refuse(draft, obstacle.get());
        }
        uptake = ChangeUptake.of(draft, census);
        if (LateChangeGuard.canOvertake(request)) {
            draft.leaveTrace();
        }
        draft.sign(author);
        return outcome;
    }

    /** It was refused for what an election may end at any moment. */
    public boolean premature() {
        return premature;
    }

    public ChangeUptake uptake() {
        return uptake;
    }

    private static Outcome.Builder refuse(CatalogDraft draft, String problem) {
        draft.discard();
        return ChangeQueue.unavailable(problem).toBuilder();
    }
}
