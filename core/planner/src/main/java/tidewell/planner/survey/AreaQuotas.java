package tidewell.planner.survey;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.limit.Claim;
import tidewell.planner.limit.Quotas;

/**
 * Gives an area's quick units their {@link Quotas}. Those bound their usable power, so steering moves the rest of a target to
 * other areas without knowing of any.
 */
final class AreaQuotas {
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
        double flowingWatts = 0;
        double unknownWatts = 0;
        for (AreaClaim claim : claims) {
            flowingWatts += claim.steered ? claim.meteredWatts : claim.possibleWatts;
            unknownWatts += unknown.test(claim.unit) ? Math.max(0, claim.unit.nameplateWatts - claim.possibleWatts) : 0;
        }
        var quotas = new Quotas(claims.stream().map(each -> each.claim).toList());
        double excessWatts = flowingWatts - area.allotment.wattsAt(wallSecond);
        quotas.divide(
                area.allotment,
                wallSecond,
                unknownWatts,
                lastingExcessWatts(area, excessWatts, quotas.askedWatts(), nowSeconds));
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
                    table.unit(slot), area.sign, steered ? rank(slot) : Claim.Rank.ABSENT, mayHear, nowSeconds));
        }
    }

    private Claim.Rank rank(int slot) {
        if (table.is(slot, UnitTable.WAITING | UnitTable.RATIONED | UnitTable.ON_PROBATION)
                || SetpointLeeway.isLong(table.value(slot, UnitTable.REST_SECONDS))) {
            return Claim.Rank.AWKWARD;
        }
        return table.lagClass(slot) > SLOWEST_QUICK_CLASS ? Claim.Rank.SLOW : Claim.Rank.QUICK;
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

    private void write(Area area) {
        area.binds = true;
        area.withheldWatts = 0;
        for (AreaClaim claim : claims) {
            TrackedUnit unit = claim.unit;
            boolean cut = claim.claim.isCut();
            unit.quota(area.sign, claim.quotaSetpointWatts(), cut);
            double usableWatts = unit.usableWatts(area.sign);
            double writtenWatts = table.value(unit.slot, area.sign > 0 ? UnitTable.UP_WATTS : UnitTable.DOWN_WATTS);
            if (cut || Math.abs(usableWatts - writtenWatts) > SMALL_CHANGE_SHARE * unit.nameplateWatts) {
                table.outdate(unit.slot);
            }
            area.withheldWatts += claim.steered ? claim.ownWatts - usableWatts : 0;
        }
    }
}
