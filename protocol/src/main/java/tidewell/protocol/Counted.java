package tidewell.protocol;

import tidewell.protocol.log.Deliveries;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.DeliveryRecord;

/**
 * A record's {@link Counters}, as the log and the archive keep them.
 *
 * @param marks 0 if the record has none. Otherwise 1, plus 2 if it was bridged and 4 if it was cut short
 * @param startClockMillis the low bits of the unit's clock, of which only differences are used
 * @param upJoules unsigned, like the rest
 */
public record Counted(
        int marks, int startClockMillis, int upJoules, int downJoules, int fallUpJoules, int fallDownJoules) {
    public static final Counted NONE = new Counted(0, 0, 0, 0, 0, 0);

    /** Neither is negative. */
    public record BothWays(long upWattMillis, long downWattMillis) {
        private static BothWays ofJoules(int up, int down) {
            return new BothWays(Integer.toUnsignedLong(up) * 1_000, Integer.toUnsignedLong(down) * 1_000);
        }

        public long net() {
            return upWattMillis - downWattMillis;
        }

        public long gross() {
            return upWattMillis + downWattMillis;
        }
    }

    /** An agent may round its clock and a time in force apart. */
    public static final int ROUNDING_MILLIS = 2;

    /** A mean is in whole watts, and each counter in whole joules. */
    private static final long ROUNDING_WATT_MILLIS = 2_000;

    private static final int PRESENT = 1;
    private static final int BRIDGED = 2;
    private static final int CUT_SHORT = 4;

    public static Counted of(DeliveryRecord record) {
        Counters counters = record.getCounters();
        return record.hasCounters()
                ? new Counted(
                        PRESENT | (counters.getBridged() ? BRIDGED : 0) | (counters.getCutShort() ? CUT_SHORT : 0),
                        (int) counters.getStartClockMs(),
                        counters.getUpJ(),
                        counters.getDownJ(),
                        counters.getFallUpJ(),
                        counters.getFallDownJ())
                : NONE;
    }

    public static Counted of(Deliveries records, int i) {
        return i < records.getCounterMarksCount() && records.getCounterMarks(i) != 0
                ? new Counted(
                        records.getCounterMarks(i),
                        records.getStartClockMs(i),
                        records.getUpJ(i),
                        records.getDownJ(i),
                        records.getFallUpJ(i),
                        records.getFallDownJ(i))
                : NONE;
    }

    /** Gives them to the record that was added last. */
    public void addTo(Deliveries.Builder records) {
        if (isPresent()) {
            while (records.getCounterMarksCount() < records.getSlotsCount() - 1) {
                NONE.append(records);
            }
            append(records);
        }
    }

    private void append(Deliveries.Builder records) {
        records.addCounterMarks(marks)
                .addStartClockMs(startClockMillis)
                .addUpJ(upJoules)
                .addDownJ(downJoules)
                .addFallUpJ(fallUpJoules)
                .addFallDownJ(fallDownJoules);
    }

    public boolean isPresent() {
        return marks != 0;
    }

    public boolean isBridged() {
        return (marks & BRIDGED) != 0;
    }

    public boolean isCutShort() {
        return (marks & CUT_SHORT) != 0;
    }

    /** Whether up less down is the energy of a record with this mean. */
    public boolean fitsMean(int deliveredWatts, int inForceMillis) {
        return Math.abs(inForce().net() - (long) deliveredWatts * inForceMillis)
                <= inForceMillis + ROUNDING_WATT_MILLIS;
    }

    public BothWays inForce() {
        return BothWays.ofJoules(upJoules, downJoules);
    }

    public BothWays fall() {
        return BothWays.ofJoules(fallUpJoules, fallDownJoules);
    }
}
