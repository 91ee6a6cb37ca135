package tidewell.planner;

/** What can be said so far of one target. */
public sealed interface Outlook {
    /** The meters show that the pool's power reached the band in time. */
    record Met() implements Outlook {}

    /** Too early to say. Never the answer to a last call. */
    record Open() implements Outlook {}

    /** The target will not be met. */
    record Shortfall(long missingWatts, String cause) implements Outlook {}

    /**
     * The target cannot be shown to be met.
     *
     * @param awaitingMeters readings that are still to come are expected to show it
     */
    record Unconfirmed(long doubtfulWatts, String cause, boolean awaitingMeters) implements Outlook {
        public Unconfirmed(long doubtfulWatts, String cause) {
            this(doubtfulWatts, cause, false);
        }
    }
}
