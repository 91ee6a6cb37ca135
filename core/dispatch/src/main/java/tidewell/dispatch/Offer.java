package tidewell.dispatch;

/**
 * One attempt at a target, positive for upward regulation.
 *
 * @param ageMillis how long ago it was due
 * @param setpointId tells one IEC 104 setpoint from another with the same seq and value. It is above 0, or one of the constants
 */
public record Offer(long seq, long targetWatts, long ageMillis, long setpointId) {
    /** Release 0.4.0 neither sends nor logs an id, whichever way a target came. */
    public static final long UNKNOWN_ORIGIN = 0;

    /** It came over HTTP, with the operator's own seq. */
    public static final long OWN_SEQ = -1;

    public Offer(long seq, long targetWatts, long ageMillis) {
        this(seq, targetWatts, ageMillis, UNKNOWN_ORIGIN);
    }

    /** Whether two attempts with the same seq and value, and these ids, may be at one target. */
    static boolean mayBeOne(long earlierId, long laterId) {
        return laterId <= UNKNOWN_ORIGIN || earlierId == UNKNOWN_ORIGIN || earlierId == laterId;
    }

    public Offer olderBy(long millis) {
        return new Offer(seq, targetWatts, ageMillis + millis, setpointId);
    }
}
