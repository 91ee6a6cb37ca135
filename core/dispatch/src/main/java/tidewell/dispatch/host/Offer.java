package tidewell.dispatch.host;

import java.util.Locale;
import java.util.Optional;
import tidewell.protocol.log.PoolSettings;

/**
 * One attempt at a target, positive for upward regulation.
 *
 * @param ageMillis how long ago it was due
 * @param setpointId tells one IEC 104 setpoint from another with the same seq and value. It is above 0, or one of the constants
 * @param slackMillis how much later it was most likely due than its deadline assumes. Only the record uses that
 * @param reading which of the pool's signs and addresses it was read by, counted from 1, or 0 if that is not known
 * @param lifeMillis from this age on its sender counts on its not being taken, whatever the pool's deadline is by then. 0 if none
 */
public record Offer(
        long seq, long targetWatts, long ageMillis, long setpointId, long slackMillis, long reading, int lifeMillis) {
    /** Only in the log: an epoch that follows no target, or a target that 0.4.0 stored, whichever way it came. */
    public static final long UNKNOWN_ORIGIN = 0;

    /** It came over HTTP, with the operator's own seq. */
    public static final long OWN_SEQ = -1;

    /** A target past this many times the sold power is a mistake of units, not a request. */
    private static final int MAX_TIMES_SOLD = 10;

    public Offer(long seq, long targetWatts, long ageMillis) {
        this(seq, targetWatts, ageMillis, OWN_SEQ);
    }

    public Offer(long seq, long targetWatts, long ageMillis, long setpointId) {
        this(seq, targetWatts, ageMillis, setpointId, 0, 0, 0);
    }

    /** Its sign, and for IEC 104 its pool, were worked out from this node's copy of the settings, which may be older or newer than the log's. */
    public Offer readBy(PoolSettings pool) {
        return new Offer(seq, targetWatts, ageMillis, setpointId, slackMillis, readingOf(pool), lifeMillis);
    }

    public Offer livingFor(int millis) {
        return new Offer(seq, targetWatts, ageMillis, setpointId, slackMillis, reading, millis);
    }

    boolean wasMisread(PoolSettings current) {
        return reading > 0 && reading != readingOf(current);
    }

    private static long readingOf(PoolSettings pool) {
        return pool.getReadingChanges() + 1L;
    }

    /** Why this value makes no sense for the pool, if it does not. */
    public static Optional<String> absurdity(long watts, PoolSettings pool) {
        return Math.abs((double) watts) > (double) MAX_TIMES_SOLD * pool.getSoldW()
                ? Optional.of(String.format(
                        Locale.ROOT,
                        "target_kw is %.0f, over %d times the %.0f kW that the pool sold: send kilowatts, not watts",
                        watts / 1e3,
                        MAX_TIMES_SOLD,
                        pool.getSoldW() / 1e3))
                : Optional.empty();
    }

    /** Whether two attempts with the same seq and value, and these ids, may be at one target. */
    public static boolean mayBeOne(long earlierId, long laterId) {
        return laterId == OWN_SEQ || earlierId == laterId;
    }

    Offer withSeq(long other) {
        return new Offer(other, targetWatts, ageMillis, setpointId, slackMillis, reading, lifeMillis);
    }

    public Offer olderBy(long millis) {
        return new Offer(seq, targetWatts, ageMillis + millis, setpointId, slackMillis, reading, lifeMillis);
    }

    /** It has come from another node, whose wall clock is believed only within the longest that the way can have taken. */
    public Offer afterWayOfAtMost(long mostMillis, long sentMicros, long nowMicros) {
        long doubtMillis = Math.clamp(mostMillis - (nowMicros - sentMicros) / 1_000, 0, Math.max(0, mostMillis));
        return likelyLaterBy(doubtMillis);
    }

    /** So much of the age that its deadline goes by is only presumed. */
    public Offer likelyLaterBy(long millis) {
        return new Offer(seq, targetWatts, ageMillis, setpointId, slackMillis + millis, reading, lifeMillis);
    }
}
