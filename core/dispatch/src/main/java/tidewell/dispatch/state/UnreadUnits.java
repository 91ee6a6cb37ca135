package tidewell.dispatch.state;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.UnreadChanges;
import tidewell.protocol.log.UnreadUnit;

/** What a log's unread units may still be giving. No later report would show that again. */
final class UnreadUnits {
    private Map<Integer, UnreadUnit> bySlot = Map.of();

    /** By rising slot. It never changes: each change makes another. */
    Map<Integer, UnreadUnit> bySlot() {
        return bySlot;
    }

    void apply(UnreadChanges changes) {
        var next = new TreeMap<>(bySlot);
        changes.getEndedSlotsList().forEach(next::remove);
        changes.getUnitsList().forEach(unit -> next.put(unit.getSlot(), unit));
        bySlot = Collections.unmodifiableMap(next);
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
