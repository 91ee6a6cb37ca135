package tidewell.planner.model;

/** What can be said so far of one target. */
public sealed interface Outlook {
    /** A reading under no command counts once it has stood for so long. Until then a new or woken node knows no size. */
    int FIRST_READINGS_MILLIS = 3_500;

    /**
     * The meters show that the pool's power reached the band in time.
     *
     * @param unheardWatts the nameplates of the units that had no reading then, and are taken to have given no power of their own
     */
    record Met(long unheardWatts) implements Outlook {
        public Met() {
            this(0);
        }
    }

    /** Not on track yet, and too early to say more. Never the answer to a last call. */
    record Open() implements Outlook {}

    /** Its readings stay outside the band, though not by more than they may err. That is an alarm, whatever was estimated. */
    record ReadOff(ShortfallSize size) implements Outlook {
        public Unconfirmed asDoubt() {
            return new Unconfirmed(size, "by the meters, the pool did not get there by the deadline", false);
        }
    }

    /** The target will not be met. */
    record Shortfall(ShortfallSize size, String cause) implements Outlook {
        public Shortfall(long missingWatts, String cause) {
            this(ShortfallSize.exactly(missingWatts, 0), cause);
        }

        public long missingWatts() {
            return size.watts();
        }
    }

    /**
     * The target cannot be shown to be met.
     *
     * @param onTrack by the estimate it is, so this is no alarm
     */
    record Unconfirmed(ShortfallSize size, String cause, boolean onTrack) implements Outlook {
        public Unconfirmed(long doubtfulWatts, String cause, boolean onTrack) {
            this(ShortfallSize.exactly(doubtfulWatts, 0), cause, onTrack);
        }

        public Unconfirmed(long doubtfulWatts, String cause) {
            this(doubtfulWatts, cause, false);
        }

        /** Of a node that has had less than {@link #FIRST_READINGS_MILLIS}. */
        public static Unconfirmed tooSoon(boolean onTrack) {
            return new Unconfirmed(
                    0, "the node has just started or woken, and has too few readings of its own", onTrack);
        }

        public long doubtfulWatts() {
            return size.watts();
        }

        public boolean awaitingMeters() {
            return onTrack;
        }
    }
}
