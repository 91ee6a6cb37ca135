package tidewell.planner.survey;

import java.util.BitSet;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.Trajectory;

/**
 * The power beyond the forecast, if the silent units hear all that they were told. They may only be unheard, and then all
 * of them together. See journal/decisions/power-if-heard.md.
 */
final class PowerIfHeard {
    private final Forecast beyond = new Forecast();
    private final Trajectory trajectory = new Trajectory();

    /** At each step of the forecast. */
    double[] watts(UnitTable table, UnreachableUnits unreachable, double nowSeconds) {
        var silent = new BitSet();
        for (int i = 0; i < unreachable.all.count(); i++) {
            int slot = unreachable.all.get(i);
            if (!table.is(slot, UnitTable.SPENT | UnitTable.STEERED)
                    && !unreachable.isAnswering(slot)
                    && unreachable.mayHear(slot)) {
                silent.set(slot);
            }
        }
        beyond.clear(nowSeconds);
        table.forEach(silent, this::add);
        return beyond.watts();
    }

    private void add(TrackedUnit unit) {
        if (unit.commands.lastAppliedBefore(unit.cutSeconds)
                != unit.commands.lastAppliedBefore(Double.POSITIVE_INFINITY)) {
            beyond.subtract(unit.response, followed(unit, unit.cutSeconds), unit.watts(), unit.link.reportSeconds());
            beyond.add(
                    unit.response, followed(unit, Double.POSITIVE_INFINITY), unit.watts(), unit.link.reportSeconds());
        }
    }

    private Trajectory followed(TrackedUnit unit, double untilSeconds) {
        unit.commands.write(trajectory.schedule, untilSeconds, Double.POSITIVE_INFINITY);
        unit.limit(trajectory);
        return trajectory;
    }
}
