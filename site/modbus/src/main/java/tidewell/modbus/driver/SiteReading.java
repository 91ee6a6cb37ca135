package tidewell.modbus.driver;

/** One look at the meter at the grid connection. Both are NaN if they are not known. Makers differ on the signs. */
public record SiteReading(double watts, double netWattHours) {
    public static final SiteReading NONE = new SiteReading(Double.NaN, Double.NaN);
}
