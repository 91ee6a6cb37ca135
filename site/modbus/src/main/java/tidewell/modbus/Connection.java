package tidewell.modbus;

import java.util.DoubleSummaryStatistics;

/**
 * Turns the limits of a site's grid connection into limits of its battery. They only ever cut delivery: a site that
 * passes one by itself is its owner's affair, so the baseline is always within them.
 */
final class Connection {
    /** While the meter is not believed, a load is only as many of the steps that try it. */
    private static final int TRIAL_STEPS = 2;

    private final double exportWatts;
    private final double importWatts;
    private double lowestWatts = Double.NEGATIVE_INFINITY;
    private double highestWatts = Double.POSITIVE_INFINITY;
    private double restMeterWatts = Double.NaN;
    private final Peak excessUp = new Peak();
    private final Peak excessDown = new Peak();
    private double excessUpWatts;
    private double excessDownWatts;
    private boolean blind;
    private boolean heldBeyond;

    Connection(Options options) {
        exportWatts = options.exportWatts();
        importWatts = options.importWatts();
    }

    boolean isLimited() {
        return Double.isFinite(Math.min(exportWatts, importWatts));
    }

    /** An inverter that takes its setpoints for DC power passes them by its losses, so that much is kept free. */
    void followed(double batteryWatts, DoubleSummaryStatistics latelyAsked, boolean resting) {
        if (resting) {
            excessUp.clear();
            excessDown.clear();
        }
        double mostWatts = Losses.MOST_SHARE * Math.abs(batteryWatts);
        excessUpWatts = Math.clamp(excessUp.with(batteryWatts - latelyAsked.getMax()), 0, mostWatts);
        excessDownWatts = Math.clamp(excessDown.with(latelyAsked.getMin() - batteryWatts), 0, mostWatts);
    }

    /**
     * @param promptWatts the baseline by the newest reading, which a limit does not wait to see last
     * @param sunWatts what a setpoint holds beside the battery's power
     */
    void see(
            OwnControl site,
            double baselineWatts,
            double promptWatts,
            double askedWatts,
            double sunWatts,
            boolean resting) {
        if (!isLimited()) {
            return;
        }
        double meterWatts = site.liveMeterWatts();
        restMeterWatts = resting ? meterWatts : restMeterWatts;
        if (site.showsItsHouse()) {
            blind = false;
            lowestWatts = Math.min(
                    Math.max(baselineWatts, promptWatts), site.houseWatts() - sunWatts - importWatts + excessDownWatts);
            highestWatts = Math.max(
                    Math.min(baselineWatts, promptWatts), site.houseWatts() - sunWatts + exportWatts - excessUpWatts);
            double exportedWatts = within(askedWatts) + sunWatts - site.houseWatts();
            double restWatts = -site.importSign() * restMeterWatts;
            heldBeyond = exportedWatts > Math.max(exportWatts, restWatts) + site.slackWatts()
                    || exportedWatts < Math.min(-importWatts, restWatts) - site.slackWatts();
        } else {
            heldBeyond = false;
            double movedWatts = Math.abs(meterWatts - restMeterWatts);
            blind = Double.isNaN(movedWatts) || movedWatts > (TRIAL_STEPS + 1) * site.stepWatts();
            lowestWatts = baselineWatts - trialWatts(importWatts, site.stepWatts());
            highestWatts = baselineWatts + trialWatts(exportWatts, site.stepWatts());
        }
        if (!resting && !site.signIsSure() && mayPass(askedWatts - baselineWatts, meterWatts, site.slackWatts() / 2)) {
            heldBeyond = true;
            site.questionSign();
        }
    }

    /** Whether this load takes the site past a limit, if the meter has the sign that is worse for that. */
    private boolean mayPass(double loadWatts, double meterWatts, double slackWatts) {
        double limitWatts = loadWatts > 0 ? exportWatts : importWatts;
        return loadWatts != 0 && Math.abs(meterWatts) > Math.max(limitWatts, Math.abs(restMeterWatts)) + slackWatts;
    }

    /** The meter's sign is not known yet, so its reading counts against both limits. */
    private double trialWatts(double limitWatts, double stepWatts) {
        return blind ? 0 : Math.clamp(limitWatts - Math.abs(restMeterWatts), 0, TRIAL_STEPS * stepWatts);
    }

    /** No meter shows that the limits are kept. */
    boolean isBlind() {
        return blind;
    }

    /** That, or a baseline that is held takes the site further beyond one than its own control was seen to. */
    boolean needsARest() {
        return blind || heldBeyond;
    }

    /** The nearest power that the battery may have. */
    double within(double batteryWatts) {
        return Math.clamp(batteryWatts, lowestWatts, highestWatts);
    }
}
