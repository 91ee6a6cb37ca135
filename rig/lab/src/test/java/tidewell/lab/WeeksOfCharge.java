package tidewell.lab;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import tidewell.common.FleetRow;
import tidewell.common.Table;
import tidewell.planner.figures.BesideSchedule;
import tidewell.planner.figures.Proposal;
import tidewell.planner.model.Figures;
import tidewell.protocol.Award;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.StepFunction;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;
import tidewell.scenario.Recipe;
import tidewell.scenario.SimUnit;
import tidewell.simulator.Daylight;

/**
 * Writes weeks of a pool's series for {@code tidewell offer --series}, which would take the lab hours. It is a model of charge
 * alone, in steps of 10 s: the simulator's houses, a recorded day of signal, the product's proposals, and random silences and
 * makers' outages. No planner steers, so speed never binds. Arguments: the signal, the days, the seed and the file to write.
 */
final class WeeksOfCharge {
    private static final int STEP_SECONDS = CoverSeries.STEP_MILLIS / 1_000;
    private static final double STEP_HOURS = STEP_SECONDS / 3_600.0;
    private static final int DAY_SECONDS = 86_400;
    private static final double EFFICIENCY = 0.95;
    private static final double TAPER_SHARE = 0.05;
    private static final double SILENT_SHARE = 0.01;
    private static final double OUTAGES_A_DAY = 1 / 7.0;

    private static final class Home {
        final SimUnit unit;
        final Daylight daylight;
        double wattHours;
        double houseWatts;
        double baselineWatts;
        boolean heard;

        Home(SimUnit unit) {
            this.unit = unit;
            daylight = new Daylight(unit.day(), unit.nameplate().unit(), 0);
            wattHours = unit.nameplate().capacityWattHours() * unit.socPct() / 100;
        }

        double wattHours(int sign) {
            return sign > 0 ? wattHours : unit.nameplate().capacityWattHours() - wattHours;
        }

        double limitWatts(int sign) {
            FleetRow row = unit.nameplate();
            return (sign > 0 ? row.dischargeWatts() : row.chargeWatts())
                    * Math.min(1, wattHours(sign) / row.capacityWattHours() / TAPER_SHARE);
        }

        double usableWatts(int sign) {
            return heard ? Math.max(0, limitWatts(sign) - sign * baselineWatts) : 0;
        }

        double lastingWatts(int sign) {
            return Math.clamp(
                    wattHours(sign) * 60 / Figures.COVER_MINUTES - Math.max(0, sign * baselineWatts),
                    0,
                    usableWatts(sign));
        }

        void give(double offsetWatts) {
            double watts = baselineWatts + offsetWatts;
            wattHours = Math.clamp(
                    wattHours - STEP_HOURS * (watts > 0 ? watts / EFFICIENCY : watts * EFFICIENCY),
                    0,
                    unit.nameplate().capacityWattHours());
        }
    }

    private final List<Home> homes;
    private final SplittableRandom random;
    private PoolSettings settings;
    private String lostMaker = "";
    private long lostUntilSecond;

    private WeeksOfCharge(long seed) {
        String recipe =
                "{seed: %d, units: 300, pools: 1, duration_s: 10, columns: {sim_sun_kw: 3, sim_evening_kw: 1.5, sim_start_h: %d}}"
                        .formatted(seed, seed * 24 * 7 * 10);
        PoolCase pool = PoolCase.of(Recipe.parse(recipe).generate(), 0).getFirst();
        homes = pool.units().stream().map(Home::new).toList();
        settings = pool.settings();
        random = new SplittableRandom(seed);
    }

    public static void main(String[] arguments) {
        var signal = new ArrayList<Double>();
        Table.read(Path.of(arguments[0]), List.of("signal"), row -> signal.add(row.number("signal")));
        new WeeksOfCharge(Long.parseLong(arguments[2]))
                .run(signal, Integer.parseInt(arguments[1]))
                .write(Path.of(arguments[3]), 0);
    }

