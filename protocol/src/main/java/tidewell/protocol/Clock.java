package tidewell.protocol;

/** Time, as one process sees it. */
public interface Clock {
    /** Never goes back. Its origin is arbitrary, and differs for every process. */
    long nowMillis();

    /** UTC, for the record only: it may step, so no decision rests on it. */
    long wallMicros();
}
