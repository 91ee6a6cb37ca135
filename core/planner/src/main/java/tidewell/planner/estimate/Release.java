package tidewell.planner.estimate;

import tidewell.protocol.Counted;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Counters.Flag;

/**
 * An agent's word that it has ended its unit's last load. An agent that goes on to another pool sends its former slot no more
 * readings, so a retired slot has nothing else to go by.
 */
public final class Release {
    /** For an inverter to fall, and then for a proof to reach back no further. */
    private static final double LINGERS_SECONDS = 20;

    private long loadStamp = Stamp.NONE;
    private double sinceSeconds = Double.POSITIVE_INFINITY;

    /** A record has said that the write which was to end the last load failed. */
    private boolean failed;

    /** A command with a load is leaving. */
    public void loaded(long stamp) {
        loadStamp = stamp;
        sinceSeconds = Double.POSITIVE_INFINITY;
        failed = false;
    }

    /** @param belied its readings show a load that no setpoint explains */
    public void heard(ReportRow report, boolean belied, double atSeconds) {
        for (int i = 0; i < report.getRecordsCount(); i++) {
            failed |= report.getRecords(i).stamp() >= loadStamp
                    && Counted.of(report.getRecords(i)).has(Flag.UNRELEASED);
        }
        // An agent that has no reading may not reach its inverter.
        boolean ended = report.hasDeliveredW() && report.stamp() >= loadStamp && !belied && !failed;
        sinceSeconds = saysItHasStopped(report)
                ? Double.NEGATIVE_INFINITY
                : ended && report.getSetpointW() == 0 ? Math.min(sinceSeconds, atSeconds) : Double.POSITIVE_INFINITY;
    }

    /**
     * As an agent does that hands in its records, and then leaves. That counts at once, or a successor would never learn of it.
     * Such an agent may know no times, and state the longest.
     */
    public static boolean saysItHasStopped(ReportRow report) {
        return report.getWithdrawn() && !report.hasDeliveredW() && report.getSetpointW() == 0;
    }

    public boolean isOver(double commandDelaySeconds, double nowSeconds) {
        return nowSeconds > sinceSeconds + commandDelaySeconds + LINGERS_SECONDS;
    }
}