    /** Each day has the signal from another start, and half of them have it the other way round. */
    private CoverSeries run(List<Double> signal, int days) {
        var series = new CoverSeries();
        double meanTargetWatts = 0;
        for (int day = 0; day < days; day++) {
            int shift = random.nextInt(DAY_SECONDS);
            double soldWatts = (double) settings.getSoldW() * (random.nextBoolean() ? 1 : -1);
            for (int ofDay = 0; ofDay < DAY_SECONDS; ofDay += STEP_SECONDS) {
                long second = (long) day * DAY_SECONDS + ofDay;
                double targetWatts = soldWatts
                        * signal.get((int) ((long) (ofDay + shift) % DAY_SECONDS * signal.size() / DAY_SECONDS));
                meanTargetWatts += (targetWatts - meanTargetWatts) * STEP_HOURS;
                long scheduledWatts = EnergySchedule.wattsAt(settings, second * 1_000);
                live(second);
                deliver(targetWatts + (double) scheduledWatts);
                long baselineWatts = Math.round(sum(home -> home.baselineWatts));
                Figures figures = new BesideSchedule(settings, scheduledWatts, second)
                        .figures(new Figures(
                                homes.size(), homes.size(), 0, baselineWatts, 0, way(1), way(-1), List.of()));
                series.add(second * 1_000, figures);
                if (second % Award.QUARTER_SECONDS == 0) {
                    trade(Proposal.next(
                            settings,
                            Proposal.Stock.of(figures, scheduledWatts, Math.round(meanTargetWatts)),
                            second,
                            Duration.ofMinutes(30)));
                }
            }
        }
        return series;
    }

    private void live(long second) {
        if (random.nextDouble() < OUTAGES_A_DAY * STEP_SECONDS / DAY_SECONDS) {
            lostMaker = homes.get(random.nextInt(homes.size())).unit.nameplate().maker();
            lostUntilSecond = second + random.nextInt(120, 1_800);
        }
        double pull = STEP_SECONDS / 60.0;
        for (Home home : homes) {
            double meanWatts = home.unit.houseKw() * 1_000;
            home.houseWatts += (meanWatts - home.houseWatts) * pull
                    + 0.3 * meanWatts * Math.sqrt(2 * pull) * random.nextGaussian();
            home.baselineWatts = Math.clamp(
                    home.houseWatts + home.daylight.wattsAt(second * 1_000_000),
                    -home.limitWatts(-1),
                    home.limitWatts(1));
            home.heard = random.nextDouble() > SILENT_SHARE
                    && !(second < lostUntilSecond
                            && home.unit.nameplate().maker().equals(lostMaker));
        }
    }

    private void deliver(double watts) {
        int sign = watts > 0 ? 1 : -1;
        double share = Math.min(1, Math.abs(watts) / Math.max(1, sum(home -> home.lastingWatts(sign))));
        homes.forEach(home -> home.give(sign * share * home.lastingWatts(sign)));
    }

    private void trade(Proposal proposal) {
        var energy = new StepFunction(settings.getSchedule().getEnergy());
        energy.set(proposal.fromSecond(), proposal.untilSecond(), proposal.watts());
        settings = settings.toBuilder()
                .setSchedule(Schedule.newBuilder().setEnergy(energy.toSteps()))
                .build();
    }

    private Figures.Direction way(int sign) {
        long usableWatts = Math.round(sum(home -> home.usableWatts(sign)));
        return new Figures.Direction(
                usableWatts,
                firm(home -> home.usableWatts(sign)),
                0,
                firm(home -> home.lastingWatts(sign)),
                usableWatts,
                Math.round(sum(home -> home.heard ? home.wattHours(sign) : 0)),
                0,
                0);
    }

    private long firm(ToDoubleFunction<Home> watts) {
        Map<String, Double> byMaker = new TreeMap<>();
        homes.forEach(home -> byMaker.merge(home.unit.nameplate().maker(), watts.applyAsDouble(home), Double::sum));
        double[] sums = byMaker.values().stream()
                .mapToDouble(Double::doubleValue)
                .sorted()
                .toArray();
        return Math.round(Arrays.stream(sums, 0, sums.length - 1).sum());
    }

    private double sum(ToDoubleFunction<Home> figure) {
        return homes.stream().mapToDouble(figure).sum();
    }
}
