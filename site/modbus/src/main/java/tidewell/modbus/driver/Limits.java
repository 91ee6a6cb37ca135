package tidewell.modbus.driver;

import java.util.OptionalDouble;

/** What a device's registers say that it can give and take. Each is empty if they do not say. */
public interface Limits {
    int FULL_PERCENT = 100;

    OptionalDouble chargePercent();

    default boolean isFull() {
        return chargePercent().orElse(Double.NaN) == FULL_PERCENT;
    }

    default boolean isEmpty() {
        return chargePercent().orElse(Double.NaN) == 0;
    }

    OptionalDouble capacityWattHours();

    /** The largest of its ratings. */
    OptionalDouble ratedWatts();

    /** What tolerances are shares of: the inverter's rating or the battery's, whichever is smaller. */
    OptionalDouble scaleWatts();

    /** At the AC terminals, under the grid operator's cap. */
    OptionalDouble outputWatts();

    /** The battery shares the inverter with the sun. */
    OptionalDouble dischargeWatts(double sunWatts);

    /** @param offGridWatts what it can take without the grid, which its owner may have ruled out */
    OptionalDouble chargeWatts(double offGridWatts);
}
