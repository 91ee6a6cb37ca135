package tidewell.modbus;

import tidewell.agent.Agent;

/**
 * Running totals of the energy that is claimed, and of the most by which that can be off. They are summed from readings,
 * since a device's counters are in watt-hours at best, and one of those is 1,800 W over a 2 s record.
 */
final class EnergyTotals {
    private double joules;
    private double doubtJoules;
    private double claimedWatts;
    private double doubtWatts;
    private double unreadWatts;
    private long claimedMillis;

    /** @param unreadWatts what the battery may give if no further reading comes, until its setpoint runs out */
    void claim(double watts, double doubtWatts, double unreadWatts, long nowMillis) {
        joules = joules(nowMillis);
        doubtJoules = doubtJoules(nowMillis);
        claimedMillis = nowMillis;
        claimedWatts = watts;
        this.doubtWatts = doubtWatts;
        this.unreadWatts = unreadWatts;
    }

    /** Of what was claimed before. */
    void doubt(double moreJoules) {
        doubtJoules += moreJoules;
    }

    /** The setpoint has not run out since the last reading, so its doubt goes on. */
    double outlastedJoules(long nowMillis) {
        return unreadWatts
                * Math.max(0, nowMillis - claimedMillis - Delivery.FRESH_MILLIS - Agent.MAX_HOLD_MILLIS)
                / 1_000;
    }

    double joules(long nowMillis) {
        return joules + claimedWatts * Math.min(nowMillis - claimedMillis, Delivery.FRESH_MILLIS) / 1_000;
    }

    double doubtJoules(long nowMillis) {
        long freshMillis = Math.min(nowMillis - claimedMillis, Delivery.FRESH_MILLIS);
        long unreadMillis = Math.min(nowMillis - claimedMillis - freshMillis, Agent.MAX_HOLD_MILLIS);
        return doubtJoules + (doubtWatts * freshMillis + unreadWatts * unreadMillis) / 1_000;
    }
}
