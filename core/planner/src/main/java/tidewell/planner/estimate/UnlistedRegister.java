package tidewell.planner.estimate;

import static tidewell.planner.tuning.EstimateTuning.NOISE_DEVIATIONS;

/**
 * What a proof allows for a register with no enrolled lag. Only its readings say how late it is, and whether it shows means or
 * samples. See journal/bugs/N184-a-lag-shown-by-the-reading-itself.md.
 */
final class UnlistedRegister {
    /** A shorter dead time hides no more of a meter's lag than a proof allows for anyway. */
    private static final double SUSPECT_DEAD_SECONDS = 0.5;

    private UnlistedRegister() {}

    static boolean metersFor(TrackedUnit unit) {
        return unit.register.spanSeconds() > 0 && unit.register.lagSeconds() == 0;
    }

    /** The response's own doubt explains no surprise here, since it takes the register for a prompt mean. */
    static boolean isUnexplained(TrackedUnit unit, double surpriseWatts) {
        return Math.abs(surpriseWatts) > NOISE_DEVIATIONS * unit.response.noiseWatts() + unit.register.stepWatts();
    }

    /**
     * Whether the response has power beyond all that the unit was told, at this reading or the last. A late sample passes for the
     * mean of a response that rings, and then causes no surprise.
     */
    static boolean overshoots(TrackedUnit unit, Schedule told, double fromWatts, double fromSeconds) {
        return isBeyondOrders(unit, told, fromWatts, fromSeconds, fromSeconds)
                || isBeyondOrders(unit, told, unit.delivery.watts(), fromSeconds, unit.delivery.seconds());
    }

    private static boolean isBeyondOrders(
            TrackedUnit unit, Schedule told, double watts, double fromSeconds, double toSeconds) {
        double lowWatts = unit.response.gain() * furthestToldWatts(unit, told, -1, fromSeconds, toSeconds);
        double highWatts = unit.response.gain() * furthestToldWatts(unit, told, 1, fromSeconds, toSeconds);
        return isUnexplained(unit, watts - Math.clamp(watts, lowWatts, highWatts));
    }

    /** Its lag passes for a dead time, so power may have moved as soon as it was told. */
    static void allowLag(
            TrackedUnit unit, Trajectory trajectory, double sinceSeconds, double atSeconds, Evidence evidence) {
        if (longestDeadSeconds(unit) <= SUSPECT_DEAD_SECONDS) {
            return;
        }
        unit.writePast(trajectory);
        Schedule told = trajectory.schedule;
        double deadSeconds = unit.response.deadSeconds();
        double likelySeconds = deadSeconds > SUSPECT_DEAD_SECONDS ? deadSeconds + unit.response.tauSeconds() : 0;
        double lateSeconds = longestDeadSeconds(unit) + unit.response.tauSeconds();
        for (int step = told.stepAt(sinceSeconds - lateSeconds); told.untilSeconds(step) < atSeconds; step++) {
            double upWatts = Math.max(0, told.watts(step + 1) - told.watts(step));
            double downWatts = Math.max(0, told.watts(step) - told.watts(step + 1));
            double fromSeconds = Math.max(sinceSeconds, told.untilSeconds(step));
            double toSeconds = Math.min(atSeconds, told.untilSeconds(step) + likelySeconds);
            evidence.bounded(-downWatts, upWatts, fromSeconds, toSeconds);
            evidence.unsure(upWatts, downWatts, fromSeconds, toSeconds);
            // A lag that the readings only fail to rule out is not common to a pool's units.
            evidence.scattered(
                    upWatts + downWatts,
                    Math.max(fromSeconds, toSeconds),
                    Math.min(atSeconds, told.untilSeconds(step) + lateSeconds));
        }
    }

    /** The response has missed at one end, so since the last reading power may have been at anything that the unit was told. */
    static void allowAnyCourse(
            TrackedUnit unit, Schedule told, double fromWatts, double fromSeconds, Evidence evidence) {
        double atSeconds = unit.delivery.seconds();
        double watts = unit.delivery.watts();
        double lowWatts =
                Math.min(Math.min(fromWatts, watts), furthestToldWatts(unit, told, -1, fromSeconds, atSeconds));
        double highWatts =
                Math.max(Math.max(fromWatts, watts), furthestToldWatts(unit, told, 1, fromSeconds, atSeconds));
        evidence.scattered(highWatts - lowWatts, fromSeconds, atSeconds);
    }

    /** In the direction of the sign, of the setpoints that it may have followed between two readings. */
    private static double furthestToldWatts(
            TrackedUnit unit, Schedule told, int sign, double fromSeconds, double toSeconds) {
        int last = told.stepAt(toSeconds);
        double watts = sign * told.watts(last);
        for (int step = told.stepAt(fromSeconds - longestDeadSeconds(unit)); step < last; step++) {
            watts = Math.max(watts, sign * told.watts(step));
        }
        return sign * watts;
    }

    /** A meter that only seems to be a register may just repeat itself, so only a dead time that it has shown counts. */
    private static double longestDeadSeconds(TrackedUnit unit) {
        return unit.response.deadSeconds() + (unit.register.isSpanAssumed() ? 0 : unit.response.deadDoubtSeconds());
    }
}
