package tidewell.settlement.statement;

import static tidewell.settlement.query.Times.SECOND_MICROS;

import java.io.IOException;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Order;
import tidewell.settlement.query.RevisionFinder;
import tidewell.settlement.query.Scan;

/** When the control room's orders stood in a period. */
final class Overrides {
    private final NavigableMap<Long, Order> fromMicros = new TreeMap<>();
    private final long recordEndsMicros;

    /** Until this time the order is that of a revision which is past retention. */
    private long knownFromMicros = Long.MIN_VALUE;

    Overrides(Scan period) throws IOException {
        fromMicros.put(Long.MIN_VALUE, Order.getDefaultInstance());
        // A stopped pool logs nothing, so its order may be days old.
        new RevisionFinder(period.own())
                .lastBefore(period.selection().fromMicros())
                .ifPresent(this::add);
        period.poolRevisions(revision -> add(revision.getAllocation()));
        recordEndsMicros = period.lastProposedMicros();
    }

    private void add(Allocation revision) {
        knownFromMicros = RevisionFinder.isPastRetention(revision)
                ? Long.MAX_VALUE
                : Math.min(knownFromMicros, revision.getProposedUs());
        Order order = revision.getOrder();
        if (order.getNumber() != fromMicros.lastEntry().getValue().getNumber()) {
            long micros = revision.hasOrder() ? order.getGivenUs() : revision.getDueUs();
            fromMicros.put(Math.max(micros, fromMicros.lastKey()), order);
        }
    }

    /** Of the quarter-hour that begins then. NaN if one still stood where the record ends, which does not say for how long, or if retention has taken it. */
    double seconds(Order.Kind kind, long quarterMicros) {
        if (quarterMicros < knownFromMicros) {
            return Double.NaN;
        }
        var middles = LongStream.range(0, Quarters.SECONDS)
                .map(second -> quarterMicros + second * SECOND_MICROS + SECOND_MICROS / 2)
                .filter(micros -> stands(kind, micros))
                .summaryStatistics();
        return middles.getMax() > recordEndsMicros ? Double.NaN : (double) middles.getCount();
    }

    private boolean stands(Order.Kind kind, long micros) {
        Order order = fromMicros.floorEntry(micros).getValue();
        return order.getKind() == kind && (kind != Order.Kind.MANUAL || micros < order.getUntilUs());
    }
}
