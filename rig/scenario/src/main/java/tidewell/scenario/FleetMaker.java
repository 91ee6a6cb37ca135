package tidewell.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import tidewell.common.FleetRow;
import tidewell.common.PoolRow;
import tidewell.common.TextFiles;

/** Draws a fleet from a recipe. {@link Random} and {@link StrictMath} give the same fleet on every JVM. */
final class FleetMaker {
    /** The mean of the three lists of ratings below, at their shares. */
    private static final double MEAN_RATING_KW = 9.6;

    private static final int[] HOME_KW = {5, 5, 5, 6, 7, 8, 10, 10};
    private static final int[] SHOP_KW = {15, 20, 25, 30, 40, 50};
    private static final int[] PLANT_KW = {60, 100, 120, 165, 200};
    private static final double SHOP_SHARE = 0.06;
    private static final double PLANT_SHARE = 0.01;
    private static final double LARGEST_OVER_SMALLEST_POOL = 10;
    private static final double FLAKY_SHARE = 0.05;
    private static final double FLAKY_DROPS_FACTOR = 10;

    private final RecipeKeys recipe;
    private final Random random;
    private final List<String> poolNames;

    FleetMaker(RecipeKeys recipe) {
        this.recipe = recipe;
        random = new Random(Seeds.derive(recipe.seed(), "fleet"));
        poolNames = IntStream.rangeClosed(1, recipe.pools())
                .mapToObj(i -> (i < 10 ? "p0" : "p") + i)
                .toList();
    }

    List<SimUnit> fleet() {
        List<Integer> pools = drawPools();
        List<Integer> makers = drawMakers(pools);
        List<String> makerNames = IntStream.rangeClosed(1, recipe.makerShares().size())
                .mapToObj(i -> "m" + i)
                .toList();
        List<SimUnit> fleet = new ArrayList<>();
        var real = recipe.hardware() == RecipeKeys.HardwareKind.REAL ? new RealHardware(recipe.seed()) : null;
        var columns = new FleetColumns(recipe.columns().entries());
        Map<String, FleetColumns> columnsByMaker = makerColumns(makerNames);
        for (int i = 0; i < recipe.units(); i++) {
            String name = "u" + Integer.toString(10_000_000 + i).substring(1);
            int maker = makers.get(i);
            SimUnit unit = withPhysics(drawNameplate(name, poolNames.get(pools.get(i)), makerNames.get(maker)), maker);
            SimUnit fitted = columns.apply(real == null ? unit : real.fit(unit, maker));
            FleetColumns ofItsMaker = columnsByMaker.get(makerNames.get(maker));
            fleet.add(ofItsMaker == null ? fitted : ofItsMaker.apply(fitted));
        }
        return fleet;
    }

    private Map<String, FleetColumns> makerColumns(List<String> makerNames) {
        Map<String, FleetColumns> byMaker = new HashMap<>();
        recipe.makerColumns().entries().forEach((maker, columns) -> {
            if (!makerNames.contains(maker)) {
                throw columns.error(TextFiles.quote(maker) + " is no maker of this fleet. Use any of: "
                        + String.join(", ", makerNames) + ".");
            }
            byMaker.put(maker, new FleetColumns(columns.entries()));
        });
        return byMaker;
    }

    /** Every pool sells the same share of its nameplate. */
    List<PoolRow> pools(List<SimUnit> fleet) {
        Map<String, Double> watts = new HashMap<>();
        fleet.forEach(unit ->
                watts.merge(unit.nameplate().pool(), (double) unit.nameplate().dischargeWatts(), Double::sum));
        long[] soldKw = Shares.apportion(
                Math.round(recipe.units() * meanRatingKw(fleet) / recipe.nameplateRatio()),
                poolNames.stream()
                        .mapToDouble(pool -> watts.getOrDefault(pool, 0.0))
                        .toArray());
        return IntStream.range(0, soldKw.length)
                .mapToObj(i -> new PoolRow(poolNames.get(i), Math.max(1, soldKw[i]) * 1000))
                .toList();
    }

