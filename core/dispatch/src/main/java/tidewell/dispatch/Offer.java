package tidewell.dispatch;

/**
 * One attempt at a target, positive for upward regulation.
 *
 * @param ageMillis how long ago it was due
 * @param setpointId tells one IEC 104 setpoint from another with the same seq and value. 0 for an operator's own seq
 */
public record Offer(long seq, long targetWatts, long ageMillis, long setpointId) {
    public Offer(long seq, long targetWatts, long ageMillis) {
        this(seq, targetWatts, ageMillis, 0);
    }

    public Offer olderBy(long millis) {
        return new Offer(seq, targetWatts, ageMillis + millis, setpointId);
    }
}
