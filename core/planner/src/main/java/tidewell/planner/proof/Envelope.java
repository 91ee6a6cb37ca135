package tidewell.planner.proof;

import tidewell.planner.estimate.Response;
import tidewell.planner.estimate.TrackedUnit;

/** The furthest that one unit's power may have gone since a report, whichever commands it obeyed. Scratch space. */
final class Envelope {
    /** A unit may settle this much slower than was learned. */
    private static final double SLOWER = 1.25;

    private static final double SETTLED_TAUS = 7;

    private double upWatts;
    private double downWatts;
    private double furthestWatts;
    private double endSeconds;
    private double tauSeconds;
    private double rampWattsPerSecond;

    /** Until {@code unknownUntilSeconds} the unit may be under a command that is not among its commands. */
    void of(TrackedUnit unit, double fromSeconds, double unknownUntilSeconds) {
        Response response = unit.response;
        double orderedUntilSeconds = unit.commands.allEndedSeconds(unit.link.fenceSeconds());
        if (fromSeconds < unknownUntilSeconds) {
            upWatts = downWatts = unit.nameplateWatts;
            orderedUntilSeconds = Math.max(orderedUntilSeconds, unknownUntilSeconds);
        } else {
            double sinceSeconds = fromSeconds - response.deadSeconds();
            upWatts = Math.max(unit.mostWatts(), unit.commands.furthestWatts(1, sinceSeconds));
            downWatts = Math.max(-unit.leastWatts(), unit.commands.furthestWatts(-1, sinceSeconds));
        }
        furthestWatts = Math.max(upWatts, downWatts);
        endSeconds = Math.max(fromSeconds, orderedUntilSeconds + SLOWER * response.deadSeconds());
        tauSeconds = SLOWER * response.tauSeconds();
        rampWattsPerSecond = response.rampWattsPerSecond() * (1 / SLOWER);
    }

    boolean isEmpty() {
        return furthestWatts == 0;
    }

    double leastWatts() {
        return -downWatts;
    }

    double mostWatts() {
        return upWatts;
    }

    /** Until this time the bounds hold in full. */
    double endSeconds() {
        return endSeconds;
    }

    /** From this time on power is zero. */
    double restSeconds() {
        return endSeconds + furthestWatts / rampWattsPerSecond + SETTLED_TAUS * tauSeconds;
    }

    /** The share of the bounds that is left at a time after their end. */
    double share(double atSeconds) {
        return Response.approach(1, 0, atSeconds - endSeconds, tauSeconds, rampWattsPerSecond / furthestWatts);
    }
}
