package tidewell.modbus.probe;

import java.io.IOException;
import java.util.List;
import tidewell.modbus.driver.Limits;

/** Finds the marks of a wrong address, type, scale, sign or word order in a site's readings. */
final class Plausibility {
    private static final double LEAST_RATED_WATTS = 500;
    private static final double MOST_RATED_WATTS = 2_000_000;
    private static final double BEYOND_RATING = 1.25;

    /** A site's load may be far larger than its battery. */
    private static final double GRID_RATINGS = 100;

    private static final double LOSS_SHARE = 0.15;
    private static final double STANDBY_WATTS = 300;

    private Plausibility() {}

    static void check(Limits limits, List<Sample> samples) throws IOException {
        double ratedWatts = limits.ratedWatts().orElse(Double.NaN);
        double acWatts = Sample.median(samples, Sample::acWatts);
        double batteryWatts = Sample.median(samples, Sample::batteryWatts);
        if (limits.chargePercent().isEmpty()) {
            throw new IOException("it shows no charge from 0 to 100%");
        } else if (!(ratedWatts >= LEAST_RATED_WATTS && ratedWatts <= MOST_RATED_WATTS)) {
            throw new IOException("its rating reads %.0f W, which no such inverter has".formatted(ratedWatts));
        } else if (Math.max(Math.abs(acWatts), Math.abs(batteryWatts)) > BEYOND_RATING * ratedWatts) {
            throw new IOException("its power is beyond its rating of %.0f W".formatted(ratedWatts));
        } else if (Math.abs(Sample.median(samples, Sample::gridWatts)) > GRID_RATINGS * ratedWatts) {
            throw new IOException("its site meter shows over %.0f times its rating".formatted(GRID_RATINGS));
        } else if (acWatts < batteryWatts - LOSS_SHARE * Math.abs(batteryWatts) - STANDBY_WATTS) {
            throw new IOException(
                    "its AC power is far below its battery's, so one of them has the wrong sign or scale");
        }
    }
}
