package tidewell.settlement.query;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tidewell.protocol.Counted;
import tidewell.protocol.log.Deliveries;
import tidewell.settlement.segment.LateBudget;
import tidewell.settlement.segment.Segment;

/** The late records that a scan holds, by the number of the segment that has them. */
final class LateEvidence {
    /** Fewer take too little memory to be worth reading revisions for. */
    private static final int LEAST_THINNED = 4_096;

    /** Of the revisions that the scan reads. */
    interface Stamps {
        /** Rising, with at least all that lie between the two. */
        long[] between(long fromStamp, long throughStamp) throws IOException;
    }

    private final Selection selection;
    private final Stamps revisions;
    private final NavigableMap<Long, Part.Late> bySegment = new TreeMap<>();
    private long held;

    LateEvidence(Selection selection, Stamps revisions) {
        this.selection = selection;
        this.revisions = revisions;
    }

    void take(long number, Segment segment) throws IOException {
        if (!bySegment.containsKey(number)) {
            Deliveries records = thinned(segment.lateRecords());
            held += records.getSlotsCount();
            LateBudget.check(held);
            boolean matters = selection.heedsLeaps() && records.getSlotsCount() > 0;
            bySegment.put(
                    number,
                    new Part.Late(
                            records, matters ? segment.contents().getSettings().getLeap() : 0));
        }
    }

    void drop(long number) {
        held -= Objects.requireNonNull(bySegment.remove(number)).records().getSlotsCount();
    }

    /** Oldest segment first. */
    List<Part.Late> all() {
        return List.copyOf(bySegment.values());
    }

    /** Of a unit's records between two revisions, only the lowest says anything: the fate of the commands before it. */
    private Deliveries thinned(Deliveries records) throws IOException {
        int count = records.getSlotsCount();
        if (count < LEAST_THINNED) {
            return records;
        }
        var span = IntStream.range(0, count).mapToLong(records::getStamps).summaryStatistics();
        long[] stamps = revisions.between(span.getMin(), span.getMax());
        var kept = Deliveries.newBuilder();
        int placeBefore = 0;
        for (int i = 0; i < count; i++) {
            int place = Arrays.binarySearch(stamps, records.getStamps(i));
            if (place >= 0
                    || place != placeBefore
                    || records.getSlots(i) != records.getSlots(i - 1)
                    || records.getStamps(i) < records.getStamps(i - 1)) {
                kept.addSlots(records.getSlots(i))
                        .addStamps(records.getStamps(i))
                        .addDeliveredW(records.getDeliveredW(i))
                        .addInForceMs(records.getInForceMs(i))
                        .addFirstSinceBoot(records.getFirstSinceBoot(i));
                Counted.of(records, i).addTo(kept);
            }
            placeBefore = place;
        }
        return kept.build();
    }
}
