package tidewell.dispatch.reports;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/**
 * Uses the room of {@link ReportBatches} again once no peer can ask for them. They last just long enough to outlive a young
 * collection, so new ones would be most of what it copies. See journal/decisions/collecting.md.
 */
final class SpareBatches {
    /** Enough for summaries that leave at an uneven pace. */
    private static final int MOST_SPARES = 4;

    /** Room of more than so many times the recent need is from a burst, and is given back. */
    private static final int MOST_ROOM_TIMES = 4;

    private final List<ReportBatches> sent = new ArrayList<>();
    private final Deque<ReportBatches> spares = new ArrayDeque<>();
    private int recentCount;
    private int recentBytes;

    /** Takes those that have just been sent, and gives empty ones. */
    ReportBatches exchange(ReportBatches full, Predicate<ReportBatches> mayBeAskedFor) {
        recentCount = Math.max(full.count(), recentCount * 7 / 8);
        recentBytes = Math.max(full.bytes(), recentBytes * 7 / 8);
        sent.add(full);
        for (var each = sent.iterator(); each.hasNext(); ) {
            ReportBatches batches = each.next();
            if (!mayBeAskedFor.test(batches)) {
                each.remove();
                spares.addFirst(batches);
            }
        }
        spares.removeIf(spare -> spare.roomBytes() > MOST_ROOM_TIMES * recentBytes);
        while (spares.size() > MOST_SPARES) {
            spares.removeLast();
        }
        return spares.isEmpty()
                ? new ReportBatches(recentCount * 5 / 4, recentBytes * 5 / 4)
                : spares.removeFirst().emptied();
    }
}
