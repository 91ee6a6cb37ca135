package tidewell.modbus.sunspec;

import java.util.Arrays;
import java.util.OptionalDouble;
import java.util.stream.DoubleStream;
import tidewell.modbus.driver.Limits;

/** The limits of either generation of models. */
record DeviceLimits(Device device) implements Limits {
    private static final int ENABLED = 1;
    private static final int EMPTY = 2;
    private static final int FULL = 5;
    private static final int FROM_PV_ONLY = 0;

    @Override
    public OptionalDouble chargePercent() {
        return device.first(Point.SOC, Point.CHA_STATE).stream()
                .filter(percent -> percent <= FULL_PERCENT)
                .findAny();
    }

    @Override
    public OptionalDouble capacityWattHours() {
        return OptionalDouble.empty();
    }

    @Override
    public OptionalDouble ratedWatts() {
        return ratings(
                        Point.W_MAX_RTG,
                        Point.W_CHA_RTE_MAX_RTG,
                        Point.W_DIS_CHA_RTE_MAX_RTG,
                        Point.W_RTG,
                        Point.W_CHA_MAX)
                .max();
    }

    @Override
    public OptionalDouble scaleWatts() {
        return DoubleStream.concat(
                        ratings(Point.W_MAX_RTG, Point.W_RTG).max().stream(),
                        ratings(Point.W_CHA_RTE_MAX_RTG, Point.W_DIS_CHA_RTE_MAX_RTG, Point.W_CHA_MAX).max().stream())
                .min();
    }

    /** What the percentages of models 704 and 123 are of. */
    OptionalDouble fullWatts() {
        return or(
                setOrRated(Point.W_MAX, Point.W_MAX_RTG),
                ratings(Point.OLD_W_MAX, Point.W_RTG).findFirst());
    }

    @Override
    public OptionalDouble outputWatts() {
        DoubleStream capped = device.is(Point.W_MAX_LIM_PCT_ENA, ENABLED) || device.is(Point.OLD_W_MAX_LIM_ENA, ENABLED)
                ? or(fullWatts(), ratedWatts()).stream()
                        .map(watts -> watts
                                * device.first(Point.W_MAX_LIM_PCT, Point.OLD_W_MAX_LIM_PCT)
                                        .orElse(100)
                                / 100)
                : DoubleStream.empty();
        return DoubleStream.concat(fullWatts().stream(), capped).min();
    }

    @Override
    public OptionalDouble dischargeWatts(double sunWatts) {
        if (device.is(Point.CHA_ST, EMPTY) || device.less(Point.CHA_STATE, Point.MIN_RSV_PCT) <= 0) {
            return OptionalDouble.of(0);
        }
        OptionalDouble rateWatts = or(
                setOrRated(Point.W_DIS_CHA_RTE_MAX, Point.W_DIS_CHA_RTE_MAX_RTG),
                ratings(Point.W_CHA_MAX, Point.MAX_DIS_CHA_RTE).min());
        return DoubleStream.concat(
                        rateWatts.stream(), outputWatts().stream().map(watts -> Math.clamp(watts - sunWatts, 0, watts)))
                .min();
    }

    @Override
    public OptionalDouble chargeWatts(double offGridWatts) {
        if (device.is(Point.CHA_ST, FULL)) {
            return OptionalDouble.of(0);
        }
        OptionalDouble rateWatts = or(
                setOrRated(Point.W_CHA_RTE_MAX, Point.W_CHA_RTE_MAX_RTG),
                ratings(Point.W_MAX_RTG, Point.W_CHA_MAX, Point.MAX_CHA_RTE).min());
        DoubleStream fromGridWatts =
                device.is(Point.CHA_GRI_SET, FROM_PV_ONLY) ? DoubleStream.of(0) : ratings(Point.W_RTG);
        return DoubleStream.concat(rateWatts.stream(), fromGridWatts.map(watts -> watts + offGridWatts))
                .min();
    }

    /** Some devices show 0 for "not set". A rate of 0 may be meant, but no inverter has a rating of 0. */
    private OptionalDouble setOrRated(Point setting, Point rating) {
        OptionalDouble watts = or(device.get(setting), device.get(rating));
        boolean unset = rating == Point.W_MAX_RTG && device.is(rating, 0) && watts.orElse(0) == 0;
        return unset ? OptionalDouble.empty() : watts;
    }

    private DoubleStream ratings(Point... points) {
        return Arrays.stream(points)
                .flatMapToDouble(point -> device.get(point).stream())
                .filter(watts -> watts > 0);
    }

    private static OptionalDouble or(OptionalDouble first, OptionalDouble second) {
        return first.isPresent() ? first : second;
    }
}
