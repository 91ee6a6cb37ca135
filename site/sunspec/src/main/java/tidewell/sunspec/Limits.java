package tidewell.sunspec;

import java.util.Arrays;
import java.util.OptionalDouble;
import java.util.stream.DoubleStream;

/** What a device's registers say that it can give and take. Each is empty if they do not say. */
record Limits(Device device) {
    private static final int ENABLED = 1;

    /** The largest of its ratings. */
    OptionalDouble ratedWatts() {
        return ratings(Point.W_MAX_RTG, Point.W_CHA_RTE_MAX_RTG, Point.W_DIS_CHA_RTE_MAX_RTG)
                .max();
    }

    /** What the percentages of model 704 are of. */
    OptionalDouble fullWatts() {
        return setOrRated(Point.W_MAX, Point.W_MAX_RTG);
    }

    /** At the AC terminals, under the grid operator's cap. */
    OptionalDouble outputWatts() {
        DoubleStream capped = device.is(Point.W_MAX_LIM_PCT_ENA, ENABLED)
                ? or(fullWatts(), ratedWatts()).stream()
                        .map(watts -> watts * device.get(Point.W_MAX_LIM_PCT).orElse(100) / 100)
                : DoubleStream.empty();
        return DoubleStream.concat(fullWatts().stream(), capped).min();
    }

    /** The battery shares the inverter with the sun. */
    OptionalDouble dischargeWatts(double sunWatts) {
        return DoubleStream.concat(
                        setOrRated(Point.W_DIS_CHA_RTE_MAX, Point.W_DIS_CHA_RTE_MAX_RTG).stream(),
                        outputWatts().stream().map(watts -> Math.clamp(watts - sunWatts, 0, watts)))
                .min();
    }

    OptionalDouble chargeWatts() {
        return or(
                setOrRated(Point.W_CHA_RTE_MAX, Point.W_CHA_RTE_MAX_RTG),
                ratings(Point.W_MAX_RTG).findAny());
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
