package tidewell.planner.estimate;

import static tidewell.planner.tuning.EstimateTuning.LONGEST_STEADY_RUN_SECONDS;

import tidewell.protocol.ReportRow;

/**
 * The time for which one unit is settled: it stands at its setpoint, with no other on its way and nothing about it in doubt.
 * Four in five reports of a pool at work only bear that out. They need none of the unit's meter, stalls, exam or filter.
 * See journal/decisions/one-row.md.
 */
final class SettledPeriod {
    private double fromSeconds;

    /** It ends then at the latest. */
    private double untilSeconds = Double.NEGATIVE_INFINITY;

    private int setpointWatts;

    /** Of what the kind had learned. */
    private int kindVersion;

    // The total power within which the unit's stalls stay as they are.
    private float leastTotalWatts;
    private float mostTotalWatts;

    /** The unit is steady, and its stalls are heading for this setpoint. */
    void beginIfClear(TrackedUnit unit, int watts) {
        boolean clear = unit.episode == null
                && unit.cutWatts == 0
                && unit.delivery.isSure()
                && !unit.isSetAside()
                && !unit.hasFallenShort()
                && !unit.stalls.mayFallAsleep()
                && unit.link.reportSeconds() < unit.exam.dueSeconds();
        if (clear) {
            fromSeconds = unit.link.reportSeconds();
            untilSeconds = Math.min(fromSeconds + LONGEST_STEADY_RUN_SECONDS, unit.exam.dueSeconds());
            setpointWatts = watts;
            kindVersion = unit.stalls.version();
            leastTotalWatts = (float) -unit.stalls.headingBoundWatts(-1, watts != 0);
            mostTotalWatts = (float) unit.stalls.headingBoundWatts(1, watts != 0);
        }
    }

    void end() {
        untilSeconds = Double.NEGATIVE_INFINITY;
    }

    boolean hasBegun() {
        return untilSeconds > Double.NEGATIVE_INFINITY;
    }

    /** Whether a report that is heard at this time may go on with it. */
    boolean isOpenAt(double heardSeconds, Kind kind) {
        return heardSeconds < untilSeconds && kindVersion == kind.version();
    }

    /** Whether its setpoint has been in force up to the newest report, and each command since renews it in time. */
    boolean isHeld(TrackedUnit unit) {
        return hasBegun() && unit.commands.holdsOnly(setpointWatts, fromSeconds, unit.link.reportSeconds());
    }

    /** Whether its setpoint stays in force up to a time, if all goes as expected. */
    boolean lastsUntil(double seconds, SentCommands commands) {
        return commands.steadyWatts(fromSeconds, Math.max(fromSeconds, seconds)) == setpointWatts;
    }

    /** Whether a report shows nothing else. The unit's link, commands, register and charge have taken it. */
    boolean isBorneOutBy(ReportRow report, MeterRegister.News news, TrackedUnit unit) {
        if (!isOpenAt(unit.link.heardSeconds(), unit.kind) || report.getSetpointW() != setpointWatts) {
            return false;
        }
        double goalWatts = unit.response.gain() * setpointWatts;
        double totalWatts = unit.charge.baselineWatts() + goalWatts;
        return isHeld(unit)
                && !unit.link.isHeldUp()
                && !unit.withdrawn
                && unit.charge.allows(goalWatts)
                && unit.charge.allows(unit.watts)
                && totalWatts > leastTotalWatts
                && totalWatts < mostTotalWatts
                && !unit.register.isDisputedAt(unit.link.reportSeconds())
                && (news == MeterRegister.News.NONE
                        || (news == MeterRegister.News.FRESH
                                && unit.delivery.standsAt(report.getDeliveredW(), setpointWatts)));
    }

    double touch() {
        return fromSeconds + mostTotalWatts;
    }
}
