package tidewell.planner.estimate;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * Brings some units into the processor's cache. Work on one would wait for its parts, one after another. Each loop here is
 * short, and reads only what the one before has fetched the address of, so many reads overlap. A unit that needs no
 * more parts leaves the list.
 */
public final class UnitPrefetch {
    /** So many whole units fit the cache of a core with room to spare. */
    public static final int MOST = 256;

    private static final int MOST_WHOLE = 64;

    private final List<TrackedUnit> units;
    private final int[] slots = new int[MOST];
    private int count;

    /** Means nothing. It keeps the compiler from leaving out the reads. */
    @SuppressWarnings("UnusedVariable")
    private double touched;

    public UnitPrefetch(List<TrackedUnit> units) {
        this.units = units;
    }

    /** Fetches these units a few at a time, and passes each on. */
    public void forEach(BitSet wanted, Consumer<TrackedUnit> action) {
        for (int slot = wanted.nextSetBit(0); slot >= 0; ) {
            slot = take(wanted, slot);
            links();
            parts();
            passOn(action);
        }
    }

    /** The same for all units, with all that is learned of them. */
    public void forAll(Consumer<TrackedUnit> action) {
        for (int from = 0; from < units.size(); from += MOST_WHOLE) {
            clear();
            for (int slot = from; slot < Math.min(units.size(), from + MOST_WHOLE); slot++) {
                add(slot);
            }
            links();
            parts();
            double sum = 0;
            for (int i = 0; i < count; i++) {
                TrackedUnit unit = unit(i);
                sum += unit.response.touchCovariance() + unit.stalls.touchPauses() + unit.identity.touch();
            }
            touched += sum;
            passOn(action);
        }
    }

    /** The same for these units, of which only the commands are fetched. */
    public void forTheirCommands(BitSet wanted, Consumer<TrackedUnit> action) {
        for (int slot = wanted.nextSetBit(0); slot >= 0; ) {
            slot = take(wanted, slot);
            double sum = 0;
            for (int i = 0; i < count; i++) {
                sum += unit(i).slot;
            }
            for (int i = 0; i < count; i++) {
                sum += unit(i).commands.touch();
            }
            for (int i = 0; i < count; i++) {
                sum += unit(i).commands.touchRows();
            }
            touched += sum;
            passOn(action);
        }
    }

    /** Lists as many of the slots as fit, from this one on, and returns the next. */
    private int take(BitSet wanted, int firstSlot) {
        int slot = firstSlot;
        for (clear(); slot >= 0 && count < MOST; slot = wanted.nextSetBit(slot + 1)) {
            add(slot);
        }
        return slot;
    }

    private void passOn(Consumer<TrackedUnit> action) {
        for (int i = 0; i < count; i++) {
            action.accept(unit(i));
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

    public void forReports(double heardSeconds) {
        links();
        readings();
        double sum = 0;
        for (int i = 0; i < count; i++) {
            sum += unit(i).counter.touchGain();
        }
        drop(i -> unit(i).settledPeriod.isOpenAt(heardSeconds, unit(i).kind)
                && !unit(i).delivery.isLessonDue());
        for (int i = 0; i < count; i++) {
            sum += unit(i).response.touchCovariance();
        }
        touched += sum;
        faults();
    }

    /** @param setpointWatts by the order in which the units were added */
    public void forCommands(IntUnaryOperator setpointWatts) {
        links();
        drop(i -> unit(i).settledPeriod.hasBegun() && unit(i).isRenewal(setpointWatts.applyAsInt(i)));
        parts();
    }

    /** What a renewal needs. It comes first. */
    private void links() {
        double sum = 0;
        for (int i = 0; i < count; i++) {
            sum += unit(i).touch();
        }
        for (int i = 0; i < count; i++) {
            TrackedUnit unit = unit(i);
            sum += unit.settledPeriod.touch() + unit.link.touch() + unit.commands.touch();
        }
        for (int i = 0; i < count; i++) {
            sum += unit(i).commands.touchRows();
        }
        touched += sum;
    }

    /** What rows are written from besides. */
    private void parts() {
        readings();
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

    private void drop(IntPredicate isDone) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            slots[kept] = slots[i];
            kept += isDone.test(i) ? 0 : 1;
        }
        count = kept;
    }

    private TrackedUnit unit(int i) {
        return units.get(slots[i]);
    }
}
