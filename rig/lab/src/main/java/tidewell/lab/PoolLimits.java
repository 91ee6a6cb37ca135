package tidewell.lab;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import tidewell.common.FleetRow;
import tidewell.protocol.AreaLimits;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.PoolSettings;
import tidewell.scenario.GridLimit;
import tidewell.scenario.SimUnit;

/** Stands in for the catalog, which gives each pool a part of an area's limits by its ratings. */
record PoolLimits(List<GridLimit> limits, List<SimUnit> fleet) {
    static final PoolLimits NONE = new PoolLimits(List.of(), List.of());

    /** @param originSecond of UTC, at the scenario's time 0 */
    PoolSettings addTo(PoolSettings pool, double originSecond) {
        var settings = pool.toBuilder();
        Map<String, List<FleetRow>> units =
                fleet.stream().map(SimUnit::nameplate).collect(groupingBy(FleetRow::area));
        limits.stream()
                .collect(groupingBy(GridLimit::area, TreeMap::new, toList()))
                .forEach((name, rows) -> {
                    var area = new Area(rows, units.getOrDefault(name, List.of()), pool.getName(), originSecond);
                    settings.addLimitsBuilder()
                            .setArea(name)
                            .setUp(area.side(GridLimit::upKw, FleetRow::dischargeWatts))
                            .setDown(area.side(GridLimit::downKw, FleetRow::chargeWatts));
                });
        return settings.build();
    }

    private record Area(List<GridLimit> limits, List<FleetRow> units, String pool, double originSecond) {
        AreaLimit.Side.Builder side(ToDoubleFunction<GridLimit> kw, ToLongFunction<FleetRow> rating) {
            List<AreaLimit.Row> rows = limits.stream()
                    .filter(limit -> Double.isFinite(kw.applyAsDouble(limit)))
                    .map(limit -> AreaLimit.Row.newBuilder()
                            .setFromS((long) (originSecond + limit.fromSeconds()))
                            .setUntilS((long) Math.ceil(originSecond + limit.untilSeconds()))
                            .setWatts((long) (1000 * kw.applyAsDouble(limit)))
                            .build())
                    .toList();
            long ratedWatts = units.stream()
                    .filter(unit -> unit.pool().equals(pool))
                    .mapToLong(rating)
                    .sum();
            return AreaLimit.Side.newBuilder()
                    .setLimit(AreaLimits.steps(rows))
                    .setRatedW(ratedWatts)
                    .setPart((double) ratedWatts
                            / (double)
                                    Math.max(1, units.stream().mapToLong(rating).sum()));
        }
    }
}
