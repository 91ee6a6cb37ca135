package tidewell.sunspec;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Turns a hybrid's DC battery power into its part of the AC power. The sun hides what is lost on the way, but it seldom
 * changes within the seconds of a step of the battery, so such steps show it.
 */
final class Losses {
    private static final double LEAST_SHARE = 0.02;
    private static final double MOST_SHARE = 0.09;
    /** A step that shows a share further beyond those had a change of the sun in it, or registers of different ages. */
    private static final double SLACK_SHARE = 0.02;

    private static final double LEAST_STEP_OF_RATING = 0.05;
    /** Three seconds' worth. */
    private static final int READINGS_APART = 30;

    private static final int STEPS_KEPT = 101;

    private record Pair(double acWatts, double dcWatts) {}

    private final Deque<Pair> readings = new ArrayDeque<>();
    private final Deque<Double> shares = new ArrayDeque<>();
    private double share = LEAST_SHARE;

    /** As much of the AC power as the DC power can account for, which is all of it at night. */
    double batteryWatts(double acWatts, double dcWatts, double ratedWatts, boolean sunShown) {
        learn(new Pair(acWatts, dcWatts), ratedWatts);
        double size = Math.abs(dcWatts);
        return Math.clamp(
                acWatts, dcWatts - MOST_SHARE * size, dcWatts - (sunShown || isSunny() ? share : LEAST_SHARE) * size);
    }

    /** Only the sun makes AC power exceed the battery's for long. Without it the AC meter knows better than any share. */
    private boolean isSunny() {
        return 2
                        * readings.stream()
                                .filter(each -> each.acWatts() > each.dcWatts())
                                .count()
                > readings.size();
    }

    double share() {
        return share;
    }

    private void learn(Pair now, double ratedWatts) {
        readings.add(now);
        Pair before = readings.size() > READINGS_APART ? readings.removeFirst() : readings.getFirst();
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
