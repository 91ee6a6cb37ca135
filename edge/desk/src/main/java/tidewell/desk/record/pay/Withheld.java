package tidewell.desk.record.pay;

/** An amount of one quarter-hour that goes to no owner, and bears no fee. */
public record Withheld(PoolQuarter quarter, Kind kind, long cents, Reason reason) {
    public enum Reason {
        DELIVERY_TOO_LOW,
        NOBODY_AVAILABLE,
        NOTHING_DELIVERED,
        NOTHING_SCHEDULED
    }
}
