package tidewell.planner.survey;

import java.util.Map;
import java.util.TreeMap;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.survey.AreaLimiter.UnknownCommands;

/**
 * The load on units that a successor has not heard, and whose commands it may have missed, as when it has just restarted. The
 * log has the sum of the setpoints, so what the other units do not explain of it is on these. See journal/bugs/P210-unseen-load.md.
 */
public final class InheritedLoad {
    private final UnitTable table;
    private final UnreachableUnits unreachable;

    /** By slot, the load that known commands give each of these units. It is counted already. */
    private final Map<Integer, Double> unheard = new TreeMap<>();

    private UnknownCommands unknown = (_, _) -> false;
    private double orderedWatts = Double.NaN;

    /** It is found once, since the sum says nothing of them after this planner's own first revision. */
    private boolean found;

    private int sign;
    private double leftWatts;

    InheritedLoad(UnitTable table, UnreachableUnits unreachable) {
        this.table = table;
        this.unreachable = unreachable;
    }

    public void beware(UnknownCommands commands) {
        unknown = commands;
    }

    /** The setpoints of the log's newest revision sum to this. Says whether a survey must be taken anew for that. */
    public boolean ordered(long watts) {
        orderedWatts = (double) watts;
        return !found && watts != 0;
    }

    /**
     * It counts toward the aim and no further, since others would be loaded to cancel what may not be there.
     *
     * @param leftOfAimWatts what the other units that are out of reach leave of the aim
     */
    double watts(double nowSeconds, double leftOfAimWatts) {
        if (!found && !Double.isNaN(orderedWatts)) {
            find(nowSeconds);
        }
        double nameplateWatts = 0;
        for (var each = unheard.entrySet().iterator(); each.hasNext(); ) {
            var counted = each.next();
            TrackedUnit unit = table.unit(counted.getKey());
            if (isUnseen(unit, nowSeconds)) {
                nameplateWatts += unit.nameplateWatts;
            } else {
                leftWatts -= sign * (unit.commands.newestWatts(unit.link.reportSeconds()) - counted.getValue());
                each.remove();
            }
        }
        return sign * Math.clamp(leftWatts, 0, Math.clamp(sign * leftOfAimWatts, 0, nameplateWatts));
    }

    private void find(double nowSeconds) {
        found = true;
        double nameplateWatts = 0;
        for (int i = 0; i < unreachable.all.count(); i++) {
            TrackedUnit unit = table.unit(unreachable.all.get(i));
            if (isUnseen(unit, nowSeconds)) {
                unheard.put(unit.slot, unit.commands.newestWatts(nowSeconds + Survey.TAKES_EFFECT_SECONDS));
                nameplateWatts += unit.nameplateWatts;
            }
        }
        double knownWatts = table.totals.watts(Totals.ALLOCATED) + unreachable.heldWatts() + unreachable.deafWatts();
        boolean hasRunOut = knownWatts == 0 && table.totals.watts(Totals.NAMEPLATE) > nameplateWatts;
        sign = hasRunOut ? 0 : (int) Math.signum(orderedWatts);
        leftWatts = sign * (orderedWatts - knownWatts);
    }

    private boolean isUnseen(TrackedUnit unit, double nowSeconds) {
        return !unit.link.everHeard() && !unit.isRetired() && unknown.mayHold(unit, nowSeconds);
    }
}
