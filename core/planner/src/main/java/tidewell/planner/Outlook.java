package tidewell.planner;

/** What can be said so far of one target. */
public sealed interface Outlook {
    /** The meters show that the pool's power reached the band in time. */
    record Met() implements Outlook {}

    /** Too early to say. Never the answer to a last call. */
    record Open() implements Outlook {}

    /** The target will not be met. */
    record Shortfall(long missingWatts, String cause) implements Outlook {}

    /** The target cannot be shown to be met. */
    record Unconfirmed(long doubtfulWatts, String cause) implements Outlook {}
}
