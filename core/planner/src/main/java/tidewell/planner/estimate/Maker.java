package tidewell.planner.estimate;

/** One maker's units in a pool. They fail together, so their silence as a whole is evidence that no one unit's is. */
public final class Maker {
    private static final int FEWEST_TELLING_UNITS = 8;
    private static final double RELAY_SECONDS = 0.35;

    /** How far apart a cloud's messages to different holders, sent together, may be heard. */
    private static final double STRAGGLE_SECONDS = 0.12;

    /** A cloud speaks every 250 ms, so a longer pause is a break in its link. */
    private static final double BREAK_SECONDS = 0.35;

    /** For this long after a break, the link is the likelier cause of any silence. */
    private static final double SHAKY_SECONDS = 3;

    /** Among this many reports' worth of time, the chance that none comes is under one in a thousand. */
    private static final int TELLING_GAPS = 8;

    private static final double SMOOTHING = 0.02;

    public final String name;

    /** The makers of a pool are numbered from 0. */
    public final int number;

    private double cloudSeconds = Double.NEGATIVE_INFINITY;
    private double brokeSeconds = Double.NEGATIVE_INFINITY;
    private double reportSeconds = Double.NEGATIVE_INFINITY;
    private double heardSeconds = Double.NEGATIVE_INFINITY;

    /** A running mean of the time between reports from any of the units. */
    private double reportGapSeconds = UnitLink.REPORT_PERIOD_SECONDS;

    /** A running mean of a report's age when it is heard. */
    private double ageSeconds;

    // As of the last call of judge.
    private boolean quiet;
    private boolean lostItsUnits;
    private boolean cloudDown;

    public Maker(String name, int number) {
        this.name = name;
        this.number = number;
    }

    public void cloudHeard(double atSeconds) {
        if (atSeconds > cloudSeconds + BREAK_SECONDS) {
            brokeSeconds = atSeconds;
        }
        cloudSeconds = Math.max(cloudSeconds, atSeconds);
    }

    public void unitHeard(UnitLink link) {
        double gapSeconds = Math.clamp(link.reportSeconds() - reportSeconds, 0, UnitLink.REPORT_PERIOD_SECONDS);
        reportGapSeconds += SMOOTHING * (gapSeconds - reportGapSeconds);
        ageSeconds += SMOOTHING * (Math.min(link.ageSeconds(), UnitLink.STALE_SECONDS) - ageSeconds);
        reportSeconds = Math.max(reportSeconds, link.reportSeconds());
        heardSeconds = Math.max(heardSeconds, link.heardSeconds());
    }

    public void judge(double nowSeconds) {
        quiet = reportGapSeconds < UnitLink.REPORT_PERIOD_SECONDS / FEWEST_TELLING_UNITS
                && nowSeconds - reportSeconds > RELAY_SECONDS + ageSeconds + TELLING_GAPS * reportGapSeconds;
        cloudDown = cloudSeconds > Double.NEGATIVE_INFINITY && nowSeconds - cloudSeconds > 2 * BREAK_SECONDS;
        // Reports that were on their way prove nothing of the cloud, and nor does an empty message that chance or a
        // relay put just after them. Only one that comes when more reports were surely due does.
        boolean spokeAlone = cloudSeconds > heardSeconds + STRAGGLE_SECONDS + TELLING_GAPS * reportGapSeconds;
        lostItsUnits = quiet && !cloudDown && spokeAlone && nowSeconds > brokeSeconds + SHAKY_SECONDS;
    }

    /**
     * None of many units has reported for far longer than chance explains. That shows sooner than one unit's silence.
     */
    public boolean isQuiet() {
        return quiet;
    }

    /** It has just gone quiet, and its holds have not run out yet. */
    boolean isFading(double nowSeconds) {
        return quiet && nowSeconds < reportSeconds + SentCommands.LONGEST_HOLD_SECONDS;
    }

    /** The cloud still speaks, and all its units are gone. So it is not the link that failed. */
    public boolean hasLostItsUnits() {
        return lostItsUnits;
    }

    /** The cloud has stopped speaking, which explains any silence of its units. */
    public boolean isCloudDown() {
        return cloudDown;
    }
}
