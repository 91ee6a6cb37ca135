package tidewell.dispatch.reports;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongPredicate;
import tidewell.dispatch.wire.Summary;

/**
 * What this replica and one peer offer each other. A batch that the peer should get another way is only named, and
 * sent if the peer says that it never came. So each batch travels once, and a broken link still loses none.
 */
final class RelayOffers {
    /** By then another holder has read its copy too, and has relayed it with the same tick. */
    private static final int OFFERED_AFTER_MILLIS = 25;

    /** A peer that takes longer to hear us and answer might ask too late, so it is sent every batch. */
    static final int PROMPT_MILLIS = 400;

    /** Twice that, and a tick for the offer to leave. */
    private static final int KEPT_MILLIS = 1_000;

    /** Far more than come between two ticks. */
    private static final int MAX_UNANSWERED = 256;

    private record Heard(Summary summary, long atMillis) {}

    /** Those of some batches that are kept for the peer. Their offers are numbered on from the first. */
    private record Kept(ReportBatches batches, int[] which, long firstOffer, long atMillis) {
        long endOffer() {
            return firstOffer + which.length;
        }

        int batchOf(long offer) {
            return which[(int) (offer - firstOffer)];
        }
    }

    private record Wanted(ReportBatches batches, int batch) {}

    private final Deque<Kept> kept = new ArrayDeque<>();
    private final List<Wanted> wanted = new ArrayList<>();
    private final Deque<Heard> unanswered = new ArrayDeque<>();
    private List<Integer> servedBuckets = List.of();
    private long keptSoFar;
    private long nextOffer;

    /** False for a batch that must be relayed, since the peer has no other way to get it. */
    boolean mayKeep(ReportBatches batches, int batch) {
        return !batches.isHeartbeat(batch) && servedBuckets.contains(batches.bucket(batch));
    }

    void keep(ReportBatches batches, int[] which, long nowMillis) {
        if (which.length > 0) {
            kept.add(new Kept(batches, which, keptSoFar, nowMillis));
            keptSoFar += which.length;
        }
    }

    /** Whether the peer can still be sent one of these. */
    @SuppressWarnings("ReferenceEquality")
    boolean keeps(ReportBatches batches) {
        for (Kept some : kept) {
            if (some.batches() == batches) {
                return true;
            }
        }
        return false;
    }

    void heard(Summary summary, long nowMillis) {
        servedBuckets = summary.getServedBucketsList();
        for (long number : summary.getWantedOffersList()) {
            for (Kept some : kept) {
                if (number >= some.firstOffer() && number < Math.min(nextOffer, some.endOffer())) {
                    wanted.add(new Wanted(some.batches(), some.batchOf(number)));
                }
            }
        }
        if (summary.getOffersCount() > 0 && unanswered.size() < MAX_UNANSWERED) {
            unanswered.add(new Heard(summary, nowMillis));
        }
    }

    /** Adds the batches that the peer has asked for, and new offers. */
    void offer(Summary.Builder summary, int sparseMillis, long nowMillis) {
        wanted.forEach(each -> summary.addRelayed(each.batches().relayed(each.batch(), nowMillis)));
        wanted.clear();
        while (!kept.isEmpty() && kept.getFirst().atMillis() < nowMillis - KEPT_MILLIS - sparseMillis) {
            nextOffer = Math.max(nextOffer, kept.removeFirst().endOffer());
        }
        summary.setFirstOffer(nextOffer);
        for (Kept some : kept) {
            for (; nextOffer < some.endOffer(); nextOffer++) {
                int batch = some.batchOf(nextOffer);
                if (some.batches().readMillis(batch) > nowMillis - OFFERED_AFTER_MILLIS) {
                    return;
                }
                summary.addOffers(some.batches().fingerprint(batch));
            }
        }
    }

    /** Asks for what the peer had offered by that time, and this replica still lacks. */
    void ask(Summary.Builder summary, LongPredicate had, long offeredByMillis) {
        while (!unanswered.isEmpty() && unanswered.getFirst().atMillis() <= offeredByMillis) {
            Summary theirs = unanswered.removeFirst().summary();
            for (int i = 0; i < theirs.getOffersCount(); i++) {
                if (!had.test(theirs.getOffers(i))) {
                    summary.addWantedOffers(theirs.getFirstOffer() + i);
                }
            }
        }
    }
}
