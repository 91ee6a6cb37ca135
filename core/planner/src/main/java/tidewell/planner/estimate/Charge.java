package tidewell.planner.estimate;

import tidewell.protocol.ReportRow;
import tidewell.protocol.UnstatedLimits;

/**
 * One unit's charge and power limits. The charge is dead-reckoned from the meter, and a reading corrects it only while
 * the readings keep up with the energy that has flowed.
 */
public final class Charge {
    private static final double EFFICIENCY = 0.95;
    private static final double TAPER_PCT = 5;
    private static final double ROUNDING_PCT = 0.5;

    /** A reading that has not changed while the reckoning moved this far from it is stuck. */
    private static final double STUCK_PCT = 0.25;

    /** A reading this far from the reckoning is believed only when the next one agrees with it. */
    private static final double JUMP_PCT = 3;

    private static final double MARGIN_PER_PCT_MOVED = 0.1;
    private static final double MARGIN_PCT_PER_SECOND = 0.001;

    /** A setpoint must be good for its whole hold, and for the reports and commands that would end it. */
    private static final double SUSTAIN_SECONDS = 15;

    /** A reading is taken to be behind by no more than the charge has moved in about this long. */
    private static final double LATEST_SECONDS = 900;

    /** A reading may be this old with nothing to show it, since it then falls just as the reckoning does. */
    private static final double UNSHOWN_SECONDS = 15;

    private static final int NO_READING = -1;

    private float dischargeWatts;
    private float chargeWatts;
    private float joulesPerPct;

    // The highest ratings that it has had. A lower one bounds what is asked, and cuts no setpoint that is in force.
    private float mostDischargeWatts;
    private float mostChargeWatts;

    // Until a unit says more, it is neither empty nor full.
    private double pct = 50;
    private float marginPct = 40;

    /** How far readings have crept above the reckoning, as late ones do, and how far the charge has lately moved. */
    private float latePct;

    private float latelyMovedPct;

    /** How far the charge has fallen in about the last {@link #UNSHOWN_SECONDS}. */
    private float unshownPct;

    private float dischargeLimitWatts;
    private float chargeLimitWatts;
    private boolean statedDischarge;
    private boolean statedCharge;

    private float baselineWatts;

    /** How long before the newest report it was stated, or NaN if it never was. */
    private float baselineAgeSeconds = Float.NaN;

    private int backupPct;
    private int believedReading = NO_READING;
    private int lastReading = NO_READING;

    Charge(double dischargeWatts, double chargeWatts, double capacityWattHours) {
        rate(dischargeWatts, chargeWatts, capacityWattHours);
    }

    void rate(double dischargeWatts, double chargeWatts, double capacityWattHours) {
        this.dischargeWatts = (float) dischargeWatts;
        this.chargeWatts = (float) chargeWatts;
        joulesPerPct = (float) Math.max(1, capacityWattHours * 36);
        mostDischargeWatts = Math.max(mostDischargeWatts, this.dischargeWatts);
        mostChargeWatts = Math.max(mostChargeWatts, this.chargeWatts);
        dischargeLimitWatts = statedDischarge ? dischargeLimitWatts : UnstatedLimits.QUICK_SHARE * mostDischargeWatts;
        chargeLimitWatts = statedCharge ? chargeLimitWatts : UnstatedLimits.QUICK_SHARE * mostChargeWatts;
    }

    void reported(ReportRow report, double deliveredWatts, double sinceLastSeconds) {
        if (report.hasBaselineW()) {
            baselineWatts = Math.clamp((float) report.getBaselineW(), -chargeWatts, dischargeWatts);
        }
        baselineAgeSeconds = report.hasBaselineW() ? 0 : baselineAgeSeconds + (float) sinceLastSeconds;
        backupPct = Math.clamp(report.getBackupPct(), 0, 100);
        reckon(deliveredWatts + baselineWatts, sinceLastSeconds);
        // A battery cannot be both too empty to give and too full to take: these zeros stand for "unknown".
        boolean blank = report.getChargePct() == 0 && report.getDischargeLimitW() == 0 && report.getChargeLimitW() == 0;
        if (blank) {
            return;
        }
        if (report.hasDischargeLimitW()) {
            statedDischarge = true;
            dischargeLimitWatts = (float) Integer.toUnsignedLong(report.getDischargeLimitW());
        }
        if (report.hasChargeLimitW()) {
            statedCharge = true;
            chargeLimitWatts = (float) Integer.toUnsignedLong(report.getChargeLimitW());
        }
        if (report.hasChargePct() && report.getChargePct() >= 0 && report.getChargePct() <= 100) {
            read(report.getChargePct());
        }
    }

    private void reckon(double outWatts, double seconds) {
        double movedPct = outWatts * (outWatts > 0 ? 1 / EFFICIENCY : EFFICIENCY) * (seconds / joulesPerPct);
        pct = Math.clamp(pct - movedPct, 0, 100);
        latelyMovedPct =
                (float) (latelyMovedPct * Math.max(0, 1 - seconds * (1 / LATEST_SECONDS)) + Math.abs(movedPct));
        unshownPct = (float) (unshownPct * Math.max(0, 1 - seconds * (1 / UNSHOWN_SECONDS)) + movedPct);
        latePct = Math.clamp(latePct, -latelyMovedPct, latelyMovedPct);
        marginPct = (float)
                Math.min(50, marginPct + MARGIN_PER_PCT_MOVED * Math.abs(movedPct) + MARGIN_PCT_PER_SECOND * seconds);
    }

