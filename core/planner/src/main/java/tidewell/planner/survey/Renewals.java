package tidewell.planner.survey;

import java.util.Arrays;
import java.util.BitSet;
import tidewell.protocol.LongDeadline;
import tidewell.protocol.log.PoolSettings;

/** When each unit needs its next command, in narrow columns, so that those who are due are found without reading a row. */
public final class Renewals {
    private final UnitTable table;
    private boolean rare;
    private double[] bySeconds = {};

    /** What the {@code RunOut} has added to the last hold, or taken off it. */
    private float[] earlierSeconds = {};

    Renewals(UnitTable table) {
        this.table = table;
    }

    public void settings(PoolSettings pool) {
        rare = LongDeadline.isOf(pool);
    }

    /** The pool has a {@link LongDeadline}. */
    boolean areRare() {
        return rare;
    }

    void grow(int room) {
        bySeconds = Arrays.copyOf(bySeconds, room);
        earlierSeconds = Arrays.copyOf(earlierSeconds, room);
    }

    /** When the command that renews its hold should leave. */
    double bySeconds(int slot) {
        return bySeconds[slot];
    }

    void by(int slot, double seconds) {
        bySeconds[slot] = seconds;
    }

    /** A hold that was lengthened or shortened is renewed when it would have been anyway. */
    public void earlier(int slot, double seconds) {
        earlierSeconds[slot] = (float) seconds;
    }

    /** The steered units that cannot wait for the round after one that leaves at this time. */
    BitSet dueInRound(double leavesSeconds, double roundSeconds) {
        return dueBefore(leavesSeconds + roundSeconds);
    }

    /** The loaded ones that cannot wait for any round. */
    BitSet overdue(double leavesSeconds) {
        return table.among(dueBefore(leavesSeconds - Holds.OVERDUE_SECONDS), UnitTable.LOADED);
    }

    private BitSet dueBefore(double seconds) {
        int rows = table.rows();
        long[] words = new long[Math.ceilDiv(rows, Long.SIZE)];
        for (int word = 0; word < words.length; word++) {
            words[word] = dueBefore(seconds, word * Long.SIZE, Math.min(rows, (word + 1) * Long.SIZE));
        }
        BitSet due = BitSet.valueOf(words);
        due.and(table.with(UnitTable.STEERED));
        due.and(table.with(UnitTable.RENEWABLE));
        return due;
    }

    /** By the sign of a difference. Neighbouring units differ, so a branch would be mispredicted. */
    private long dueBefore(double seconds, int fromSlot, int toSlot) {
        long word = 0;
        for (int slot = fromSlot; slot < toSlot; slot++) {
            word |= Double.doubleToRawLongBits(bySeconds[slot] - earlierSeconds[slot] - seconds) >>> 63 << slot;
        }
        return word;
    }
}
