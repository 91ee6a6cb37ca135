package tidewell.planner.estimate;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.log.KeptSetpoint;
import tidewell.protocol.log.UnreadChanges;
import tidewell.protocol.log.UnreadUnit;

/** Keeps each unit's {@link UnaskedPower} power and {@link KeptLoad}, and the log's copy of them, in step. */
public final class UnreadBook {
    /** Keeps an entry small enough not to hold up a target. */
    private static final int MOST_CHANGES = 10_000;

    private final List<TrackedUnit> units;
    private final KeptLoads kept;
    /** All that are in the log, or may have to be. */
    private final BitSet watched = new BitSet();

    private Map<Integer, UnreadUnit> logged = Map.of();

    public UnreadBook(List<TrackedUnit> units, KeptLoads kept) {
        this.units = units;
        this.kept = kept;
    }

    /** A report or a lesson may have changed it. */
    public void watch(TrackedUnit unit) {
        if (unit.unasked.isInDoubt() || unit.kept != null) {
            watched.set(unit.slot);
        }
    }

    /** The planner of a trial has only some of the log's slots. */
    public void logged(Map<Integer, UnreadUnit> bySlot, IntConsumer changed) {
        Map<Integer, UnreadUnit> former = logged;
        logged = bySlot;
        Stream.concat(former.keySet().stream(), bySlot.keySet().stream())
                .filter(slot -> slot < units.size() && !Objects.equals(former.get(slot), bySlot.get(slot)))
                .forEach(slot -> {
                    remind(units.get(slot));
                    changed.accept(slot);
                });
    }

    /** Tells a unit what the log has of it. */
    public void remind(TrackedUnit unit) {
        unit.unasked.logged(logged.get(unit.slot));
        remindOfKept(unit);
        watched.set(unit.slot);
    }

    private void remindOfKept(TrackedUnit unit) {
        UnreadUnit row = logged.get(unit.slot);
        kept.logged(unit, row != null && row.hasKept() ? row.getKept() : null);
    }

    public Optional<UnreadChanges> changes(double listenedSeconds) {
        var changes = UnreadChanges.newBuilder();
        int count = 0;
        for (int slot = watched.nextSetBit(0); slot >= 0 && count < MOST_CHANGES; slot = watched.nextSetBit(slot + 1)) {
            TrackedUnit unit = units.get(slot);
            UnreadUnit wanted = wanted(unit, listenedSeconds);
            if (Objects.equals(wanted, logged.get(slot))) {
                watched.set(slot, wanted != null || unit.unasked.isInDoubt() || unit.kept != null);
                continue;
            }
            count++;
            if (wanted == null) {
                changes.addEndedSlots(slot);
            } else {
                changes.addUnits(wanted);
            }
        }
        return count == 0 ? Optional.empty() : Optional.of(changes.build());
    }

    /** The record keeps the times of a slot's last row. So one with none comes before the end, if its unit has none any more. */
    private @Nullable KeptSetpoint lastRow(TrackedUnit unit) {
        KeptSetpoint none = KeptSetpoint.getDefaultInstance();
        UnreadUnit row = logged.get(unit.slot);
        return row != null && !row.getKept().equals(none) ? none : null;
    }

    private @Nullable UnreadUnit wanted(TrackedUnit unit, double listenedSeconds) {
        remindOfKept(unit);
        UnreadUnit unread = unit.unasked.toLog(listenedSeconds);
        KeptSetpoint setpoint = unit.kept == null ? lastRow(unit) : unit.kept.toLog(listenedSeconds);
        if (setpoint == null) {
            return unread == null || !unread.hasKept()
                    ? unread
                    : unread.toBuilder().clearKept().build();
        }
        return (unread == null ? UnreadUnit.newBuilder().setSlot(unit.slot) : unread.toBuilder())
                .setKept(setpoint)
                .build();
    }
}
