package tidewell.planner.slow;

import java.util.ArrayList;
import java.util.List;
import tidewell.planner.estimate.Lesson;

/**
 * The best guess of one slow unit's power. Nothing shows when a setpoint lands, so each change counts as a ramp over all the time
 * that it may take. It steers, and proves nothing.
 */
final class SlowPower {
    /** More changes than a unit has within the time that one reading can span. */
    private static final int MOST_CHANGES = 8;

    private record Change(double atSeconds, int formerSetpointWatts, double byWatts) {}

    /** The lowest and the highest of some setpoints. */
    record Span(int lowWatts, int highWatts) {}

    private final List<Change> changes = new ArrayList<>();
    private int setpointWatts;
    private double settledWatts;

    /** The share of a setpoint that its readings have shown. */
    private double gain = 1;

    /** Every change since then is in the list. */
    private double listedFromSeconds = Double.POSITIVE_INFINITY;

    /** The one that its agent is believed to follow. */
    int setpointWatts() {
        return setpointWatts;
    }

    /** Once every change has landed. */
    double settledWatts() {
        return settledWatts;
    }

    double gain() {
        return gain;
    }

    double changedSeconds() {
        return changes.isEmpty() ? Double.NEGATIVE_INFINITY : changes.getLast().atSeconds;
    }

    void watchedFrom(double seconds) {
        listedFromSeconds = listedFromSeconds == Double.POSITIVE_INFINITY ? seconds : listedFromSeconds;
    }

    /** Some planner has had a report of it. */
    boolean isWatched() {
        return listedFromSeconds < Double.POSITIVE_INFINITY;
    }

    boolean isListedFrom(double seconds) {
        return listedFromSeconds <= seconds;
    }

    void change(int watts, double atSeconds) {
        if (changes.size() == MOST_CHANGES) {
            listedFromSeconds = changes.removeFirst().atSeconds;
        }
        changes.add(new Change(Math.max(atSeconds, changedSeconds()), setpointWatts, gain * watts - settledWatts));
        setpointWatts = watts;
        settledWatts = gain * watts;
    }

    /** The last change may never have reached its agent. The pool errs low, so one that took load off has not happened. */
    void doubtLastChange() {
        if (!changes.isEmpty() && Math.abs(changes.getLast().formerSetpointWatts) > Math.abs(setpointWatts)) {
            Change last = changes.removeLast();
            setpointWatts = last.formerSetpointWatts;
            settledWatts -= last.byWatts;
        }
    }

    /** It may have had this setpoint since before anything that is known here. */
    void presume(int watts) {
        setpointWatts = watts;
        settledWatts = gain * watts;
    }

    /** Its meter has shown this of the setpoint that it has. */
    void read(double watts) {
        settledWatts = watts;
    }

    void learnGain(double share) {
        gain = share;
    }

    double wattsAt(double seconds, double landingSeconds) {
        double watts = settledWatts;
        for (int i = changes.size() - 1; i >= 0 && changes.get(i).atSeconds + landingSeconds > seconds; i--) {
            Change change = changes.get(i);
            watts -= change.byWatts * Math.min(1, 1 - (seconds - change.atSeconds) / landingSeconds);
        }
        return watts;
    }

    /** Of those that its agent has had since a time. */
    Span setpointsSince(double seconds) {
        int lowWatts = setpointWatts;
        int highWatts = setpointWatts;
        for (int i = changes.size() - 1; i >= 0 && changes.get(i).atSeconds > seconds; i--) {
            lowWatts = Math.min(lowWatts, changes.get(i).formerSetpointWatts);
            highWatts = Math.max(highWatts, changes.get(i).formerSetpointWatts);
        }
        return new Span(lowWatts, highWatts);
    }

    void recall(Lesson lesson) {
        setpointWatts = lesson.whole(setpointWatts);
        settledWatts = lesson.wide(settledWatts);
        gain = lesson.wide(gain);
        listedFromSeconds = lesson.time(listedFromSeconds);
        List<Change> had = List.copyOf(changes);
        changes.clear();
        for (int i = 0, count = lesson.count(had.size()); i < count; i++) {
            Change change = i < had.size() ? had.get(i) : new Change(0, 0, 0);
            changes.add(new Change(
                    lesson.time(change.atSeconds),
                    lesson.whole(change.formerSetpointWatts),
                    lesson.wide(change.byWatts)));
        }
    }
}
