package tidewell.modbus.profile;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.ToDoubleFunction;

/**
 * What the house draws, for an inverter whose setpoint is for the grid. That is the sum of the inverter's power and the import, but
 * the two are late by different times. Just after a write their sum holds a part of its step, which the next write would count again.
 * So under a setpoint the house moves only as far as no two readings explain that may be of one moment.
 */
final class HousePower {
    /** A reading that has stood for so long is taken to be steady, and not late. */
    private static final long MOST_LATE_MILLIS = 30_000;

    private record Seen(long millis, double acWatts, double gridWatts) {}

    private final long settleMillis;
    private final Deque<Seen> lately = new ArrayDeque<>();

    private double watts = Double.NaN;
    private long acMovedMillis = Long.MIN_VALUE / 2;
    private long gridMovedMillis = Long.MIN_VALUE / 2;

    /** When a write, or the end of one, may last have moved the battery. */
    private long steeredMillis = Long.MIN_VALUE / 2;

    HousePower(long settleMillis) {
        this.settleMillis = settleMillis;
    }

    void see(double acWatts, double gridWatts, boolean steered, long nowMillis) {
        steeredMillis = steered ? nowMillis : steeredMillis;
        if (Double.isNaN(acWatts + gridWatts)) {
            return;
        }
        Seen last = lately.peekLast();
        acMovedMillis = last == null || last.acWatts() != acWatts ? nowMillis : acMovedMillis;
        gridMovedMillis = last == null || last.gridWatts() != gridWatts ? nowMillis : gridMovedMillis;
        // Both readings show all that was done before this.
        long shownMillis =
                Math.max(nowMillis - MOST_LATE_MILLIS, Math.min(acMovedMillis, gridMovedMillis)) - settleMillis;
        lately.add(new Seen(nowMillis, acWatts, gridWatts));
        // The one before a gap in the readings stays, since a late reading may still be of its time.
        while (lately.size() > 1
                && lately.stream().skip(1).findFirst().orElseThrow().millis() <= shownMillis) {
            lately.removeFirst();
        }
        watts = steeredMillis < shownMillis || Double.isNaN(watts)
                ? acWatts + gridWatts
                : Math.clamp(
                        watts,
                        -most(seen -> -seen.acWatts()) - most(seen -> -seen.gridWatts()),
                        most(Seen::acWatts) + most(Seen::gridWatts));
    }

    private double most(ToDoubleFunction<Seen> reading) {
        return lately.stream().mapToDouble(reading).max().orElseThrow();
    }

    /** NaN until both have been read. */
    double watts() {
        return watts;
    }
}
