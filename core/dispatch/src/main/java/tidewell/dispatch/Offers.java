package tidewell.dispatch;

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
final class Offers {
    /** By then another holder has read its copy too, and has relayed it with the same tick. */
    private static final int OFFERED_AFTER_MILLIS = 25;

    /** A peer that takes longer to hear us and answer might ask too late, so it is sent every batch. */
    static final int PROMPT_MILLIS = 400;

    /** Twice that, and a tick for the offer to leave. */
    private static final int KEPT_MILLIS = 1_000;

    /** Far more than come between two ticks. */
    private static final int MAX_UNANSWERED = 256;

    private record Heard(Summary summary, long atMillis) {}

    private record Kept(Batch batch, long atMillis) {}

    private final List<Kept> kept = new ArrayList<>();
    private final List<Batch> wanted = new ArrayList<>();
    private final Deque<Heard> unanswered = new ArrayDeque<>();
    private List<Integer> servedBuckets = List.of();
    private long firstKept;
    private long nextOffer;

    /** Says false for a batch that must be relayed, since the peer has no other way to get it. */
    boolean keep(Batch batch, long nowMillis) {
        return !batch.empty() && servedBuckets.contains(batch.bucket()) && kept.add(new Kept(batch, nowMillis));
    }

    void heard(Summary summary, long nowMillis) {
        servedBuckets = summary.getServedBucketsList();
        for (long number : summary.getWantedOffersList()) {
            if (number >= firstKept && number < nextOffer) {
                wanted.add(kept.get((int) (number - firstKept)).batch());
            }
        }
        if (summary.getOffersCount() > 0 && unanswered.size() < MAX_UNANSWERED) {
            unanswered.add(new Heard(summary, nowMillis));
        }
    }

    /** Adds the batches that the peer has asked for, and new offers. */
    void offer(Summary.Builder summary, long nowMillis) {
        wanted.forEach(batch -> summary.addRelayed(batch.relayed(nowMillis)));
        wanted.clear();
        forgetBefore(nowMillis - KEPT_MILLIS);
        summary.setFirstOffer(nextOffer);
        for (Kept next : kept.subList((int) (nextOffer - firstKept), kept.size())) {
            Batch batch = next.batch();
            if (batch.readMillis() > nowMillis - OFFERED_AFTER_MILLIS) {
                break;
            }
            summary.addOffers(batch.fingerprint());
            nextOffer++;
        }
    }

    private void forgetBefore(long oldestMillis) {
        int old = 0;
        while (old < kept.size() && kept.get(old).atMillis() < oldestMillis) {
            old++;
        }
        kept.subList(0, old).clear();
        firstKept += old;
        nextOffer = Math.max(nextOffer, firstKept);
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
