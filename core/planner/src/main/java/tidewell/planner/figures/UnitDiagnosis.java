package tidewell.planner.figures;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidewell.planner.estimate.Meter;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.model.Figures;
import tidewell.planner.model.Figures.Trouble;
import tidewell.planner.model.Troubles;

/** Names the worst trouble of each unit that has one, and lists those units. */
public final class UnitDiagnosis {
    /** A meter that reads less high than this is within the error of the meters in homes. */
    private static final double NAMED_GAIN = 1.04;

    private final Map<Trouble, List<TrackedUnit>> byTrouble = new EnumMap<>(Trouble.class);
    private final double listenedSeconds;

    public UnitDiagnosis(double listenedSeconds) {
        this.listenedSeconds = listenedSeconds;
    }

    public void add(TrackedUnit unit) {
        Trouble trouble = !unit.isRetired() ? troubleOf(unit) : keepsALoad(unit) ? Trouble.SETPOINT_KEPT : null;
        if (trouble != null) {
            byTrouble.computeIfAbsent(trouble, _ -> new ArrayList<>()).add(unit);
        }
    }

    private boolean keepsALoad(TrackedUnit unit) {
        return unit.unasked.outlastsItsSlot()
                || (unit.kept != null
                        && unit.kept.outlastsItsSlot()
                        && unit.kept.mayGoOn(listenedSeconds, listenedSeconds));
    }

    private @Nullable Trouble troubleOf(TrackedUnit unit) {
        if (unit.identity.keepsRecords(listenedSeconds)) {
            return Trouble.RECORDS_PILE_UP;
        }
        if (unit.identity.isShared(listenedSeconds)) {
            return Trouble.NAME_SHARED;
        }
        if (unit.identity.hasMisreported(listenedSeconds)) {
            return Trouble.REPORTS_WRONG;
        }
        if (!unit.isAnswering(listenedSeconds)) {
            if (unit.identity.hasWrapped(listenedSeconds)) {
                return Trouble.CLOCK_WENT_BACK;
            }
            if (unit.kept != null && unit.kept.mayGoOn(listenedSeconds, listenedSeconds)) {
                return Trouble.SETPOINT_KEPT;
            }
            if (unit.unasked.mayGoOnUnread()) {
                return Trouble.METER_WRONG;
            }
            if (unit.link.isHeardTooLate(listenedSeconds)) {
                return Trouble.REPORTS_LATE;
            }
            return unit.link.everHeardByAnyLeader() ? Trouble.SILENT : Trouble.NEVER_HEARD;
        }
        if (unit.meter.health() != Meter.Health.SOUND) {
            return unit.meter.health() == Meter.Health.STUCK ? Trouble.METER_STUCK : Trouble.METER_WRONG;
        }
        if (unit.hasFailedAnExam()) {
            return Trouble.NOT_FOLLOWING;
        }
        if (unit.link.isDeaf()) {
            return Trouble.COMMANDS_LOST;
        }
        if (unit.seemsToFail()) {
            return Trouble.UNTESTED;
        }
        if (unit.response.leastGain() > NAMED_GAIN) {
            return Trouble.METER_HIGH;
        }
        if (unit.kept != null && !unit.isSetAside() && unit.kept.unfencedWatts(1) + unit.kept.unfencedWatts(-1) == 0) {
            return Trouble.NEVER_REVERTS;
        }
        if (unit.isSuspended()) {
            return Trouble.SUSPENDED;
        }
        return unit.charge.isStuck() ? Trouble.CHARGE_STALE : null;
    }

    /** The worst of the units that are heard. */
    List<Figures.Suspect> suspects() {
        return page(0, Figures.MAX_SUSPECTS).page().stream()
                .filter(suspect -> suspect.trouble().compareTo(Trouble.SILENT) < 0)
                .toList();
    }

    public Troubles page(int offset, int limit) {
        Map<Trouble, Integer> counts = new EnumMap<>(Trouble.class);
        byTrouble.forEach((trouble, units) -> counts.put(trouble, units.size()));
        List<Figures.Suspect> page = new ArrayList<>();
        int skipped = 0;
        for (var entry : byTrouble.entrySet()) {
            List<TrackedUnit> units = entry.getValue();
            for (int i = Math.max(0, offset - skipped); i < units.size() && page.size() < limit; i++) {
                page.add(new Figures.Suspect(units.get(i).name(), entry.getKey()));
            }
            skipped += units.size();
        }
        return new Troubles(Collections.unmodifiableMap(counts), List.copyOf(page));
    }
}
