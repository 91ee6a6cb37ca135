package tidewell.agent;

import tidewell.protocol.unit.ReportOrBuilder;

/** Notices a loss that the pool should hear of before the unit's next turn: the inverter is out, or a limit or the power falls all at once. */
final class LossWatch {
    /** A limit that tapers with the charge keeps far more than this from one look to the next. */
    private static final double KEPT_LIMIT_SHARE = 0.8;

    private static final double REACHED_SHARE = 0.75;
    private static final double LOST_SHARE = 0.5;
    /** Less may be a meter's noise, or an inverter's dead band. */
    private static final int LEAST_WATTS = 200;

    private int dischargeLimitWatts;
    private int chargeLimitWatts;
    private int deliveredWatts;
    private boolean withdrawn = true;
    private boolean untold;
    private long freeMillis = Long.MIN_VALUE;

    void see(ReportOrBuilder now, int setpointWatts) {
        untold |= now.getWithdrawn() && !withdrawn;
        withdrawn = now.getWithdrawn();
        if (now.hasDischargeLimitW()) {
            untold |= fell(dischargeLimitWatts, now.getDischargeLimitW());
            dischargeLimitWatts = now.getDischargeLimitW();
        }
        if (now.hasChargeLimitW()) {
            untold |= fell(chargeLimitWatts, now.getChargeLimitW());
            chargeLimitWatts = now.getChargeLimitW();
        }
        if (now.hasDeliveredW()) {
            untold |= Math.abs(setpointWatts) >= LEAST_WATTS
                    && (double) deliveredWatts / setpointWatts >= REACHED_SHARE
                    && (double) now.getDeliveredW() / setpointWatts < LOST_SHARE;
            deliveredWatts = now.getDeliveredW();
        }
    }

    /** Says whether to report now. A loss that follows another too soon waits. */
    boolean takeTurn(long nowMillis) {
        if (!untold || nowMillis < freeMillis) {
            return false;
        }
        freeMillis = nowMillis + Agent.OUT_OF_TURN_PERIOD_MILLIS;
        return true;
    }

    void told() {
        untold = false;
    }

    private static boolean fell(int fromWatts, int toWatts) {
        return toWatts < KEPT_LIMIT_SHARE * fromWatts && fromWatts - toWatts >= LEAST_WATTS;
    }
}
