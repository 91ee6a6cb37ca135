package tidewell.planner;

/** One maker's units in a pool. They fail together, so their silence as a whole is evidence that no one unit's is. */
final class Maker {
    private static final int FEWEST_TELLING_UNITS = 8;
    private static final double RELAY_SECONDS = Tune.of("makerRelay", 0.35);

    final String name;

    private double cloudSeconds = Double.NEGATIVE_INFINITY;
    private double reportSeconds = Double.NEGATIVE_INFINITY;

    /** A running mean of the time between reports from any of the units. */
    private double reportGapSeconds = Link.REPORT_PERIOD_SECONDS;

    /** A running mean of a report's age when it is heard. */
    private double ageSeconds;

    Maker(String name) {
        this.name = name;
    }

    void cloudHeard(double atSeconds) {
        cloudSeconds = Math.max(cloudSeconds, atSeconds);
    }

    void unitHeard(Link link) {
        double gapSeconds = Math.clamp(link.reportSeconds() - reportSeconds, 0, Link.REPORT_PERIOD_SECONDS);
        reportGapSeconds += 0.02 * (gapSeconds - reportGapSeconds);
        ageSeconds += 0.02 * (Math.min(link.heardSeconds() - link.reportSeconds(), Link.GAP_SECONDS) - ageSeconds);
        reportSeconds = Math.max(reportSeconds, link.reportSeconds());
    }

    /** None of many units has reported for far longer than chance explains. That shows sooner than one unit's silence. */
    boolean isQuiet(double nowSeconds) {
        return reportGapSeconds < Link.REPORT_PERIOD_SECONDS / FEWEST_TELLING_UNITS
                && nowSeconds - reportSeconds > RELAY_SECONDS + ageSeconds + 8 * reportGapSeconds;
    }

    /** The cloud still speaks, well after its units stopped. So it is not the link that failed. */
    boolean hasLostItsUnits(double nowSeconds) {
        return isQuiet(nowSeconds)
                && cloudSeconds > reportSeconds + ageSeconds + 0.25
                && cloudSeconds > nowSeconds - 0.5;
    }

    /** The cloud has stopped speaking, which explains any silence of its units. */
    boolean isCloudDown(double nowSeconds) {
        return cloudSeconds > Double.NEGATIVE_INFINITY && nowSeconds - cloudSeconds > 0.6;
    }
}
