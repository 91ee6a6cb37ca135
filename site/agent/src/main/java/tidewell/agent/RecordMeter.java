package tidewell.agent;

import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.Counters.Flag;
import tidewell.protocol.unit.DeliveryRecord;

/** Makes one boot's records out of the running total of delivery. */
final class RecordMeter {
    /** What the meter shows later than this after a setpoint has run out is no delivery. */
    static final int FALL_MILLIS = 10_000;

    /** An agent that has not counted for so long was held up. A record may be a second longer than its hold. */
    private static final int HELD_UP_MILLIS = 900;

    private static final long MOST_JOULES = 0xFFFF_FFFFL;
    private static final int UNCOUNTED = Flag.UNCOUNTED_UP_VALUE | Flag.UNCOUNTED_DOWN_VALUE;

    /** Otherwise a setpoint is in force until the agent ends it, however late, and its record must show that. */
    private final boolean inverterEndsHolds;

    /** A record that states no doubt is then all in doubt. */
    private final boolean sumsReadings;

    private long stamp = Stamp.NONE;
    private long startMillis;
    private int setpointWatts;
    /** Of the open record's hold or lease. */
    private long endMillis;
    /** The agent was held up past that, so the record ends there and not when it is closed. */
    private boolean overdue;

    private long countedMillis;
    private long fallEndsMillis = Long.MIN_VALUE;
    private boolean recordedSinceBoot;
    private double totalJoules;
    private double upJoules;
    private double downJoules;
    private double fallUpJoules;
    private double fallDownJoules;
    /** What has been counted past the open record's end. It is of the fall after it. */
    private double laterJoules;

    private boolean bridged;

    /** The inverter's running total as it was last known, and what the last count moved, without a sign. */
    private double totalDoubtJoules;

    private double lastMovedJoules;
    /** Of the open record, and the fall before it: by the inverter's word, and by the agent's own. */
    private double doubtJoules;

    private double ownDoubtJoules;
    /** Of the time since the last record. */
    private double uncountedJoules;

    private long lateDoubtMillis = Long.MIN_VALUE;
    private int flags;

    RecordMeter(boolean inverterEndsHolds, boolean sumsReadings) {
        this.sumsReadings = sumsReadings;
        this.inverterEndsHolds = inverterEndsHolds;
    }

    /** Whether a record is open, or the fall after one may still go on. */
    boolean isCounting(long nowMillis) {
        return stamp != Stamp.NONE || nowMillis <= fallEndsMillis;
    }

    /**
     * @param byReadings power readings have stood in for the counter since the last call
     * @param moreDoubtJoules of that time
     */
    void count(double joules, boolean byReadings, double moreDoubtJoules, long nowMillis) {
        double movedJoules = joules - totalJoules;
        totalJoules = joules;
        lastMovedJoules = Math.abs(movedJoules);
        bridged |= byReadings && isCounting(nowMillis);
        ownDoubtJoules += isCounting(nowMillis) ? moreDoubtJoules : 0;
        if (stamp != Stamp.NONE) {
            if (inverterEndsHolds && !overdue && nowMillis > endMillis && nowMillis - countedMillis > HELD_UP_MILLIS) {
                overdue = true;
                endMillis = Math.max(endMillis, countedMillis);
            }
            movedJoules = overdue ? untilTheEnd(movedJoules, nowMillis) : movedJoules;
            upJoules += Math.max(movedJoules, 0);
            downJoules -= Math.min(movedJoules, 0);
        } else if (isCounting(nowMillis)) {
            fallUpJoules += Math.max(movedJoules, 0);
            fallDownJoules -= Math.min(movedJoules, 0);
        }
        countedMillis = nowMillis;
    }

    /** After each count. */
    void doubt(double inverterJoules, boolean guessed, long nowMillis) {
        boolean known = Double.isFinite(inverterJoules);
        if (isCounting(nowMillis)) {
            bridged |= guessed;
            doubtJoules = Math.max(0, doubtJoules + (known ? inverterJoules - totalDoubtJoules : lastMovedJoules));
        }
        totalDoubtJoules = known ? inverterJoules : totalDoubtJoules;
    }

    /** Of earlier records. The open one states it, or else the next. */
    void doubtLate(double joules, long nowMillis) {
        if (joules > 0) {
            ownDoubtJoules += joules;
            flags |= Flag.DOUBTS_EARLIER_VALUE;
            lateDoubtMillis = nowMillis;
        }
    }

    /** Energy in the direction of its sign that the unit may have given, and no counter of a record has. */
    void doubtUncounted(double joules, long nowMillis) {
        if (joules != 0) {
            uncountedJoules += Math.abs(joules);
            flags |= joules > 0 ? Flag.UNCOUNTED_UP_VALUE : Flag.UNCOUNTED_DOWN_VALUE;
            lateDoubtMillis = nowMillis;
        }
    }

