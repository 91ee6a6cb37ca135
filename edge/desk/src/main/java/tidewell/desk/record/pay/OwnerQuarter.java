package tidewell.desk.record.pay;

/**
 * A row of the owners' statement.
 *
 * @param offeredKwH what was available, without the minutes in which a unit did not follow
 * @param scheduledKwh up and down together
 */
public record OwnerQuarter(
        String owner,
        double offeredKwH,
        double unfollowedKwH,
        double upKwh,
        double downKwh,
        double scheduledKwh,
        long commands) {}
