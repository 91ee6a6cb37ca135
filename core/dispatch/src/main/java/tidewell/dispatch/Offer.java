package tidewell.dispatch;

/** One attempt at a target, positive for upward regulation. {@code ageMillis} is how long ago it was due. */
public record Offer(long seq, long targetWatts, long ageMillis) {
    public Offer olderBy(long millis) {
        return new Offer(seq, targetWatts, ageMillis + millis);
    }
}
