package tidewell.dispatch.peers;

/** The round trip to one peer: the least of the last few seconds, so that a stall is not taken for distance. */
final class RoundTrips {
    /** The documented limit, and some jitter. A longer one comes from a pause or a cut. */
    private static final int LONGEST_MILLIS = 1_100;

    private static final int SAMPLES = 20;

    private final int[] millis = new int[SAMPLES];
    private int next;

    void add(long roundTripMillis) {
        if (roundTripMillis <= LONGEST_MILLIS) {
            millis[next] = (int) Math.max(0, roundTripMillis);
            next = (next + 1) % SAMPLES;
        }
    }

    int leastMillis() {
        int least = Integer.MAX_VALUE;
        for (int sample : millis) {
            least = Math.min(least, sample);
        }
        return least;
    }
}
