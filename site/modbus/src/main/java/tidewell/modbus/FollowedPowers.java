package tidewell.modbus;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;

/**
 * The battery's powers with which an inverter has held its meter at zero. What a battery takes and gives falls towards
 * full and empty, and in the cold, and no register need show it. So a power counts only for a while, and near its charge.
 */
final class FollowedPowers {
    private static final long MAX_AGE_MILLIS = 1_800_000;
    private static final long SPAN_MILLIS = 60_000;

    /** Within this much of full or empty, each percent may cost power. */
    static final double TAPER_PERCENT = 20;

    private static final double NEAR_PERCENT = 10;
    private static final double NEAR_PERCENT_IN_A_TAPER = 1;

    private record Span(long fromMillis, long chargePercent, DoubleSummaryStatistics watts) {}

    private final Deque<Span> spans = new ArrayDeque<>();
    private final DoubleSummaryStatistics ever = new DoubleSummaryStatistics();
    private DoubleSummaryStatistics believed = new DoubleSummaryStatistics();

    void add(double watts, double chargePercent, long nowMillis) {
        Span last = spans.peekLast();
        long percent = Math.round(chargePercent);
        if (last == null || last.chargePercent() != percent || nowMillis - last.fromMillis() > SPAN_MILLIS) {
            spans.add(new Span(nowMillis, percent, new DoubleSummaryStatistics()));
        }
        spans.getLast().watts().accept(watts);
        ever.accept(watts);
        believed.accept(watts);
    }

    /** @param chargePercent NaN if it is not known, and then only age counts */
    void age(double chargePercent, long nowMillis) {
        spans.removeIf(span -> nowMillis - span.fromMillis() > MAX_AGE_MILLIS);
        if (ever.getCount() == 0) {
            return;
        }
        // Whatever it can no longer do, it can do less.
        double leastWatts = Math.clamp(0.0, ever.getMin(), ever.getMax());
        believed = new DoubleSummaryStatistics();
        believed.accept(leastWatts);
        for (Span span : spans) {
            if (!hasNeared(100 - span.chargePercent(), 100 - chargePercent)) {
                believed.accept(Math.min(leastWatts, span.watts().getMin()));
            }
            if (!hasNeared(span.chargePercent(), chargePercent)) {
                believed.accept(Math.max(leastWatts, span.watts().getMax()));
            }
        }
    }

    /** Both are the distance from full, or both from empty. */
    private static boolean hasNeared(long thenPercent, double nowPercent) {
        return thenPercent - nowPercent >= (nowPercent < TAPER_PERCENT ? NEAR_PERCENT_IN_A_TAPER : NEAR_PERCENT);
    }

    DoubleSummaryStatistics ever() {
        return ever;
    }

    DoubleSummaryStatistics believed() {
        return believed;
    }
}
