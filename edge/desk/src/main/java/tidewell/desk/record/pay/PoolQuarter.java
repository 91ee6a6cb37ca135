package tidewell.desk.record.pay;

import java.time.OffsetDateTime;

/** A row of a pool's statement. Where no direction is named, energy is up and down together. */
public record PoolQuarter(
        OffsetDateTime start,
        double requestedUpKwh,
        double requestedDownKwh,
        double deliveredKwh,
        double shortfallKwh,
        double scheduledKwh,
        double requestedSeconds,
        double inBandSeconds) {
    /** A pool that was asked for nothing has missed nothing. */
    public double deliveryPct() {
        // To six decimals, so that 855 s of 900 are exactly 95%.
        return requestedSeconds == 0 ? 100 : Math.rint(1e8 * inBandSeconds / requestedSeconds) / 1e6;
    }
}
