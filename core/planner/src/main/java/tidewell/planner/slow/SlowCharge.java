package tidewell.planner.slow;

import tidewell.planner.estimate.Lesson;
import tidewell.protocol.ReportRow;
import tidewell.protocol.UnstatedLimits;
import tidewell.protocol.log.Unit;

/** What one slow unit has room for. Its charge reading may be minutes old, so what it has given since is reckoned. */
final class SlowCharge {
    /** A battery's power tapers off within this share of empty and full. */
    private static final double TAPER_SHARE = 0.06;

    private static final double EFFICIENCY = 0.93;
    private static final int UNREAD = -1;

    private int readPercent = UNREAD;
    private int backupPercent;

    /** Since that reading first showed. */
    private double drawnJoules;

    private double baselineWatts;

    /** When the oldest power flowed that the baseline may describe, or NaN if none was ever stated. */
    private double baselineSeconds = Double.NaN;

    private double upWatts;
    private double downWatts;
    private boolean withdrawn;

    /** A report that leaves the baseline out does not change it. */
    void heardBaseline(ReportRow report, Unit unit, double sinceSeconds) {
        if (report.hasBaselineW()) {
            baselineWatts = Math.clamp(report.getBaselineW(), -unit.getChargeW(), unit.getDischargeW());
            baselineSeconds = sinceSeconds;
        }
    }

    /** Its unit is back in the pool, whose baseline has not had it meanwhile. */
    void forgetBaseline() {
        baselineWatts = 0;
        baselineSeconds = Double.NaN;
    }

    void heard(ReportRow report, Unit unit) {
        withdrawn = report.getWithdrawn();
        backupPercent = Math.clamp(report.getBackupPct(), 0, 100);
        int dischargeWatts = report.hasDischargeLimitW() ? report.getDischargeLimitW() : UnstatedLimits.watts(unit, 1);
        int chargeWatts = report.hasChargeLimitW() ? report.getChargeLimitW() : UnstatedLimits.watts(unit, -1);
        // Three zeros stand for unknown.
        if ((dischargeWatts | chargeWatts | report.getChargePct()) != 0) {
            upWatts = Math.max(0, Math.clamp(dischargeWatts, 0, unit.getDischargeW()) - baselineWatts);
            downWatts = Math.max(0, Math.clamp(chargeWatts, 0, unit.getChargeW()) + baselineWatts);
            if (report.hasChargePct() && report.getChargePct() != readPercent) {
                readPercent = Math.clamp(report.getChargePct(), 0, 100);
                drawnJoules = 0;
            }
        }
    }

    void draw(double deliveredWatts, double seconds) {
        double watts = deliveredWatts + baselineWatts;
        drawnJoules += seconds * (watts > 0 ? watts / EFFICIENCY : watts * EFFICIENCY);
    }

    double baselineWatts() {
        return baselineWatts;
    }

    double baselineSeconds() {
        return baselineSeconds;
    }

    /** How far its limits let it go from its baseline, in the direction of the sign. */
    double roomWatts(int sign) {
        return withdrawn ? 0 : sign > 0 ? upWatts : downWatts;
    }

    /** What it can still give or take. It is 0 while its charge is unknown. */
    double joules(int sign, Unit unit) {
        double capacityJoules = unit.getCapacityWh() * 3_600.0;
        double storedJoules = capacityJoules * readPercent / 100 - drawnJoules;
        double joules = sign > 0
                ? (storedJoules - capacityJoules * (backupPercent / 100.0 + TAPER_SHARE)) * EFFICIENCY
                : capacityJoules * (1 - TAPER_SHARE) - storedJoules;
        return readPercent == UNREAD ? 0 : Math.max(0, joules);
    }

    /** The delivery that this keeps up for so long, beside its baseline. */
    double sustainedWatts(int sign, double seconds, Unit unit) {
        return Math.max(0, joules(sign, unit) / seconds - Math.max(0, sign * baselineWatts));
    }

    void recall(Lesson lesson) {
        readPercent = lesson.count(readPercent);
        drawnJoules = lesson.wide(drawnJoules);
        upWatts = lesson.wide(upWatts);
        downWatts = lesson.wide(downWatts);
        withdrawn = lesson.flag(withdrawn);
    }
}
