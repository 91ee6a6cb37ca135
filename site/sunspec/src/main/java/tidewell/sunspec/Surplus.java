package tidewell.sunspec;

import java.util.stream.DoubleStream;

/**
 * A heater may take up what its site exports, and give way to what it imports. That looks like a change of the house, and a
 * battery that followed it would feed it without end. So a change that answers a load is not followed, and is in doubt
 * until a rest. A load that goes unanswered at first shows that there is no such heater.
 */
final class Surplus {
    private static final long ANSWERS_WITHIN_MILLIS = 3_000;

    /** Most such changes are the house's own, and many pass before a rest is worth its cost. */
    private static final long REST_AFTER_MILLIS = 15_000;

    private double houseWatts = Double.NaN;
    private double setpointWatts;
    private double slackWatts;

    // The furthest setpoints that have been tried since the last rest.
    private double lowestWatts;
    private double highestWatts;

    private long answersUntilMillis = Long.MIN_VALUE;
    private long seenMillis;
    private long noneMillis;
    private double takenWatts;
    /** An answer that has not lasted yet. */
    private double takingWatts;

    void rested(double lastingHouseWatts, long nowMillis) {
        houseWatts = lastingHouseWatts;
        takenWatts = takingWatts = setpointWatts = lowestWatts = highestWatts = 0;
        answersUntilMillis = Long.MIN_VALUE;
        noneMillis = seenMillis = nowMillis;
    }

    /**
     * @param shownHouseWatts by the newest readings, whether that lasts or not
     * @param slackWatts less is noise, and less than {@code stepWatts} tells nothing
     */
    void loaded(
            double lastingHouseWatts,
            double shownHouseWatts,
            int setpointWatts,
            double slackWatts,
            double stepWatts,
            long nowMillis) {
        this.setpointWatts = setpointWatts;
        this.slackWatts = slackWatts;
        seenMillis = nowMillis;
        if (setpointWatts > highestWatts + stepWatts || setpointWatts < lowestWatts - stepWatts) {
            lowestWatts = Math.min(lowestWatts, setpointWatts);
            highestWatts = Math.max(highestWatts, setpointWatts);
            answersUntilMillis = nowMillis + ANSWERS_WITHIN_MILLIS;
        }
        double movedWatts = lastingHouseWatts - houseWatts;
        houseWatts = lastingHouseWatts;
        takenWatts += mayAnswer(movedWatts) ? movedWatts : -HouseSteps.within(-movedWatts, DoubleStream.of(takenWatts));
        takingWatts = mayAnswer(shownHouseWatts - houseWatts) ? shownHouseWatts - houseWatts : 0;
        if (Math.abs(takingWatts) > slackWatts) {
            answersUntilMillis = Math.max(answersUntilMillis, nowMillis + Delivery.FRESH_MILLIS);
        }
        if (Math.abs(takenWatts) > slackWatts) {
            // What has answered once has not been ruled out for any load.
            lowestWatts = highestWatts = 0;
            answersUntilMillis = nowMillis + ANSWERS_WITHIN_MILLIS;
        }
        noneMillis = Math.abs(takenWatts) > stepWatts ? noneMillis : nowMillis;
    }

    /** It takes no more than the load leaves it. */
    private boolean mayAnswer(double movedWatts) {
        return seenMillis <= answersUntilMillis
                && movedWatts * setpointWatts > 0
                && Math.abs(takenWatts + movedWatts) <= Math.abs(setpointWatts) + slackWatts;
    }

    /** The part of the house that may be there only because of the load. */
    double takenWatts() {
        return beyondNoise(takenWatts);
    }

    double doubtWatts() {
        return Math.abs(beyondNoise(takenWatts + takingWatts));
    }

    boolean needsARest() {
        return seenMillis - noneMillis > REST_AFTER_MILLIS;
    }

    private double beyondNoise(double watts) {
        return Math.abs(watts) > slackWatts ? watts : 0;
    }
}
