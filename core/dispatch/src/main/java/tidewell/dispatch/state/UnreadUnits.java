package tidewell.dispatch.state;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import tidewell.protocol.Reverts;
import tidewell.protocol.log.KeptSetpoint;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.UnreadChanges;
import tidewell.protocol.log.UnreadUnit;

/** What a log's unread units may still be giving. No later report would show that again. */
final class UnreadUnits {
    private Map<Integer, UnreadUnit> bySlot = Map.of();

    /** Empty after a change, since it is asked for far more often than it changes. */
    private OptionalLong statedOutlastMillis = OptionalLong.empty();

    /** By rising slot. It never changes: each change makes another. */
    Map<Integer, UnreadUnit> bySlot() {
        return bySlot;
    }

    void apply(UnreadChanges changes) {
        var next = new TreeMap<>(bySlot);
        changes.getEndedSlotsList().forEach(next::remove);
        changes.getUnitsList().forEach(unit -> next.put(unit.getSlot(), unit));
        bySlot = Collections.unmodifiableMap(next);
        statedOutlastMillis = OptionalLong.empty();
    }

    void enrolled() {
        statedOutlastMillis = OptionalLong.empty();
    }

    long statedOutlastMillis(Roster roster) {
        if (statedOutlastMillis.isEmpty()) {
            statedOutlastMillis = OptionalLong.of(bySlot.values().stream()
                    .filter(row -> row.hasKept() && roster.has(row.getSlot()))
                    .mapToLong(row -> statedOutlastMillis(roster.unit(row.getSlot()), row.getKept()))
                    .max()
                    .orElse(0));
        }
        return statedOutlastMillis.getAsLong();
    }

    /** No limit reaches a silent unit that has no timer, however long it waits. */
    private static long statedOutlastMillis(Unit unit, KeptSetpoint stated) {
        long millis = Reverts.outlastMillis(Reverts.withStated(unit, stated));
        return unit.getArea().isEmpty() || millis == Long.MAX_VALUE || millis == Reverts.outlastMillis(unit)
                ? 0
                : millis;
    }

    /** A unit can be read again, loaded and lost once more, all before its leader has logged the first of those. */
    void apply(Setpoints commands) {
        if (bySlot.isEmpty()) {
            return;
        }
        var wider = UnreadChanges.newBuilder();
        for (int i = 0; i < commands.getSlotsCount(); i++) {
            int watts = commands.getWatts(i);
            UnreadUnit unit = bySlot.get(commands.getSlots(i));
            if (unit != null && unit.getNoReading() && (watts < unit.getLeastW() || watts > unit.getMostW())) {
                wider.addUnits(unit.toBuilder()
                        .setLeastW(Math.min(unit.getLeastW(), watts))
                        .setMostW(Math.max(unit.getMostW(), watts)));
            }
        }
        if (wider.getUnitsCount() > 0) {
            apply(wider.build());
        }
    }

    void restore(List<UnreadUnit> units) {
        bySlot = Map.of();
        apply(UnreadChanges.newBuilder().addAllUnits(units).build());
    }
}