    private void read(int reading) {
        double offPct = Math.abs(reading - pct) - ROUNDING_PCT;
        boolean believed;
        if (reading == believedReading) {
            believed = offPct <= 0;
        } else {
            believed = believedReading == NO_READING || offPct < JUMP_PCT || Math.abs(reading - lastReading) <= 1;
        }
        if (believed) {
            double reckonedPct = pct;
            pct = offPct > 1 ? reading : Math.clamp(pct, reading - ROUNDING_PCT, reading + ROUNDING_PCT);
            // A late reading lies between the last one and the reckoning. Any other that is far off has jumped.
            boolean behind = (reading - believedReading) * (reckonedPct - reading) > 0;
            latePct +=
                    believedReading == NO_READING || (offPct >= JUMP_PCT && !behind) ? 0 : (float) (pct - reckonedPct);
            marginPct = 0;
            believedReading = reading;
        }
        lastReading = reading;
    }

    /** The readings have stopped following the meter, so the limits that come with them are old too. */
    public boolean isStale() {
        return marginPct > 0 && (marginPct > 1 || Math.abs(believedReading - pct) > ROUNDING_PCT + STUCK_PCT);
    }

    /** They are further off than rounding and an error in the capacity explain, so somebody should look. */
    public boolean isStuck() {
        return isStale() && Math.abs(believedReading - pct) > JUMP_PCT;
    }

    /** The most that the inverter is believed to allow, as an offset from the baseline in the direction of the sign. */
    double limitWatts(int sign) {
        return Math.max(
                0,
                sign > 0
                        ? Math.min(dischargeLimitWatts, mostDischargeWatts) - baselineWatts
                        : Math.min(chargeLimitWatts, mostChargeWatts) + baselineWatts);
    }

    /** The same by its ratings. */
    public double ratedWatts(int sign) {
        return Math.max(0, (sign > 0 ? dischargeWatts : chargeWatts) - sign * baselineWatts);
    }

    /** Both limits are stated as zero, which says that the inverter has stopped. */
    boolean allowsNothing() {
        return dischargeLimitWatts == 0 && chargeLimitWatts == 0;
    }

    boolean allowsMoreThanRated(int sign) {
        return sign > 0 ? dischargeLimitWatts > dischargeWatts : chargeLimitWatts > chargeWatts;
    }

    /** Whether this power is within {@link #limitWatts} either way. */
    boolean allows(double watts) {
        return Math.abs(watts) <= limitWatts(watts > 0 ? 1 : -1);
    }

    /** The most that may be asked: the limit, the taper where the limit is old, and what the energy can sustain. */
    public double usableWatts(int sign) {
        double ratedWatts = sign > 0 ? dischargeWatts : chargeWatts;
        double watts = Math.min(ratedWatts, sign > 0 ? dischargeLimitWatts : chargeLimitWatts);
        if (hasOldLimits()) {
            watts = Math.min(watts, ratedWatts * Math.max(0, leftPct(sign)) / TAPER_PCT);
        }
        double sureJoules = Math.max(0, joules(sign) - Math.max(0, sign * unshownPct) * joulesPerPct);
        return Math.max(0, Math.min(watts, sureJoules * (1 / SUSTAIN_SECONDS)) - sign * baselineWatts);
    }

    /** Its readings are stale or late, and the limits come with them. */
    boolean hasOldLimits() {
        return isStale() || Math.abs(latePct) > ROUNDING_PCT + STUCK_PCT;
    }

    /** How far it surely is from empty, or from full. */
    private double leftPct(int sign) {
        return (sign > 0 ? pct : 100 - pct)
                - marginPct
                - (sign * latePct > ROUNDING_PCT + STUCK_PCT ? sign * latePct : 0);
    }

    /** The delivery that its energy keeps up for so long, while its owner goes on using it the same way. */
    public double sustainedWatts(int sign, double seconds) {
        return Math.max(0, joules(sign) / seconds - Math.max(0, sign * baselineWatts));
    }

    /** The energy that can surely be given or taken at the meter. The owner's backup is no part of it. */
    public double joules(int sign) {
        double keptPct = backupPct > 0 ? backupPct + 2 * ROUNDING_PCT : 0;
        double meteredPct = sign > 0 ? (leftPct(sign) - keptPct) * EFFICIENCY : leftPct(sign) / EFFICIENCY;
        return Math.max(0, meteredPct) * joulesPerPct;
    }

    public double touch() {
        return pct + lastReading;
    }

    public double baselineWatts() {
        return baselineWatts;
    }

    public double baselineAgeSeconds() {
        return baselineAgeSeconds;
    }

    /** Its unit is back in the pool, whose baseline has not had it meanwhile. */
    void forgetBaseline() {
        baselineWatts = 0;
        baselineAgeSeconds = Float.NaN;
    }

    void recall(Lesson lesson) {
        latePct = lesson.real(latePct);
        latelyMovedPct = lesson.real(latelyMovedPct);
        if (lesson.flag(isStale())) {
            pct = lesson.wide(pct);
            marginPct = lesson.real(marginPct);
            believedReading = lesson.count(believedReading);
            lastReading = lesson.count(lastReading);
        }
    }
}
