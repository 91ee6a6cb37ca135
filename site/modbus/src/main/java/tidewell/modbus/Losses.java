package tidewell.modbus;

import java.util.ArrayDeque;
import java.util.Deque;
import tidewell.modbus.driver.BatteryReading;

/**
 * Turns a hybrid's DC battery power into its part of the AC power. The sun hides what is lost on the way, but it seldom
 * changes within the seconds of a step of the battery, so such steps show it.
 */
final class Losses {
    private static final double LEAST_SHARE = 0.02;
    static final double MOST_SHARE = 0.09;
    /** A step that shows a share further beyond those had a change of the sun in it, or registers of different ages. */
    private static final double SLACK_SHARE = 0.02;

    private static final double LEAST_STEP_OF_RATING = 0.05;
    /** Three seconds' worth. */
    private static final int READINGS_APART = 30;

    private static final int STEPS_KEPT = 101;

    /** The sun may be this many times what the least loss leaves of it. */
    private static final double SUN_MARGIN = 2;

    private final Deque<BatteryReading> readings = new ArrayDeque<>();
    private final Deque<Double> shares = new ArrayDeque<>();
    private final Median lately = new Median(READINGS_APART + 1);
    private double share = LEAST_SHARE;
    private double latelySunWatts;

    void see(BatteryReading reading, double ratedWatts) {
        learn(reading, ratedWatts);
        latelySunWatts = lately.with(leastSunWatts(reading)).orElse(0);
    }

    /**
     * Without sun the AC meter knows better than any share. A weak sun shows only while the battery loses less than it
     * gives, so what it showed beside the baseline counts too. Both must be split alike, or it would pass for delivery.
     */
    double batteryWatts(BatteryReading reading, BatteryReading atRest) {
        if (readings.isEmpty()) {
            return reading.acWatts();
        }
        double mostSunWatts = SUN_MARGIN * Math.max(latelySunWatts, leastSunWatts(atRest));
        double byShareWatts = lessLosses(reading, share);
        if (reading.otherWatts() < 0) {
            return byShareWatts;
        }
        double watts =
                reading.otherWatts() > 0 ? byShareWatts : Math.max(byShareWatts, reading.acWatts() - mostSunWatts);
        return Math.clamp(
                Math.min(watts, reading.acWatts()), lessLosses(reading, MOST_SHARE), lessLosses(reading, LEAST_SHARE));
    }

    /** How far that split may be off. There is none to make while the other ports show nothing. */
    double doubtWatts(BatteryReading reading, BatteryReading atRest) {
        double watts = batteryWatts(reading, atRest);
        if (reading.otherWatts() == 0 && watts == reading.acWatts()) {
            return 0;
        }
        return Math.max(watts - lessLosses(reading, MOST_SHARE), lessLosses(reading, LEAST_SHARE) - watts);
    }

    private static double leastSunWatts(BatteryReading reading) {
        return Math.max(0, reading.acWatts() - lessLosses(reading, LEAST_SHARE));
    }

    private static double lessLosses(BatteryReading reading, double share) {
        return reading.dcWatts() - share * Math.abs(reading.dcWatts());
    }

    private void learn(BatteryReading now, double ratedWatts) {
        readings.add(now);
        BatteryReading before = readings.size() > READINGS_APART ? readings.removeFirst() : readings.getFirst();
        double stepWatts = Math.abs(now.dcWatts()) - Math.abs(before.dcWatts());
        double shown = (now.dcWatts() - before.dcWatts() - (now.acWatts() - before.acWatts())) / stepWatts;
        if (Math.abs(stepWatts) >= LEAST_STEP_OF_RATING * ratedWatts
                && shown >= LEAST_SHARE - SLACK_SHARE
                && shown <= MOST_SHARE + SLACK_SHARE) {
            shares.add(Math.clamp(shown, LEAST_SHARE, MOST_SHARE));
            if (shares.size() > STEPS_KEPT) {
                shares.removeFirst();
            }
            share = shares.stream().sorted().skip(shares.size() / 2).findFirst().orElseThrow();
        }
    }
}