    private double meanRatingKw(List<SimUnit> fleet) {
        return recipe.columns().find("discharge_kw").isPresent()
                ? fleet.getFirst().nameplate().dischargeWatts() / 1000.0
                : MEAN_RATING_KW;
    }

    /** Each pool gets one unit, and then its share of the rest. */
    private List<Integer> drawPools() {
        int count = recipe.pools();
        int rest = recipe.units() - count;
        Integer largest = recipe.largestPool();
        long[] sizes = Shares.apportion(
                rest,
                largest == null
                        ? Shares.falling(
                                count, StrictMath.pow(LARGEST_OVER_SMALLEST_POOL, -1.0 / Math.max(1, count - 1)))
                        : Shares.ledBy(count, (largest - 1.0) / Math.max(1, rest)));
        List<Integer> pools = new ArrayList<>();
        for (int pool = 0; pool < count; pool++) {
            pools.addAll(Collections.nCopies((int) sizes[pool] + 1, pool));
        }
        Collections.shuffle(pools, random);
        return pools;
    }

    /** Each maker has its exact share of the fleet, but more of some pools than of others. */
    private List<Integer> drawMakers(List<Integer> pools) {
        double[] leanings = random.doubles(recipe.pools(), 0.85, 1.15).toArray();
        double[] draws = pools.stream()
                .mapToDouble(pool -> StrictMath.pow(random.nextDouble(), leanings[pool]))
                .toArray();
        double[] sorted = Arrays.stream(draws).sorted().toArray();
        long[] sizes = Shares.apportion(
                draws.length,
                recipe.makerShares().stream().mapToDouble(share -> share).toArray());
        List<Integer> byRank = new ArrayList<>();
        for (int maker = 0; maker < sizes.length; maker++) {
            byRank.addAll(Collections.nCopies((int) sizes[maker], maker));
        }
        return Arrays.stream(draws)
                .mapToObj(draw -> byRank.get(Arrays.binarySearch(sorted, draw)))
                .toList();
    }

    private FleetRow drawNameplate(String name, String pool, String maker) {
        double kind = random.nextDouble();
        int[] ratings = kind < PLANT_SHARE ? PLANT_KW : kind < PLANT_SHARE + SHOP_SHARE ? SHOP_KW : HOME_KW;
        int watts = ratings[random.nextInt(ratings.length)] * 1000;
        int chargeWatts = chance(0.25) ? Math.max(HOME_KW[0] * 1000, watts / 5 * 4) : watts;
        int wattHours = (int) Math.round(watts * random.nextDouble(1, 2.5) / 100) * 100;
        FleetRow.Link link = chance(recipe.directShare()) ? FleetRow.Link.DIRECT : FleetRow.Link.CLOUD;
        return new FleetRow(name, pool, maker, link, watts, chargeWatts, wattHours).in(GridMaker.areaOf(name, recipe));
    }

    /** A slow unit is like the home systems measured in laboratories: about a second dead, and several to settle. */
    private SimUnit withPhysics(FleetRow nameplate, int maker) {
        Integer quickMakers = recipe.quickMakers();
        boolean slow = quickMakers == null ? chance(recipe.slowShare()) : maker >= quickMakers;
        return new SimUnit(
                nameplate,
                Math.rint(Math.clamp(recipe.chargePct() + 22 * random.nextGaussian(), 2, 99)),
                Math.ceil(recipe.latencyMillis() * StrictMath.exp(0.6 * Math.clamp(random.nextGaussian(), -3, 4))),
                slow ? between(600, 1600) : between(100, 500),
                slow ? between(15, 50) : between(80, 200),
                slow ? between(500, 2500) : between(100, 400),
                chance(recipe.weakShare()) ? 0.9 : 1,
                Math.round(nameplate.dischargeWatts() * random.nextDouble(-0.1, 0.2) / 10) / 100.0,
                recipe.dropsPerH() * (chance(FLAKY_SHARE) ? FLAKY_DROPS_FACTOR : 1),
                30);
    }

    private boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    private int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }
}
