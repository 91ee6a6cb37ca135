package tidewell.planner.estimate;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Brings some units into the processor's cache. Work on one would wait for its parts, one after another. Each loop here is
 * short, and reads only what the one before has fetched the address of, so many reads overlap.
 */
public final class Fetch {
    /** So many whole units fit the cache of a core with room to spare. */
    public static final int MOST = 256;

    private final List<TrackedUnit> units;
    private final int[] slots = new int[MOST];
    private int count;

    /** Means nothing. It keeps the compiler from leaving out the reads. */
    @SuppressWarnings("UnusedVariable")
    private double touched;

    public Fetch(List<TrackedUnit> units) {
        this.units = units;
    }

    /** Fetches these units a few at a time, and passes each on. */
    public void forEach(BitSet wanted, Consumer<TrackedUnit> action) {
        for (int slot = wanted.nextSetBit(0); slot >= 0; ) {
            for (clear(); slot >= 0 && count < MOST; slot = wanted.nextSetBit(slot + 1)) {
                add(slot);
            }
            links();
            parts(true);
            for (int i = 0; i < count; i++) {
                action.accept(unit(i));
            }
        }
    }

    public void clear() {
        count = 0;
    }

    public void add(int slot) {
        slots[count++] = slot;
    }

    /** Takes what the caller has read of other memory. */
    public void keep(double read) {
        touched += read;
    }

    /** What a renewal needs. It comes first. */
    public void links() {
        double sum = 0;
        for (int i = 0; i < count; i++) {
            sum += unit(i).touch();
        }
        for (int i = 0; i < count; i++) {
            TrackedUnit unit = unit(i);
            sum += unit.plateau.touch() + unit.link.touch() + unit.commands.touch();
        }
        for (int i = 0; i < count; i++) {
            sum += unit(i).commands.touchRows();
        }
        touched += sum;
    }

    /** What a new setpoint needs besides, and what the meter has shown if that is wanted. */
    public void parts(boolean metered) {
        readings();
        faults();
    }

    /** All that reports need. Fewer units are left in the list. */
    public void forReports(double heardSeconds) {
        links();
        readings();
        double sum = 0;
        int unsettled = 0;
        for (int i = 0; i < count; i++) {
            TrackedUnit unit = unit(i);
            sum += unit.counter.touchGain();
            slots[unsettled] = slots[i];
            unsettled += unit.plateau.isOpenAt(heardSeconds, unit.kind) && !unit.delivery.isLessonDue() ? 0 : 1;
        }
        count = unsettled;
        for (int i = 0; i < count; i++) {
            sum += unit(i).response.touchCovariance();
        }
        touched += sum;
        faults();
    }

    private void readings() {
        double sum = 0;
        for (int i = 0; i < count; i++) {
            TrackedUnit unit = unit(i);
            sum += unit.register.touch()
                    + unit.charge.touch()
                    + unit.delivery.touch()
                    + unit.counter.touch()
                    + unit.response.touch();
        }
        touched += sum;
    }

    private void faults() {
        double sum = 0;
        for (int i = 0; i < count; i++) {
            TrackedUnit unit = unit(i);
            sum += unit.meter.touch() + unit.exam.touch() + unit.stalls.touch();
        }
        for (int i = 0; i < count; i++) {
            sum += unit(i).stalls.touchMinimum();
        }
        touched += sum;
    }

    private TrackedUnit unit(int i) {
        return units.get(slots[i]);
    }
}
