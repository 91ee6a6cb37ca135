package tidewell.dispatch.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Brings the rows of a batch's units into the cache. Reports come in no order of slots, so each row would be waited for
 * in turn. These loops are so short that the processor has many reads under way at once, each at a tenth of that cost.
 */
public final class RowPrefetch {
    /** The rows of so many stay in the first cache. */
    static final int AT_ONCE = 128;

    private static final int LINE_BYTES = 64;
    private static final int GAIN = 10;

    /** A smaller log's batches have too few reports to gain by that, but all of its rows fit the cache. */
    private static final int FEW_UNITS = 1_000;

    private int[] slots = {};
    private int count;
    /** Means nothing. It keeps the compiler from leaving out the reads. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    public static boolean suitsEachBatch(Roster roster) {
        return roster.size() > FEW_UNITS;
    }

    /** Whether it pays to fetch every unit's rows before so many batches. */
    public static boolean suitsAll(Roster roster, int batches) {
        return !suitsEachBatch(roster) && batches * GAIN > roster.size();
    }

    public void takeAll(Roster roster) {
        clear();
        for (int slot = 0, units = roster.size(); slot < units; slot++) {
            add(slot);
        }
    }

    /** The next few of a list of slots, in place of those that it had. */
    RowPrefetch take(int[] all, int from) {
        clear();
        for (int i = from; i < Math.min(all.length, from + AT_ONCE); i++) {
            add(all[i]);
        }
        return this;
    }

    public void clear() {
        count = 0;
    }

    public void add(int slot) {
        if (count == slots.length) {
            slots = Arrays.copyOf(slots, 2 * count + 1);
        }
        slots[count++] = slot;
    }

    /** A row may begin anywhere in a line, so its last column is read too. */
    public void fetch(long[] rows, int columns) {
        for (int column = 0; column < columns - 1; column += LINE_BYTES / Long.BYTES) {
            fetchColumn(rows, columns, column);
        }
        fetchColumn(rows, columns, columns - 1);
    }

    private void fetchColumn(long[] rows, int columns, int column) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += rows[slots[i] * columns + column];
        }
        touched += sum;
    }

    /** For rows that are far shorter than a line. */
    public void fetch(int[] rows, int columns) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += rows[slots[i] * columns];
        }
        touched += sum;
    }

    /** The references, and not what they refer to. */
    public void fetch(@Nullable Object[] bySlot) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += bySlot[slots[i]] == null ? 0 : 1;
        }
        touched += sum;
    }

    public void fetch(Roster roster) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += roster.unit(slots[i]).getMeterErrorPermille();
        }
        touched += sum;
    }
}
