package tidewell.settlement.statement;

import static tidewell.protocol.Commanding.CLOCK_DRIFT;

import tidewell.settlement.segment.RecordLimits;

/**
 * The most that one unit may be paid. Records that are each possible may still claim the same seconds, or each the last
 * digit of a counter. So together they are held to what the ratings allow in the time that there was, and one digit.
 */
final class Allowance {
    private double claimedUntilMillis;
    private long largestSetpointWatts;
    private double leftWattMillis;

    /** The time before this command's proposal is no longer open to claims. */
    void skipTo(Command command) {
        double idleMillis = Math.max(0, (double) command.proposedMillis() - claimedUntilMillis);
        claimedUntilMillis += idleMillis;
        add(command, idleMillis);
    }

    /** Takes as much of this time as is left before the limit, and gives the most energy that may be paid for it. */
    long claim(Command command, long wantedMillis, long limitMillis) {
        double millis = Math.clamp((double) limitMillis - claimedUntilMillis, 0, (double) wantedMillis);
        claimedUntilMillis += millis * (1 - CLOCK_DRIFT);
        add(command, millis);
        return (long) Math.max(0, leftWattMillis);
    }

    /** What is spent beyond a claim is taken off the next. */
    void spend(long wattMillis) {
        leftWattMillis -= (double) wattMillis;
    }

    /** Of what was left unused, only the digit carries over. */
    private void add(Command command, double millis) {
        largestSetpointWatts = Math.max(largestSetpointWatts, Math.abs((long) command.setpointWatts()));
        leftWattMillis = Math.min(leftWattMillis, RecordLimits.COUNTER_STEP_WATT_MILLIS)
                + RecordLimits.mostWatts(command.spanWatts(), largestSetpointWatts) * millis;
    }
}
