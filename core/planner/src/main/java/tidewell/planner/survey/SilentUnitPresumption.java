package tidewell.planner.survey;

import tidewell.planner.estimate.Schedule;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.Trajectory;

/**
 * What one unit that is out of reach is taken to do: follow the last command that reached it until that hold ends,
 * unless it has tripped. Scratch space.
 */
public final class SilentUnitPresumption {
    static final double SAME_END_SECONDS = 0.25;
    private static final double SPENT_NOISE_SHARE = 0.1;

    final Trajectory trajectory = new Trajectory();

    private double endSeconds;
    private double arrivesSeconds;
    private double heldWatts;
    private double wattsOnArrival;
    private boolean ordered;

    public void of(TrackedUnit unit, double nowSeconds) {
        Schedule schedule = trajectory.schedule;
        endSeconds = unit.commands.write(schedule, unit.cutSeconds, Double.POSITIVE_INFINITY);
        if (unit.presumedTripped) {
            schedule.clear();
        }
        unit.limit(trajectory);
        // A hold runs from its arrival, so one that reached a deaf unit late would outlast what is presumed.
        double waySeconds = unit.link.isDeaf() ? unit.link.slowestSeconds() : unit.link.latencySeconds();
        arrivesSeconds = nowSeconds + CommitTime.USUAL_SECONDS + waySeconds;
        heldWatts = schedule.wattsAt(nowSeconds + Survey.TAKES_EFFECT_SECONDS);
        wattsOnArrival = schedule.wattsAt(arrivesSeconds);
        ordered = unit.commands.newestWatts(arrivesSeconds) == wattsOnArrival
                && (wattsOnArrival == 0 || Math.abs(unit.commands.newestEndSeconds() - endSeconds) < SAME_END_SECONDS);
    }

    /** Whether all that the unit was told has run out, and what is left of its power is far below its meter's noise. */
    boolean isSpent(TrackedUnit unit, double nowSeconds) {
        if (!unit.link.everHeard() || unit.commands.allEndedSeconds(0) + unit.response.deadSeconds() > nowSeconds) {
            return false;
        }
        trajectory.span(unit.watts(), unit.link.reportSeconds(), nowSeconds);
        trajectory.moving(unit.wattsPerSecond());
        double leftWatts =
                Math.abs(unit.response.follow(trajectory)) + unit.response.coastWatts(trajectory.endWattsPerSecond());
        return leftWatts < SPENT_NOISE_SHARE * unit.response.noiseWatts();
    }

    /** The setpoint when a plan that is made now takes effect. */
    public double heldWatts() {
        return heldWatts;
    }

    /** When a command that is planned now would reach the unit. */
    public double arrivesSeconds() {
        return arrivesSeconds;
    }

    public double wattsOnArrival() {
        return wattsOnArrival;
    }

    public double endSeconds() {
        return endSeconds;
    }

    /** Whether the newest command asks for just this, so that it does not matter whether that one got through. */
    public boolean isOrdered() {
        return ordered;
    }
}
