package tidewell.planner.survey;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tidewell.planner.estimate.TrackedUnit;

/**
 * Divides an area's allotment among its units. A unit's quota is the furthest setpoint that it may be sent, and bounds its
 * usable power, so steering moves the rest of a target to other areas without knowing of any.
 *
 * <p>A quota grows only into room that no other unit may still be using, and falls below a setpoint only if the area has too
 * much. Both follow from commands and reports alone, so a successor needs no more. See journal/decisions/grid-limits.md.
 */
final class AreaQuotas {
    /** An area is filled to this share, and relieved only above the whole, so that a wandering gain costs no commands. */
    static final double FILLED_SHARE = 0.99;

    /**
     * Under a low limit some units get this share of their power and the rest none. Less may only cancel a unit's baseline, and
     * leave it under its inverter's minimum.
     */
    private static final double LEAST_SHARE = 0.4;

    /** Meters may show too much for so long, before load is taken off although the setpoints are within the allotment. */
    private static final double PATIENCE_SECONDS = 1.5;

    /** A change of less than this share of nameplate waits for the unit's next report to reach its row. */
    private static final double SMALL_CHANGE_SHARE = 0.01;

    /** That of a lag of up to 1.25 s. */
    private static final int SLOWEST_QUICK_CLASS = 2;

    private final UnitTable table;
    private final UnreachableUnits unreachable;
    private final List<AreaClaim> claims = new ArrayList<>();

    AreaQuotas(UnitTable table, UnreachableUnits unreachable) {
        this.table = table;
        this.unreachable = unreachable;
    }

    /** @param unknown whether a unit may be under a command that this planner never saw */
    void divide(Area area, double nowSeconds, double wallSecond, Predicate<TrackedUnit> unknown) {
        read(area, nowSeconds);
        double filledWatts = FILLED_SHARE * area.allotment.leastWatts(wallSecond, 0);
        double absentWatts = 0;
        double askedWatts = 0;
        double flowingWatts = 0;
        double freeWatts = filledWatts;
        for (AreaClaim claim : claims) {
            absentWatts += claim.steered ? 0 : claim.possibleWatts;
            askedWatts += claim.askedWatts;
            flowingWatts += claim.steered ? claim.meteredWatts : claim.possibleWatts;
            freeWatts -= Math.max(claim.possibleWatts, unknown.test(claim.unit) ? claim.unit.nameplateWatts : 0);
        }
        double bearableWatts = area.allotment.bearableWatts(wallSecond);
        double excessWatts = Math.max(
                askedWatts + absentWatts > bearableWatts ? askedWatts + absentWatts - FILLED_SHARE * bearableWatts : 0,
                lastingExcessWatts(area, flowingWatts - area.allotment.wattsAt(wallSecond), askedWatts, nowSeconds));
        double steeredWatts =
                Math.min(filledWatts - absentWatts, excessWatts > 0 ? askedWatts - excessWatts : filledWatts);
        double servedWatts = 0;
        for (AreaClaim.Rank rank : AreaClaim.Rank.values()) {
            servedWatts += shareOut((rank == AreaClaim.Rank.ABSENT ? filledWatts : steeredWatts) - servedWatts, rank);
        }
        grow(freeWatts);
        relieve(excessWatts);
        write(area);
    }

    /** Takes the area's quotas away. */
    void lift(Area area) {
        for (int i = 0; area.binds && i < area.slots.length; i++) {
            table.unit(area.slots[i]).quota(area.sign, Double.POSITIVE_INFINITY, false);
            table.outdate(area.slots[i]);
        }
        area.binds = false;
        area.withheldWatts = 0;
        area.overSinceSeconds = Double.POSITIVE_INFINITY;
    }

    private void read(Area area, double nowSeconds) {
        claims.clear();
        for (int slot : area.slots) {
            boolean mayHear = unreachable.mayHear(slot);
            boolean steered = table.is(slot, UnitTable.STEERED) || (unreachable.isBlind() && mayHear);
            claims.add(new AreaClaim(
                    table.unit(slot), area.sign, steered ? rank(slot) : AreaClaim.Rank.ABSENT, mayHear, nowSeconds));
        }
    }

