package tidewell.planner.slow;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import tidewell.planner.limit.AreaAllotment;
import tidewell.planner.limit.Claim;
import tidewell.planner.limit.Occupancy;
import tidewell.planner.limit.Quotas;
import tidewell.planner.model.WithheldByGrid;
import tidewell.protocol.AreaLimits;
import tidewell.protocol.Shards;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;

/** Gives the slow units their {@link Quotas} of the grid's limits and of the pool's unfenced power. */
final class SlowQuotas {
    /** What the grid's limits allow of each sound unit's power, if its neighbours give as much. */
    record Allowed(ToDoubleFunction<SlowUnit> watts, WithheldByGrid withheld) {}

    /** The slow units in an area that has a limit, in one direction. */
    private record Area(String name, int sign, List<SlowUnit> units, AreaAllotment allotment, double meanStrength) {
        /** One that no reading has shown under load is taken to be like those that were. */
        double gain(SlowUnit unit) {
            return Double.isNaN(unit.strength()) ? meanStrength : unit.strength();
        }
    }

    private final List<Area> areas = new ArrayList<>();
    private List<AreaLimit> limits = List.of();
    private double unfencedWatts;
    private Occupancy others = Occupancy.NONE;

    // Of the last division.
    private double nowSeconds;
    private double listenedSeconds;
    private double wallSeconds;

    /** @param poolsUnfencedWatts the slow units' part. A log has as much of it as it has of the slots */
    void settings(PoolSettings settings, long poolsUnfencedWatts) {
        limits = settings.getLimitsList();
        unfencedWatts = Shards.ownedShare(settings) * (double) poolsUnfencedWatts;
    }

    void beside(Occupancy otherPlanners) {
        others = otherPlanners;
    }

    /** @param wall the second of UTC */
    void divide(Collection<SlowUnit> units, double now, double listened, double wall) {
        nowSeconds = now;
        listenedSeconds = listened;
        wallSeconds = wall;
        units.forEach(unit -> unit.quota.lift());
        List<SlowUnit> unfenced = units.stream().filter(SlowUnit::isUnfenced).toList();
        divideUnfenced(unfenced, 1);
        divideUnfenced(unfenced, -1);
        listAreas(units);
        areas.forEach(this::divide);
    }

    private void divideUnfenced(List<SlowUnit> units, int sign) {
        List<Claim> claims = units.stream().map(unit -> claim(unit, sign, 1, 0)).toList();
        new Quotas(claims)
                .divideAmongWholeUnits(
                        Math.max(0, unfencedWatts - others.overdrawnUnfencedWatts(sign)),
                        Math.max(0, unfencedWatts - others.stuckUnfencedWatts(sign)));
        for (int i = 0; i < units.size(); i++) {
            units.get(i).quota.unfenced(sign, quotaWatts(units.get(i), sign, claims.get(i), 1));
        }
    }

    private void listAreas(Collection<SlowUnit> units) {
        areas.clear();
        if (limits.isEmpty()) {
            return;
        }
        Map<String, List<SlowUnit>> byArea = new HashMap<>();
        units.forEach(unit -> byArea.computeIfAbsent(unit.enrolled().getArea(), _ -> new ArrayList<>())
                .add(unit));
        for (AreaLimit limit : limits) {
            List<SlowUnit> its = byArea.get(limit.getArea());
            if (its != null) {
                areas.add(area(limit, 1, its));
                areas.add(area(limit, -1, its));
            }
        }
    }

    /** A limit is kept from a minute before any setpoint could outlast its start. */
    private Area area(AreaLimit limit, int sign, List<SlowUnit> units) {
        List<SlowUnit> active = units.stream()
                .filter(unit -> unit.enrolled().getStanding() == Unit.Standing.ACTIVE)
                .toList();
        var allotment = new AreaAllotment(
                AreaLimits.side(limit, sign),
                active.size(),
                active.stream().mapToDouble(unit -> unit.ratingWatts(sign)).sum());
        double outlastSeconds = active.stream()
                .mapToDouble(unit -> unit.isUnfenced() ? unit.landingSeconds() : unit.outlastSeconds())
                .max()
                .orElse(0);
        allotment.outlastedBy(outlastSeconds + AreaLimits.LEAD_SECONDS - AreaAllotment.EARLY_SECONDS);
        allotment.beside(others.in(limit.getArea(), sign));
        double meanStrength = active.stream()
                .mapToDouble(SlowUnit::strength)
                .filter(Double::isFinite)
                .average()
                .orElse(1);
        return new Area(limit.getArea(), sign, units, allotment, meanStrength);
    }

    private void divide(Area area) {
        if (area.allotment.leastWatts(wallSeconds, 0) == Double.POSITIVE_INFINITY) {
            return;
        }
        List<Claim> claims = area.units.stream()
                .map(unit -> claim(unit, area.sign, area.gain(unit), area.sign * unit.strayWatts()))
                .toList();
        new Quotas(claims).divide(area.allotment, wallSeconds, 0, 0);
        for (int i = 0; i < claims.size(); i++) {
            SlowUnit unit = area.units.get(i);
            unit.quota.ofTheGrid(area.sign, quotaWatts(unit, area.sign, claims.get(i), area.gain(unit)));
        }
    }

    /** @param gain what a watt of its setpoint counts for */
    private Claim claim(SlowUnit unit, int sign, double gain, double meteredWatts) {
        double askedWatts = gain * Math.max(0, sign * unit.wantedWatts());
        double possibleWatts = Math.max(Math.max(gain * unit.possibleWatts(sign), meteredWatts), askedWatts);
        return isSteered(unit)
                ? new Claim(
                        Claim.Rank.SLOW,
                        !unit.takesANewLoad(nowSeconds),
                        gain * unit.offeredWatts(sign),
                        possibleWatts,
                        askedWatts)
                : new Claim(Claim.Rank.ABSENT, true, 0, possibleWatts, 0);
    }

    /** A silent unit's load counts in full, so it may go on with that if it returns. */
    private double quotaWatts(SlowUnit unit, int sign, Claim claim, double gain) {
        return isSteered(unit) ? Math.rint(claim.quotaWatts() / gain) : Math.max(0, sign * unit.wantedWatts());
    }

    private boolean isSteered(SlowUnit unit) {
        return unit.isAnswering(listenedSeconds) && unit.isSound(nowSeconds);
    }

    /** All through the time ahead, as of the last division. */
    Allowed allowed(int sign, double forSeconds) {
        Map<String, Double> shares = new HashMap<>();
        List<WithheldByGrid.Area> withheld = new ArrayList<>();
        for (Area area : areas) {
            if (area.sign == sign) {
                double mostWatts = area.units.stream()
                        .filter(this::isSteered)
                        .mapToDouble(unit -> area.gain(unit) * unit.offeredWatts(sign))
                        .sum();
                double overWatts = mostWatts - Quotas.FILLED_SHARE * area.allotment.leastWatts(wallSeconds, forSeconds);
                if (overWatts >= 1) {
                    shares.put(area.name, 1 - overWatts / mostWatts);
                    withheld.add(new WithheldByGrid.Area(area.name, Math.round(overWatts)));
                }
            }
        }
        return new Allowed(
                unit -> shares.getOrDefault(unit.enrolled().getArea(), 1.0) * unit.offeredWatts(sign),
                WithheldByGrid.of(withheld));
    }
}
