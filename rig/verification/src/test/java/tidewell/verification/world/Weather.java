package tidewell.verification.world;

/**
 * How a network treats messages. Each is delayed on its own, so they pass each other.
 *
 * @param stragglers the share of messages that take seconds
 */
public record Weather(long leastMicros, long mostMicros, double loss, double repeats, double stragglers) {
    public static final Weather LAN = new Weather(200, 400, 0, 0, 0);
    public static final Weather SILENCE = new Weather(0, 1, 1, 0, 0);

    private static final long MAX_STRAGGLE_MICROS = 8_000_000;

    public static Weather slow(long roundTripMillis) {
        return new Weather(500 * roundTripMillis, 500 * roundTripMillis + 200, 0, 0, 0);
    }

    public static Weather storm(Timeline timeline) {
        var random = timeline.random();
        return new Weather(
                200,
                timeline.spread(1_000, 400_000),
                random.nextDouble(0.3),
                random.nextDouble(0.2),
                random.nextDouble(0.05));
    }

    public void carry(Timeline timeline, long sentMicros, Runnable arrival) {
        int copies = timeline.chance(loss) ? 0 : timeline.chance(repeats) ? 2 : 1;
        for (int i = 0; i < copies; i++) {
            long most = timeline.chance(stragglers) ? MAX_STRAGGLE_MICROS : mostMicros;
            timeline.at(sentMicros + timeline.random().nextLong(leastMicros, most), arrival);
        }
    }
}
