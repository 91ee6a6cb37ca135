package tidewell.drill.support;

import tidewell.checker.Rules;
import tidewell.scenario.Event;
import tidewell.scenario.Scenario;

/** A scenario on the wall clock. */
public record Timetable(Scenario scenario, long zeroMicros) {
    public long at(double seconds) {
        return zeroMicros + Rules.micros(seconds);
    }

    public double secondsNow() {
        return (double) (WallClock.nowMicros() - zeroMicros) / Rules.SECOND_MICROS;
    }

    /** When all events end: at the last deadline, unless an event is still to start. */
    public double endSeconds() {
        return scenario.events().stream()
                .mapToDouble(Event::atSeconds)
                .reduce(scenario.lastDeadlineSeconds(), Math::max);
    }

    public long startMicros(Event event) {
        return at(event.atSeconds());
    }

    public long endMicros(Event event) {
        return endMicros(event, 0);
    }

    /** An event that started late keeps its length. */
    public long endMicros(Event event, long lateMicros) {
        double lateSeconds = (double) lateMicros / Rules.SECOND_MICROS;
        return at(Math.min(event.endSeconds() + lateSeconds, endSeconds()));
    }
}
