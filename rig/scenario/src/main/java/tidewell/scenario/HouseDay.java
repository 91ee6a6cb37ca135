package tidewell.scenario;

/**
 * What a house's day adds to its steady baseline.
 *
 * @param sunKw what its panels charge the battery with at noon under a clear sky
 * @param eveningKw what it draws at the peak of an ordinary evening
 * @param startHour when the scenario begins, in hours from a Monday's midnight
 */
public record HouseDay(double sunKw, double eveningKw, double startHour) {
    public static final HouseDay NONE = new HouseDay(0, 0, 0);
}
