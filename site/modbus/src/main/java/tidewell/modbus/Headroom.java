package tidewell.modbus;

import java.util.Optional;

/**
 * Whether a hybrid in the sun is known to be below any ceiling that no register shows. Only a power that its AC terminals
 * and its site have lately been seen to give is known to be allowed. So a charge is sure as far as the site would export
 * no more without it than at its last rest. A discharge is sure below its own peak, and is lowered a little to get there.
 */
final class Headroom {
    private static final double LEAST_STEP_WATTS = 50;

    /** @param steadyWatts without what a meter that is late makes of a step of the battery */
    record Export(double watts, double steadyWatts, double restWatts) {}

    private final Lateness lateness;
    private final long peakAgeMillis;
    private final boolean mayNudge;
    private final Peak acPeak = new Peak();
    private final Peak exportPeak = new Peak();
    private double slackWatts;
    private long peaksSinceMillis;

    private boolean below;
    private boolean lowered;

    // When the power last rose, was below its peak, or was asked to fall.
    private long markMillis;
    private double markAcWatts;
    private double markExportWatts;
    private double markBatteryWatts;

    private double doubtWatts;
    private boolean needsARest;

    /** @param peakAgeMillis a limiter lets a peak through for some seconds, and a limit can be changed */
    Headroom(Lateness lateness, long peakAgeMillis, boolean mayNudge) {
        this.lateness = lateness;
        this.peakAgeMillis = peakAgeMillis;
        this.mayNudge = mayNudge;
    }

    void limited(double slackWatts) {
        this.slackWatts = slackWatts;
    }

    /** No ceiling could change what it delivers. */
    void free(long nowMillis) {
        forgetPeaks(nowMillis);
        needsARest = false;
        doubtWatts = 0;
    }

    private void forgetPeaks(long nowMillis) {
        acPeak.clear();
        exportPeak.clear();
        below = lowered = false;
        markAcWatts = Double.NEGATIVE_INFINITY;
        peaksSinceMillis = nowMillis;
    }

    /** @param loadWatts negative */
    void charging(double acWatts, double loadWatts, Optional<Export> site, long nowMillis) {
        free(nowMillis);
        double fromTheSunWatts = Math.clamp(acWatts - loadWatts, 0, -loadWatts);
        doubtWatts = fromTheSunWatts;
        site.ifPresent(export -> {
            double allowedWatts = Math.max(0, export.restWatts()) + loadWatts;
            double beyondWatts = export.watts() - allowedWatts;
            doubtWatts = beyondWatts > Curtailment.NOISE_WATTS ? Math.min(beyondWatts, fromTheSunWatts) : 0;
            needsARest = Math.min(doubtWatts, export.steadyWatts() - allowedWatts) > Delivery.LEAST_CHANGE_WATTS;
        });
    }

    void discharging(
            double acWatts,
            double batteryWatts,
            double loadWatts,
            boolean sunFell,
            Optional<Export> site,
            long nowMillis) {
        if (site.isEmpty() || loadWatts < (lowered ? 1 : 3) * stepWatts()) {
            free(nowMillis);
            doubtWatts = loadWatts;
            needsARest = sunFell;
            return;
        }
        if (below && nowMillis - peaksSinceMillis > peakAgeMillis) {
            forgetPeaks(nowMillis);
        }
        double exportWatts = site.get().watts();
        double roomWatts = roomWatts(acWatts, exportWatts);
        boolean wasBelow = below;
        below = roomWatts > stepWatts() * (wasBelow ? 0.4 : 0.6);
        boolean rose = Math.max(acWatts - markAcWatts, exportWatts - markExportWatts) > stepWatts() / 2;
        if (below ? roomWatts > 3 * stepWatts() : rose || wasBelow) {
            lowered = false;
        }
        boolean overdue = !below && !rose && nowMillis - markMillis > lateness.millis() + Delivery.ASTRAY_MILLIS;
        boolean heldUp = overdue && lowered;
        if (below || rose || (overdue && !lowered)) {
            lowered |= overdue;
            markMillis = nowMillis;
            markAcWatts = acWatts;
            markExportWatts = exportWatts;
            markBatteryWatts = batteryWatts;
        }
        doubtWatts = below ? 0 : loadWatts;
        needsARest = heldUp && (sunFell || batteryWatts < markBatteryWatts - stepWatts() / 2);
    }

    /** A site that imports is at no limit on feeding in. */
    private double roomWatts(double acWatts, double exportWatts) {
        return Math.min(
                acPeak.with(acWatts) - acWatts, Math.max(-slackWatts, exportPeak.with(exportWatts)) - exportWatts);
    }

    private double stepWatts() {
        return Math.max(LEAST_STEP_WATTS, slackWatts / 4);
    }

    /** What the battery is to give less. */
    double nudgeWatts() {
        return lowered && mayNudge ? stepWatts() : 0;
    }

    double doubtWatts() {
        return doubtWatts;
    }

    boolean needsARest() {
        return needsARest;
    }
}
