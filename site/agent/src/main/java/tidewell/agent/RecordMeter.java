package tidewell.agent;

import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.DeliveryRecord;

/** Makes one boot's records out of the running total of delivery. */
final class RecordMeter {
    /** What the meter shows later than this after a setpoint has run out is no delivery. */
    private static final int FALL_MILLIS = 10_000;

    private static final long MOST_JOULES = 0xFFFF_FFFFL;

    private long stamp = Stamp.NONE;
    private long startMillis;
    private long fallEndsMillis = Long.MIN_VALUE;
    private boolean recordedSinceBoot;
    private double totalJoules;
    private double upJoules;
    private double downJoules;
    private double fallUpJoules;
    private double fallDownJoules;
    private boolean bridged;

    /** Whether a record is open, or the fall after one may still go on. */
    boolean isCounting(long nowMillis) {
        return stamp != Stamp.NONE || nowMillis <= fallEndsMillis;
    }

    /** @param byReadings power readings have stood in for the counter since the last call */
    void count(double joules, boolean byReadings, long nowMillis) {
        double movedJoules = joules - totalJoules;
        totalJoules = joules;
        bridged |= byReadings && isCounting(nowMillis);
        if (stamp != Stamp.NONE) {
            upJoules += Math.max(movedJoules, 0);
            downJoules -= Math.min(movedJoules, 0);
        } else if (isCounting(nowMillis)) {
            fallUpJoules += Math.max(movedJoules, 0);
            fallDownJoules -= Math.min(movedJoules, 0);
        }
    }

    /** The fall after an earlier boot's last record goes into this boot's first. */
    void carryOver(Counters noted) {
        fallUpJoules = Integer.toUnsignedLong(noted.getFallUpJ());
        fallDownJoules = Integer.toUnsignedLong(noted.getFallDownJ());
        bridged = noted.getBridged();
    }

    void open(long commandStamp, long nowMillis) {
        stamp = commandStamp;
        startMillis = nowMillis;
    }

    /** As of the last count. With none open, it has no stamp and only the fall. */
    DeliveryRecord soFar(long nowMillis) {
        long inForceMillis = stamp == Stamp.NONE ? 0 : nowMillis - startMillis;
        long meanWatts = inForceMillis == 0 ? 0 : Math.round((upJoules - downJoules) * 1000 / inForceMillis);
        return DeliveryRecord.newBuilder()
                .setEpoch(Stamp.epoch(stamp))
                .setRevision(Stamp.revision(stamp))
                .setDeliveredW(Math.clamp(meanWatts, Integer.MIN_VALUE, Integer.MAX_VALUE))
                .setInForceMs((int) inForceMillis)
                .setFirstSinceBoot(!recordedSinceBoot)
                .setCounters(Counters.newBuilder()
                        .setStartClockMs(startMillis)
                        .setUpJ(inForceMillis == 0 ? 0 : unsigned(upJoules))
                        .setDownJ(inForceMillis == 0 ? 0 : unsigned(downJoules))
                        .setFallUpJ(unsigned(fallUpJoules))
                        .setFallDownJ(unsigned(fallDownJoules))
                        .setBridged(bridged))
                .build();
    }

    DeliveryRecord close(long nowMillis) {
        DeliveryRecord record = soFar(nowMillis);
        stamp = Stamp.NONE;
        fallEndsMillis = nowMillis + FALL_MILLIS;
        recordedSinceBoot = true;
        upJoules = downJoules = fallUpJoules = fallDownJoules = 0;
        bridged = false;
        return record;
    }

    private static int unsigned(double joules) {
        return (int) Math.min(Math.round(joules), MOST_JOULES);
    }
}
