package tidewell.protocol;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeSet;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.Steps;

/** Reads and builds what the grid allows an area. Times are seconds of UTC. */
public final class AreaLimits {
    /** In place of a power: there is no limit. Zero is one. */
    public static final long NONE = -1;

    /** The end of a limit that holds until it is withdrawn. */
    public static final long NO_END = Long.MAX_VALUE;

    /** How long before its start a limit must be loaded to hold: a silent unit's hold, an inverter's rest and its fall. */
    public static final int LEAD_SECONDS = 60;

    private AreaLimits() {}

    /** @param sign positive for discharge */
    public static AreaLimit.Side side(AreaLimit limit, int sign) {
        return sign > 0 ? limit.getUp() : limit.getDown();
    }

    public static long wattsAt(Steps limit, long second) {
        int step = StepFunction.stepAt(limit, second);
        return step < 0 ? NONE : limit.getWatts(step);
    }

    /** The least of the rows at each time. */
    public static Steps steps(List<AreaLimit.Row> rows) {
        var toCome = new PriorityQueue<>(Comparator.comparingLong(AreaLimit.Row::getFromS));
        var begun = new PriorityQueue<>(Comparator.comparingLong(AreaLimit.Row::getWatts));
        var changes = new TreeSet<Long>();
        for (AreaLimit.Row row : rows) {
            toCome.add(row);
            changes.addAll(List.of(row.getFromS(), row.getUntilS()));
        }
        var steps = Steps.newBuilder();
        long before = NONE;
        for (long second : changes.headSet(NO_END)) {
            while (!toCome.isEmpty() && toCome.element().getFromS() <= second) {
                begun.add(toCome.remove());
            }
            while (!begun.isEmpty() && begun.element().getUntilS() <= second) {
                begun.remove();
            }
            long watts = begun.isEmpty() ? NONE : begun.element().getWatts();
            if (watts != before) {
                steps.addFromS(second).addWatts(watts);
            }
            before = watts;
        }
        return steps.build();
    }
}
