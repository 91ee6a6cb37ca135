package tidewell.planner.survey;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.limit.AreaAllotment;
import tidewell.planner.limit.Occupancy;
import tidewell.planner.limit.Quotas;
import tidewell.planner.model.WithheldByGrid;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.PoolSettings;

/** Keeps the units of each area of the grid within their {@link AreaAllotment}. Where none binds, it changes nothing. */
public final class AreaLimiter {
    /** Whether a unit may be under a command that this planner never saw. */
    @FunctionalInterface
    public interface UnknownCommands {
        boolean mayHold(TrackedUnit unit, double nowSeconds);
    }

    /** By slot, the share that is allowed of a unit's own usable power, if its neighbours give as much */
    public record Allowed(IntToDoubleFunction shares, WithheldByGrid withheld) {
        public double share(int slot) {
            return shares.applyAsDouble(slot);
        }
    }

    private final UnitTable table;
    private final AreaQuotas quotas;
    private final List<Area> areas = new ArrayList<>();

    private UnknownCommands unknown = (_, _) -> false;
    private List<AreaLimit> limits = List.of();
    private Occupancy others = Occupancy.NONE;
    private boolean outdated;

    /** The second of UTC at which the planner's time was 0. */
    private double originSecond;

    AreaLimiter(UnitTable table, UnreachableUnits unreachable) {
        this.table = table;
        quotas = new AreaQuotas(table, unreachable);
    }

    public void beware(UnknownCommands commands) {
        unknown = commands;
    }

    /** The limits or the units have changed. */
    public void enrolled(PoolSettings settings) {
        limits = settings.getLimitsList();
        outdated = true;
    }

    public void beside(Occupancy otherPlanners) {
        others = otherPlanners;
    }

    public void dated(double wallSecond, double nowSeconds) {
        originSecond = wallSecond - nowSeconds;
    }

    /** Comes in each survey, while just the units within reach are steered, and leaves their rows within their quotas. */
    void divide(double nowSeconds) {
        double wallSecond = originSecond + nowSeconds;
        Predicate<TrackedUnit> unknownNow = unit -> unknown.mayHold(unit, nowSeconds);
        for (Area area : areas(nowSeconds)) {
            double allottedWatts = area.allotment.leastWatts(wallSecond, 0);
            if (mayBind(area, allottedWatts)) {
                quotas.divide(area, nowSeconds, wallSecond, unknownNow);
            } else {
                quotas.lift(area);
            }
        }
        table.bringUpToDate(nowSeconds);
    }

    private boolean mayBind(Area area, double allottedWatts) {
        return allottedWatts < Double.POSITIVE_INFINITY && (area.withholds() || mayExceed(area, allottedWatts));
    }

    /** Until it binds this reads only rows, which is far cheaper than quotas. */
    private boolean mayExceed(Area area, double allottedWatts) {
        int usable = area.sign > 0 ? UnitTable.UP_WATTS : UnitTable.DOWN_WATTS;
        int doubted = area.sign > 0 ? UnitTable.UP_DOUBTED_WATTS : UnitTable.DOWN_DOUBTED_WATTS;
        double watts = 0;
        for (int slot : area.slots) {
            double usableWatts = area.binds ? table.unit(slot).ownUsableWatts(area.sign) : table.value(slot, usable);
            double gain = table.value(slot, UnitTable.GAIN);
            double setpointWatts = Math.max(
                    (usableWatts + table.value(slot, doubted)) / gain,
                    area.sign * table.value(slot, UnitTable.SETPOINT_WATTS));
            watts += table.seconds(slot, UnitTable.REPORTED) > Double.NEGATIVE_INFINITY
                    ? Math.max(
                            Math.max(1, gain) * setpointWatts, area.sign * table.value(slot, UnitTable.METERED_WATTS))
                    : table.unit(slot).ratingWatts(area.sign);
        }
        return watts > Quotas.FILLED_SHARE * allottedWatts - area.slots.length;
    }

