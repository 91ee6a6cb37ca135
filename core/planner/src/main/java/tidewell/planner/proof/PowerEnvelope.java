package tidewell.planner.proof;

import static tidewell.planner.proof.ProofMargins.SLOWER;

import tidewell.planner.estimate.SentCommands;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.UnitResponse;

/**
 * The furthest that one unit's power may have gone since a report, whichever commands it obeyed, beyond what it may give
 * unasked. Unlike that, this ends with its holds, or its inverter's timer. Scratch space.
 */
final class PowerEnvelope {

    private static final double SETTLED_TAUS = 7;

    private final KnownCommands commands;
    private final ProofTicks ticks;

    private double upWatts;
    private double downWatts;
    private double furthestWatts;
    private double startSeconds;
    private double orderedSeconds;
    private double endSeconds;
    private double tauSeconds;
    private double rampWattsPerSecond;

    PowerEnvelope(KnownCommands commands, ProofTicks ticks) {
        this.commands = commands;
        this.ticks = ticks;
    }

    /** Until {@code doubtedUntilSeconds}, if not longer, the unit may be under a command that is not known here. */
    void of(TrackedUnit unit, double fromSeconds, double doubtedUntilSeconds) {
        double unknownUntilSeconds = Math.max(doubtedUntilSeconds, unknownUntilSeconds(unit, fromSeconds));
        UnitResponse response = unit.response;
        double orderedUntilSeconds = unit.commands.allEndedSeconds(unit.link.fenceSeconds());
        if (fromSeconds < unknownUntilSeconds) {
            upWatts = downWatts = unit.nameplateWatts;
            orderedUntilSeconds = Math.max(orderedUntilSeconds, unknownUntilSeconds);
        } else {
            double sinceSeconds = fromSeconds - response.deadSeconds() - response.deadDoubtSeconds();
            upWatts = Math.max(
                    Math.max(unit.watts(), unit.delivery.mostWatts()), unit.commands.furthestWatts(1, sinceSeconds));
            downWatts = Math.max(
                    -Math.min(unit.watts(), unit.delivery.leastWatts()), unit.commands.furthestWatts(-1, sinceSeconds));
        }
        if (unit.kept != null && fromSeconds < unit.kept.untilSeconds()) {
            upWatts = Math.max(upWatts, unit.kept.watts(1));
            downWatts = Math.max(downWatts, unit.kept.watts(-1));
        }
        bound(unit, fromSeconds, orderedUntilSeconds);
    }

    /** Goes on to what its inverter may keep after that, and says whether there is any. */
    boolean goOnToKept(TrackedUnit unit) {
        if (unit.kept == null || unit.kept.untilSeconds() <= orderedSeconds) {
            return false;
        }
        upWatts = unit.kept.watts(1);
        downWatts = unit.kept.watts(-1);
        bound(unit, endSeconds, unit.kept.untilSeconds());
        return true;
    }

    private void bound(TrackedUnit unit, double fromSeconds, double orderedUntilSeconds) {
        UnitResponse response = unit.response;
        startSeconds = fromSeconds;
        orderedSeconds = Math.max(fromSeconds, orderedUntilSeconds);
        upWatts = Math.max(0, upWatts - unit.unasked.lastingWatts(1));
        downWatts = Math.max(0, downWatts - unit.unasked.lastingWatts(-1));
        furthestWatts = Math.max(upWatts, downWatts);
        endSeconds = Math.max(
                fromSeconds, orderedUntilSeconds + SLOWER * response.deadSeconds() + unit.kind.jitterSeconds());
        tauSeconds = SLOWER * response.tauSeconds();
        rampWattsPerSecond = response.rampWattsPerSecond() * (1 / SLOWER);
    }

    /** Until when a unit may be under a command that was never known here, or that a seeming reboot made it forget. */
    private double unknownUntilSeconds(TrackedUnit unit, double fromSeconds) {
        double missedUntilSeconds =
                commands.missedSeconds() + 2 * unit.link.fenceSeconds() + SentCommands.LONGEST_RENEWAL_SECONDS;
        if (!unit.link.isTimed()) {
            return Math.max(missedUntilSeconds, unit.commands.forgottenUntilSeconds());
        }
        return fromSeconds < commands.missedSeconds() + unit.link.latencySeconds()
                ? missedUntilSeconds
                : Double.NEGATIVE_INFINITY;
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

    double startSeconds() {
        return startSeconds;
    }

    /** Until this time the bounds hold in full. */
    double endSeconds() {
        return endSeconds;
    }

    /** Adds what is left of the bounds from their end up to a time. */
    void fade(double toSeconds, ProofSums sums) {
        double restSeconds = endSeconds + furthestWatts / rampWattsPerSecond + SETTLED_TAUS * tauSeconds;
        for (long tick = ticks.after(endSeconds), last = ticks.upTo(Math.min(toSeconds, restSeconds));
                tick <= last;
                tick++) {
            double share = UnitResponse.approach(
                    1, 0, tick * ProofTicks.SECONDS - endSeconds, tauSeconds, rampWattsPerSecond / furthestWatts);
            sums.bound(tick, -share * downWatts, share * upWatts);
        }
    }
}
