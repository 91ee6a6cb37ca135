package tidewell.modbus.profile;

import java.util.OptionalDouble;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import tidewell.modbus.driver.Limits;
import tidewell.modbus.profile.Profile.Quantity;

/** @param values gives NaN for what the profile or the device lacks */
record ProfileLimits(ToDoubleFunction<Quantity> values) implements Limits {
    @Override
    public OptionalDouble chargePercent() {
        return known(Quantity.CHARGE_PCT)
                .filter(percent -> percent <= FULL_PERCENT)
                .findAny();
    }

    @Override
    public OptionalDouble capacityWattHours() {
        return rating(Quantity.CAPACITY_WH).findAny();
    }

    @Override
    public OptionalDouble ratedWatts() {
        return rating(Quantity.RATED_W, Quantity.MAX_CHARGE_W, Quantity.MAX_DISCHARGE_W)
                .max();
    }

    @Override
    public OptionalDouble scaleWatts() {
        return DoubleStream.concat(
                        rating(Quantity.RATED_W),
                        rating(Quantity.MAX_CHARGE_W, Quantity.MAX_DISCHARGE_W).max().stream())
                .min();
    }

    @Override
    public OptionalDouble outputWatts() {
        return rating(Quantity.RATED_W).findAny();
    }

    @Override
    public OptionalDouble dischargeWatts(double sunWatts) {
        return charge() <= values.applyAsDouble(Quantity.LEAST_CHARGE_PCT)
                ? OptionalDouble.of(0)
                : DoubleStream.concat(
                                known(Quantity.MAX_DISCHARGE_W, Quantity.DISCHARGE_LIMIT_W),
                                rating(Quantity.RATED_W).map(watts -> Math.clamp(watts - sunWatts, 0, watts)))
                        .min();
    }

    @Override
    public OptionalDouble chargeWatts(double offGridWatts) {
        return rating(Quantity.MOST_CHARGE_PCT).anyMatch(most -> charge() >= most)
                ? OptionalDouble.of(0)
                : DoubleStream.concat(
                                known(Quantity.MAX_CHARGE_W, Quantity.CHARGE_LIMIT_W),
                                rating(Quantity.RATED_W).map(watts -> watts + offGridWatts))
                        .min();
    }

    private double charge() {
        return chargePercent().orElse(Double.NaN);
    }

    private DoubleStream known(Quantity... quantities) {
        return Stream.of(quantities).mapToDouble(values).filter(value -> value >= 0);
    }

    /** A limit of 0 may be meant, but no rating is 0. */
    private DoubleStream rating(Quantity... quantities) {
        return known(quantities).filter(value -> value > 0);
    }
}