    private AreaClaim.Rank rank(int slot) {
        if (table.is(slot, UnitTable.WAITING | UnitTable.RATIONED | UnitTable.ON_PROBATION)
                || SetpointLeeway.isLong(table.value(slot, UnitTable.REST_SECONDS))) {
            return AreaClaim.Rank.AWKWARD;
        }
        return table.lagClass(slot) > SLOWEST_QUICK_CLASS ? AreaClaim.Rank.SLOW : AreaClaim.Rank.QUICK;
    }

    /** Not every survey leads to a revision, so the wait begins anew only once the setpoints have come down. */
    private static double lastingExcessWatts(Area area, double excessWatts, double askedWatts, double nowSeconds) {
        if (excessWatts <= 0 || askedWatts < area.askedWatts - excessWatts / 2) {
            area.overSinceSeconds = Double.POSITIVE_INFINITY;
        } else {
            area.overSinceSeconds = Math.min(area.overSinceSeconds, nowSeconds);
        }
        area.askedWatts = askedWatts;
        return nowSeconds < area.overSinceSeconds + PATIENCE_SECONDS ? 0 : excessWatts;
    }

    /** Gives the units of one rank their fair shares of this much, and returns all that they could give. */
    private double shareOut(double watts, AreaClaim.Rank rank) {
        double mostWatts = 0;
        for (AreaClaim claim : claims) {
            mostWatts += claim.rank == rank ? claim.mostWatts : 0;
        }
        double leftWatts = Math.max(0, watts);
        double share = Math.clamp(leftWatts / Math.max(1, mostWatts), LEAST_SHARE, 1);
        for (AreaClaim claim : claims) {
            if (claim.rank == rank) {
                claim.fairWatts = Math.min(leftWatts, share * claim.mostWatts);
                leftWatts -= claim.fairWatts;
            }
        }
        return mostWatts;
    }

    /** Each unit keeps what it has, and those under their fair shares divide the room that is free. */
    private void grow(double freeWatts) {
        double wantedWatts = 0;
        for (AreaClaim claim : claims) {
            wantedWatts += claim.lackingWatts();
        }
        double share = Math.clamp(freeWatts / Math.max(1, wantedWatts), 0, 1);
        for (AreaClaim claim : claims) {
            double keptWatts = Math.max(claim.askedWatts, Math.min(claim.fairWatts, claim.possibleWatts));
            claim.quotaWatts = keptWatts + share * claim.lackingWatts();
        }
    }

    /** Takes this much off as few units as will do. One whose maker allows no change now can only be stopped, and is last. */
    private void relieve(double excessWatts) {
        double leftWatts = excessWatts;
        for (AreaClaim claim : claims) {
            leftWatts -= leftWatts > 0 && !claim.locked ? claim.cutTo(claim.fairWatts) : 0;
        }
        for (AreaClaim claim : claims) {
            leftWatts -= leftWatts > 0 && !claim.locked ? claim.cutTo(Math.max(0, claim.askedWatts - leftWatts)) : 0;
        }
        for (AreaClaim claim : claims) {
            leftWatts -= leftWatts > 0 ? claim.cutTo(0) : 0;
        }
    }

    private void write(Area area) {
        area.binds = true;
        area.withheldWatts = 0;
        for (AreaClaim claim : claims) {
            TrackedUnit unit = claim.unit;
            unit.quota(area.sign, claim.quotaSetpointWatts(), claim.cut);
            double usableWatts = unit.usableWatts(area.sign);
            double writtenWatts = table.value(unit.slot, area.sign > 0 ? UnitTable.UP_WATTS : UnitTable.DOWN_WATTS);
            if (claim.cut || Math.abs(usableWatts - writtenWatts) > SMALL_CHANGE_SHARE * unit.nameplateWatts) {
                table.outdate(unit.slot);
            }
            area.withheldWatts += claim.steered ? claim.ownWatts - usableWatts : 0;
        }
    }
}
