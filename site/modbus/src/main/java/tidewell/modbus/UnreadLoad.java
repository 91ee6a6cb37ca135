package tidewell.modbus;

/**
 * What an inverter may give while it cannot be read, if its timer outlasts a hold. It follows its last setpoint until that
 * timer, or until it takes a release.
 */
final class UnreadLoad {
    /** The furthest setpoints since the last reading, without a sign. A write that seems to fail may have taken effect. */
    private double upWatts;

    private double downWatts;
    private int setpointWatts;
    private long untilMillis;

    /** Up to which it is read, or counted here. */
    private long countedMillis;

    private double upJoules;
    private double downJoules;

    /** @param outlastMillis how long its timer keeps this write */
    void steered(int watts, long outlastMillis, long nowMillis) {
        count(nowMillis);
        setpointWatts = watts;
        upWatts = Math.max(upWatts, watts);
        downWatts = Math.max(downWatts, -watts);
        untilMillis = nowMillis + Math.min(outlastMillis, Long.MAX_VALUE / 2);
    }

    /** Its timer has started again. */
    void rewritten(long outlastMillis, long nowMillis) {
        steered(setpointWatts, outlastMillis, nowMillis);
    }

    void released(long nowMillis) {
        count(nowMillis);
        upWatts = downWatts = setpointWatts = 0;
    }

    void read(long nowMillis) {
        count(nowMillis);
        countedMillis = nowMillis + Delivery.FRESH_MILLIS;
        upWatts = Math.max(0, setpointWatts);
        downWatts = Math.max(0, -setpointWatts);
    }

    private void count(long nowMillis) {
        double seconds = (double) Math.max(0, Math.min(nowMillis, untilMillis) - countedMillis) / 1_000;
        upJoules += ModbusInverter.BEYOND_RATING * upWatts * seconds;
        downJoules += ModbusInverter.BEYOND_RATING * downWatts * seconds;
        countedMillis = Math.max(countedMillis, nowMillis);
    }

    /** One direction at a time. */
    double takeJoules(long nowMillis) {
        count(nowMillis);
        double taken = upJoules >= downJoules ? upJoules : -downJoules;
        upJoules -= Math.max(taken, 0);
        downJoules += Math.min(taken, 0);
        return taken;
    }
}
