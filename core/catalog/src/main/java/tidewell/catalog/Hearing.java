package tidewell.catalog;

import java.util.Optional;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.Outcome;

/** One attempt at a request, by what the leader knew as it began. It is judged on the worker, and read on the loop afterwards. */
final class Hearing {
    private final Census census;
    private boolean premature;
    private Uptake uptake = Uptake.NONE;

    Hearing(Census census) {
        this.census = census;
    }

    Outcome.Builder judge(CatalogRequest request, Draft draft, int defaultReplicas, long author) {
        var outcome = Requests.judge(request, draft, census, defaultReplicas);
        Optional<String> obstacle = Uptake.obstacle(draft, census);
        if (obstacle.isPresent()) {
            premature = true;
            return refuse(draft, obstacle.get());
        }
        uptake = Uptake.of(draft, census);
        if (Overtaking.canOvertake(request)) {
            draft.leaveTrace();
        }
        draft.sign(author);
        return outcome;
    }

    /** It was refused for what an election may end at any moment. */
    boolean premature() {
        return premature;
    }

    Uptake uptake() {
        return uptake;
    }

    private static Outcome.Builder refuse(Draft draft, String problem) {
        draft.discard();
        return ChangeQueue.unavailable(problem).toBuilder();
    }
}
