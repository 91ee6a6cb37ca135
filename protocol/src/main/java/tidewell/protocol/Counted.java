package tidewell.protocol;

import java.util.OptionalLong;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.Counters.Flag;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/**
 * A record's {@link Counters}, as the log and the archive keep them.
 *
 * @param marks 0 if the record has none. Otherwise 1, plus 2 if it was bridged, 4 if it was cut short, 8 if it states a doubt, 16 if it is as last heard, 32 if it has nothing but the doubt,
 *     and 64 for each tenth of a second that it is late
 * @param startClockMillis the low bits of the unit's clock, of which only differences are used
 * @param upJoules unsigned, like the rest
 */
public record Counted(
        int marks,
        int startClockMillis,
        int upJoules,
        int downJoules,
        int fallUpJoules,
        int fallDownJoules,
        int doubtJoules) {
    public static final Counted NONE = new Counted(0, 0, 0, 0, 0, 0);

    /** The marks that segments before format 5 can have lie in so many bits. */
    public static final int FIRST_MARK_BITS = 3;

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
    private static final int STATES_DOUBT = 8;
    private static final int AS_LAST_HEARD = 16;
    private static final int DOUBT_ALONE = 32;
    private static final int LATE = 64;
    private static final int MILLIS_OF_LATE = 100;

    /** The record's flags lie above its lateness. */
    private static final int FLAG = 1 << 14;

    private static final int KNOWN_FLAGS = 2 * Flag.UNDATED_VALUE - 1;

    /** Of a record that states no doubt. */
    public Counted(
            int marks, int startClockMillis, int upJoules, int downJoules, int fallUpJoules, int fallDownJoules) {
        this(marks, startClockMillis, upJoules, downJoules, fallUpJoules, fallDownJoules, 0);
    }

    public static Counted of(DeliveryRecord record) {
        return of(ReportRow.of(Report.newBuilder().addRecords(record).build()).getRecords(0));
    }

    public static Counted of(RecordRow record) {
        return record.hasCounters()
                ? new Counted(
                        PRESENT
                                | (record.getBridged() ? BRIDGED : 0)
                                | (record.getCutShort() ? CUT_SHORT : 0)
                                | (record.hasDoubtJ() ? STATES_DOUBT : 0)
                                | (record.getAsLastHeard() ? AS_LAST_HEARD : 0)
                                | LATE * Math.round((float) record.getLateMs() / MILLIS_OF_LATE)
                                | FLAG * (record.getFlags() & KNOWN_FLAGS),
                        (int) record.getStartClockMs(),
                        record.getUpJ(),
                        record.getDownJ(),
                        record.getFallUpJ(),
                        record.getFallDownJ(),
                        record.getDoubtJ())
                : record.hasDoubtJ()
                        ? new Counted(PRESENT | DOUBT_ALONE, 0, 0, 0, 0, 0).stating(record.getDoubtJ())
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
                        records.getFallDownJ(i),
                        i < records.getDoubtJCount() ? records.getDoubtJ(i) : 0)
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
        if (statesDoubt()) {
            while (records.getDoubtJCount() < records.getSlotsCount() - 1) {
                records.addDoubtJ(0);
            }
            records.addDoubtJ(doubtJoules);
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

    /** A node gives a record without counters the doubt of its meter's error. */
    public boolean hasCounters() {
        return isPresent() && (marks & DOUBT_ALONE) == 0;
    }

    public boolean isBridged() {
        return (marks & BRIDGED) != 0;
    }

    public boolean isCutShort() {
        return (marks & CUT_SHORT) != 0;
    }

    /** Its unit had no note of it, or only an older one. */
    public boolean isAsLastHeard() {
        return (marks & AS_LAST_HEARD) != 0;
    }

    /** Whether a record with these marks has only as much of its command as was last heard before a reboot. */
    public static boolean isPartial(int marks) {
        return (marks & (AS_LAST_HEARD | CUT_SHORT)) == (AS_LAST_HEARD | CUT_SHORT);
    }

    /** Its unit gave this energy so much earlier than its readings showed it. */
    public int lateMillis() {
        return has(Flag.UNDATED) ? 0 : mostLateMillis();
    }

    /** It may have given it anything up to so much earlier. */
    public int mostLateMillis() {
        return marks % FLAG / LATE * MILLIS_OF_LATE;
    }

    public boolean has(Flag flag) {
        return (marks / FLAG & flag.getNumber()) != 0;
    }

    public boolean hasFlags() {
        return marks >= FLAG;
    }

    public Counted with(Flag flag) {
        return new Counted(
                marks | FLAG * flag.getNumber(),
                startClockMillis,
                upJoules,
                downJoules,
                fallUpJoules,
                fallDownJoules,
                doubtJoules);
    }

    /** Its doubt has energy of this direction from the time since the unit's last record. */
    public boolean doubtsGap(int sign) {
        return has(sign > 0 ? Flag.UNCOUNTED_UP : Flag.UNCOUNTED_DOWN);
    }

    public boolean doubtsGap() {
        return doubtsGap(1) || doubtsGap(-1);
    }

    public boolean hasLaterMarks() {
        return marks >>> FIRST_MARK_BITS != 0;
    }

    public Counted stating(int doubt) {
        return new Counted(
                marks | STATES_DOUBT, startClockMillis, upJoules, downJoules, fallUpJoules, fallDownJoules, doubt);
    }

    public boolean statesDoubt() {
        return (marks & STATES_DOUBT) != 0;
    }

    /** The most by which the record and its fall can be off. Empty if the counters vouch for nothing. */
    public OptionalLong knownDoubtJoules() {
        return statesDoubt() || (isPresent() && !isBridged())
                ? OptionalLong.of(Integer.toUnsignedLong(doubtJoules))
                : OptionalLong.empty();
    }

    /** Of the record and its fall, in both directions. */
    public long grossJoules() {
        return (inForce().gross() + fall().gross()) / 1_000;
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