    /**
     * Keeps a revision's commands to steered units within their quotas, whatever made them: a row may be a report behind.
     * Returns the change in the sum of their setpoints.
     */
    public double bound(Commands commands) {
        double changeWatts = 0;
        for (Area area : areas) {
            for (int i = 0; area.binds && i < area.slots.length; i++) {
                int slot = area.slots[i];
                double watts = commands.wattsOr(slot, 0);
                if (area.sign * watts > 0
                        && area.sign * watts > table.unit(slot).quotaWatts(area.sign)) {
                    double allowedWatts = table.is(slot, UnitTable.LOCKED)
                            ? 0
                            : area.sign * table.unit(slot).quotaWatts(area.sign);
                    commands.add(slot, (int) allowedWatts, commands.holdSeconds(slot));
                    changeWatts += allowedWatts - watts;
                }
            }
        }
        return changeWatts;
    }

    /** As of the last survey. */
    WithheldByGrid withheld(int sign) {
        return areas.isEmpty()
                ? WithheldByGrid.NONE
                : WithheldByGrid.of(areas.stream()
                        .filter(area -> area.sign == sign && area.withholds())
                        .map(area -> new WithheldByGrid.Area(area.name, Math.round(area.withheldWatts)))
                        .toList());
    }

    /** What the limits allow the units that answer, all through the time ahead. */
    public Allowed allowed(int sign, double nowSeconds, double listenedSeconds, double forSeconds) {
        if (areas(nowSeconds).isEmpty()) {
            return new Allowed(_ -> 1, WithheldByGrid.NONE);
        }
        float[] shares = new float[table.rows()];
        Arrays.fill(shares, 1);
        List<WithheldByGrid.Area> withheld = new ArrayList<>();
        for (Area area : areas) {
            double allottedWatts = area.allotment.leastWatts(originSecond + nowSeconds, forSeconds);
            if (area.sign == sign && mayBind(area, allottedWatts)) {
                double mostWatts = mostWatts(area, listenedSeconds);
                double overWatts = mostWatts - Quotas.FILLED_SHARE * allottedWatts;
                if (overWatts >= 1) {
                    withheld.add(new WithheldByGrid.Area(area.name, Math.round(overWatts)));
                    for (int slot : area.slots) {
                        shares[slot] = (float) (1 - overWatts / mostWatts);
                    }
                }
            }
        }
        return new Allowed(slot -> shares[slot], WithheldByGrid.of(withheld));
    }

    private double mostWatts(Area area, double listenedSeconds) {
        double watts = 0;
        for (int slot : area.slots) {
            watts += table.isAnswering(slot, listenedSeconds) ? AreaClaim.mostWatts(table.unit(slot), area.sign) : 0;
        }
        return watts;
    }

    /** A large enrolment comes in hundreds of steps, so they are listed only when needed. */
    private List<Area> areas(double nowSeconds) {
        if (outdated) {
            outdated = false;
            areas.forEach(quotas::lift);
            table.bringUpToDate(nowSeconds);
            areas.clear();
            Map<String, List<TrackedUnit>> unitsByArea = new HashMap<>();
            for (int slot = 0; !limits.isEmpty() && slot < table.rows(); slot++) {
                TrackedUnit unit = table.unit(slot);
                unitsByArea.computeIfAbsent(unit.area(), _ -> new ArrayList<>()).add(unit);
            }
            for (AreaLimit limit : limits) {
                List<TrackedUnit> units = unitsByArea.getOrDefault(limit.getArea(), List.of());
                add(limit.getArea(), 1, limit.getUp(), units);
                add(limit.getArea(), -1, limit.getDown(), units);
            }
        }
        for (Area area : areas) {
            area.allotment.outlastedBy(table.kept.longestTimerSeconds(area.name));
            area.allotment.beside(others.in(area.name, area.sign));
        }
        return areas;
    }

    private void add(String name, int sign, AreaLimit.Side side, List<TrackedUnit> units) {
        DoubleSummaryStatistics ratings = units.stream()
                .filter(TrackedUnit::isActive)
                .mapToDouble(unit -> unit.ratingWatts(sign))
                .summaryStatistics();
        if (ratings.getCount() > 0 && side.getLimit().getFromSCount() > 0) {
            int[] slots = units.stream().mapToInt(unit -> unit.slot).toArray();
            areas.add(new Area(name, sign, slots, new AreaAllotment(side, (int) ratings.getCount(), ratings.getSum())));
        }
    }
}
