package tidewell.modbus;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import tidewell.agent.Agent;

/** The highest power that a register has shown for longer than one wrong refresh lasts. */
final class Peak {
    private static final long READINGS = Delivery.ASTRAY_MILLIS / Agent.LOOK_PERIOD_MILLIS;

    private final Deque<Double> latest = new ArrayDeque<>();
    private double watts = Double.NEGATIVE_INFINITY;

    double with(double shownWatts) {
        latest.add(shownWatts);
        if (latest.size() == READINGS) {
            watts = Math.max(watts, Collections.min(latest));
            latest.removeFirst();
        }
        return watts;
    }

    void clear() {
        latest.clear();
        watts = Double.NEGATIVE_INFINITY;
    }
}
