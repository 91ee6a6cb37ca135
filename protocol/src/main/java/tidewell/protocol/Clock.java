package tidewell.protocol;

import java.time.Duration;

/** Time, as one process sees it. */
public interface Clock {
    /** Never goes back. Its origin is arbitrary, and differs for every process. */
    long nowMillis();

    /** UTC, for the record only: it may step, so no decision of dispatch rests on it. */
    long wallMicros();

    default long wallSeconds() {
        return Math.floorDiv(wallMicros(), 1_000_000);
    }

    /** How far most machines' clocks are ahead of {@link #wallMicros}, since they stepped. Zero if they have not. */
    default Duration leap() {
        return Duration.ZERO;
    }

    default Trust wallTrust() {
        return Trust.ALONE;
    }

    /** Whether what {@link #wallMicros} dates now must say that its time may be wrong. */
    default boolean isInDoubt() {
        return wallTrust() == Trust.DISPUTED;
    }

    /** What stands behind {@link #wallMicros}. */
    enum Trust {
        /** The clocks of most machines that could be asked, and at least two. */
        CONFIRMED,
        /** One machine's clock, which has kept pace with the time that has passed. */
        ALONE,
        /** Clocks disagree with each other, or with the time that has passed, and nothing shows which is right. */
        DISPUTED
    }
}