    /** The inverter may go on with the open record's setpoint. */
    void markUnreleased() {
        flags |= Flag.UNRELEASED_VALUE;
    }

    /** A journal may leave a note out, so a late doubt is noted for as long as a fall. */
    boolean needsNotes(long nowMillis) {
        return isCounting(nowMillis) || nowMillis <= lateDoubtMillis + FALL_MILLIS;
    }

    /** The record gets its part by time, or more if the setpoint explains that. The fall gets the part of its own time. */
    private double untilTheEnd(double movedJoules, long nowMillis) {
        double inForceMillis = (double) Math.max(0, endMillis - countedMillis);
        double byTimeJoules = movedJoules * inForceMillis / (double) Math.max(1, nowMillis - countedMillis);
        double ownJoules = Math.clamp(
                setpointWatts * inForceMillis / 1_000,
                Math.min(byTimeJoules, movedJoules),
                Math.max(byTimeJoules, movedJoules));
        laterJoules += (movedJoules - ownJoules) * Math.min(1, FALL_MILLIS / (double) (nowMillis - endMillis));
        return ownJoules;
    }

    /** The fall after an earlier boot's last record goes into this boot's first. */
    void carryOver(Counters noted) {
        fallUpJoules = Integer.toUnsignedLong(noted.getFallUpJ());
        fallDownJoules = Integer.toUnsignedLong(noted.getFallDownJ());
        bridged = noted.getBridged();
        flags = noted.getFlags();
        double joules = noted.hasDoubtJ() || !bridged
                ? Integer.toUnsignedLong(noted.getDoubtJ())
                : fallUpJoules + fallDownJoules;
        uncountedJoules = (flags & UNCOUNTED) == 0 ? 0 : joules;
        ownDoubtJoules = joules - uncountedJoules;
    }

    void open(long commandStamp, int watts, long nowMillis, long untilMillis) {
        stamp = commandStamp;
        setpointWatts = watts;
        startMillis = nowMillis;
        endMillis = untilMillis;
    }

    void keepOpen(long untilMillis) {
        endMillis = untilMillis;
    }

    /** As of the last count. With none open, it has no stamp and only the fall. */
    DeliveryRecord soFar(long nowMillis) {
        long inForceMillis = stamp == Stamp.NONE ? 0 : (overdue ? endMillis : nowMillis) - startMillis;
        long meanWatts = inForceMillis == 0 ? 0 : Math.round((upJoules - downJoules) * 1000 / inForceMillis);
        Counters.Builder counters = Counters.newBuilder()
                .setStartClockMs(startMillis)
                .setUpJ(inForceMillis == 0 ? 0 : unsigned(upJoules))
                .setDownJ(inForceMillis == 0 ? 0 : unsigned(downJoules))
                .setFallUpJ(unsigned(fallUpJoules))
                .setFallDownJ(unsigned(fallDownJoules))
                .setBridged(bridged);
        double countedDoubtJoules = doubtJoules + ownDoubtJoules;
        // Beside uncounted energy, a record bears no more doubt than its own energy unless it says so.
        boolean hidden =
                uncountedJoules > 0 && countedDoubtJoules > upJoules + downJoules + fallUpJoules + fallDownJoules;
        counters.setFlags(flags | (hidden ? Flag.DOUBTS_EARLIER_VALUE : 0));
        if (bridged || sumsReadings || countedDoubtJoules + uncountedJoules > 0) {
            counters.setDoubtJ(unsigned(Math.ceil(countedDoubtJoules + uncountedJoules)));
        }
        return DeliveryRecord.newBuilder()
                .setEpoch(Stamp.epoch(stamp))
                .setRevision(Stamp.revision(stamp))
                .setDeliveredW(Math.clamp(meanWatts, Integer.MIN_VALUE, Integer.MAX_VALUE))
                .setInForceMs((int) inForceMillis)
                .setFirstSinceBoot(!recordedSinceBoot)
                .setCounters(counters)
                .build();
    }

    DeliveryRecord close(long nowMillis) {
        DeliveryRecord record = soFar(nowMillis);
        stamp = Stamp.NONE;
        fallEndsMillis = (overdue ? endMillis : nowMillis) + FALL_MILLIS;
        recordedSinceBoot = true;
        fallUpJoules = Math.max(laterJoules, 0);
        fallDownJoules = Math.max(-laterJoules, 0);
        upJoules = downJoules = laterJoules = doubtJoules = ownDoubtJoules = uncountedJoules = 0;
        flags = 0;
        bridged = overdue = false;
        return record;
    }

    private static int unsigned(double joules) {
        return (int) Math.min(Math.round(joules), MOST_JOULES);
    }
}
