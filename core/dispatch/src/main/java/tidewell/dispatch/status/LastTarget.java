package tidewell.dispatch.status;

/**
 * A pool's last target, for a protocol that has no seq of its own.
 *
 * @param seq to count on from. It is {@link #NO_SEQ} before the first, and where the last leaves no room, since the pool then takes any
 * @param followed the pool is steering to all of it
 * @param setpointId see {@code Offer}
 * @param loggedForMillis it, or the newest order after it, has been in the log for at least this long. A repeat of a setpoint does not count anew
 */
public record LastTarget(
        long seq, long watts, long ageMillis, boolean followed, long setpointId, long loggedForMillis) {
    public static final long NO_SEQ = -1;
}
