package tidewell.agent;

/** What a battery may still give after its last record and that record's fall, since a write takes longer than that to reach it. */
final class LateRelease {
    /** The furthest setpoint that it may still follow, without a sign, and until when. */
    private double loadWatts;

    private long untilMillis = Long.MIN_VALUE / 2;

    /** This setpoint has been replaced or has run out. */
    void ended(int setpointWatts, int commandDelayMillis, long nowMillis) {
        if (setpointWatts != 0 && commandDelayMillis > RecordMeter.FALL_MILLIS) {
            loadWatts = Math.max(Math.abs((double) setpointWatts), nowMillis < untilMillis ? loadWatts : 0);
            untilMillis = nowMillis + commandDelayMillis;
        }
    }

    /** If no command follows. The inverter's own response is taken to fit into the fall. */
    double joules(long nowMillis) {
        return loadWatts * (double) Math.max(0, untilMillis - nowMillis) / 1_000;
    }
}
