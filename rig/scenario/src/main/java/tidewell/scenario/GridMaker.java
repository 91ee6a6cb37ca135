package tidewell.scenario;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import tidewell.common.FleetRow;

/** A recipe's areas and their limits. They take nothing from the fleet's draws, so the units are the same without them. */
final class GridMaker {
    private GridMaker() {}

    static String areaOf(String unit, RecipeKeys recipe) {
        return recipe.areas() == 0
                ? ""
                : "a" + (1 + (int) (recipe.areas() * Seeds.uniform(recipe.seed(), "area of " + unit)));
    }

    static List<GridLimit> limits(RecipeKeys recipe, List<SimUnit> fleet) {
        Map<Integer, List<FleetRow>> byNumber = fleet.stream()
                .map(SimUnit::nameplate)
                .filter(unit -> !unit.area().isEmpty())
                .collect(groupingBy(unit -> Integer.valueOf(unit.area().substring(1)), TreeMap::new, toList()));
        return recipe.limits().stream()
                .flatMap(limit -> byNumber.values().stream()
                        .limit(Math.max(1, Math.round(limit.share() * recipe.areas())))
                        .map(units -> new GridLimit(
                                units.getFirst().area(),
                                limit.fromSeconds(),
                                Objects.requireNonNullElse(limit.untilSeconds(), Double.POSITIVE_INFINITY),
                                kilowatts(limit.level(), units, FleetRow::dischargeWatts),
                                kilowatts(limit.level(), units, FleetRow::chargeWatts))))
                .toList();
    }

    private static double kilowatts(double level, List<FleetRow> units, ToLongFunction<FleetRow> rating) {
        return Math.rint(level * (double) units.stream().mapToLong(rating).sum()) / 1000;
    }
}
