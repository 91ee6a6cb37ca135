package tidewell.planner.slow;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tidewell.planner.estimate.SplitCustody;
import tidewell.planner.limit.Occupancy;
import tidewell.planner.model.Figures;
import tidewell.planner.model.InForce;
import tidewell.planner.model.Troubles;
import tidewell.protocol.Award;
import tidewell.protocol.Leaps;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Shards;
import tidewell.protocol.Slowness;
import tidewell.protocol.log.KeptSetpoint;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.UnreadChanges;
import tidewell.protocol.log.UnreadUnit;

/**
 * The slow units of one log: those whose readings or commands take over 10 s, or that take only so many writes a day. See
 * journal/decisions/slow-units.md. Times are seconds on the caller's clock.
 */
public final class SlowUnits {
    /** A stall of this process up to this long is not taken for the units' silence. */
    private static final double LONGEST_STALL_SECONDS = 0.7;

    /** Their sums move so slowly that they are taken no more often. */
    private static final double SUMMED_EVERY_SECONDS = 0.5;

    /** Keeps an entry small enough not to hold up a target. */
    private static final int MOST_CHANGES = 10_000;

    public final FormerSlowUnits former = new FormerSlowUnits();

    final LastingAim lasting = new LastingAim();

    private final NavigableMap<Integer, SlowUnit> bySlot = new TreeMap<>();
    private final BitSet slots = new BitSet();

    /** Of the quick units, those that are not retired. */
    private final BitSet quickSlots = new BitSet();

    private final SlowQuotas quotas = new SlowQuotas();
    private PoolSettings settings = PoolSettings.getDefaultInstance();
    private Map<Integer, UnreadUnit> logged = Map.of();
    private double heardSeconds = Double.NEGATIVE_INFINITY;
    private double readUntilSeconds = Double.POSITIVE_INFINITY;
    private double wallAheadSeconds;
    private boolean dated;
    private boolean asked;
    private int aimSign;
    private boolean anyPresumed;
    private @Nullable SlowSums sums;

    public boolean isEmpty() {
        return bySlot.isEmpty();
    }

    public boolean has(int slot) {
        return slots.get(slot);
    }

    /** Returns the units as the quick ones' planner is to see them, to which a slow one is retired. */
    public List<Unit> enrol(PoolSettings next, List<Unit> changed) {
        if (next.getLeap() > settings.getLeap()) {
            commandsMissed();
        }
        settings = next;
        sums = null;
        List<Unit> forTheQuick = new ArrayList<>(changed.size());
        for (Unit unit : changed) {
            int slot = unit.getSlot();
            boolean slow = Slowness.isSlow(unit);
            if (slow) {
                SlowUnit its = bySlot.computeIfAbsent(slot, _ -> new SlowUnit(unit));
                its.amend(unit);
                its.logged(keptOf(slot));
                its.steeredElsewhere |= asked && quickSlots.get(slot);
            } else if (has(slot)) {
                former.add(unit(slot));
                bySlot.remove(slot);
            }
            slots.set(slot, slow);
            quickSlots.set(slot, !slow && unit.getStanding() != Unit.Standing.RETIRED);
            forTheQuick.add(
                    slow
                            ? Unit.newBuilder(unit)
                                    .setStanding(Unit.Standing.RETIRED)
                                    .setHandedOver(false)
                                    .build()
                            : unit);
        }
        quotas.settings(next, unfencedWatts());
        return forTheQuick;
    }

    /** Their part of the pool's unfenced power, by their number. */
    public long unfencedWatts() {
        long active = bySlot.values().stream().filter(unit -> !unit.isRetired()).count();
        return active == 0 ? 0 : settings.getUnfencedW() * active / (active + quickSlots.cardinality());
    }

    private SlowUnit unit(int slot) {
        return Objects.requireNonNull(bySlot.get(slot));
    }

    // ---- What they are told ----

    public void heard(ReportRow report, double atSeconds) {
        heardSeconds = Math.max(heardSeconds, atSeconds);
        unit(report.getSlot()).heard(report, atSeconds);
    }

    /** Later reports may be unread. */
    public void readUntil(double seconds) {
        readUntilSeconds = seconds;
    }

    public void dated(double wallSeconds, double nowSeconds) {
        wallAheadSeconds = wallSeconds - nowSeconds;
        dated = true;
    }

    void aimed(int sign) {
        sums = sign == aimSign || !anyPresumed ? sums : null;
        aimSign = sign;
    }

    public void beside(Occupancy otherPlanners) {
        quotas.beside(otherPlanners);
        sums = null;
    }

    public void linkClosed(int slot) {
        unit(slot).linkClosed();
    }

    /** Passes over those of quick units. */
    public void commanded(long stamp, Setpoints setpoints, double nowSeconds) {
        for (int i = 0; i < setpoints.getSlotsCount(); i++) {
            if (has(setpoints.getSlots(i))) {
                SlowUnit unit = unit(setpoints.getSlots(i));
                sums = unit.power.setpointWatts() == setpoints.getWatts(i) ? sums : null;
                unit.commanded(stamp, setpoints.getWatts(i), setpoints.getHoldMs(i) / 1e3, nowSeconds);
            }
        }
    }

    public void commandsMissed() {
        bySlot.values().forEach(unit -> unit.possible.fellBehind());
        sums = null;
    }

    /** Takes all that the log has of unread units. */
    public void logged(Map<Integer, UnreadUnit> rows) {
        logged = rows;
        bySlot.forEach((slot, unit) -> unit.logged(keptOf(slot)));
        sums = isEmpty() ? sums : null;
    }

    /** The quick units' part of that. */
    public Map<Integer, UnreadUnit> loggedOfTheQuick() {
        if (isEmpty()) {
            return logged;
        }
        Map<Integer, UnreadUnit> rows = new HashMap<>(logged);
        rows.keySet().removeIf(this::has);
        return rows;
    }

    private @Nullable KeptSetpoint keptOf(int slot) {
        UnreadUnit row = logged.get(slot);
        return row != null && row.hasKept() ? row.getKept() : null;
    }

    public ByteString lessons(ByteString quick, int fromSlot, int toSlot, int step, double nowSeconds) {
        List<SlowUnit> taught = bySlot.subMap(fromSlot, Math.max(fromSlot, toSlot)).values().stream()
                .filter(unit -> (unit.slot() - fromSlot) % step == 0)
                .toList();
        return SlowLessons.before(quick, lasting, taught, fromSlot, step, nowSeconds);
    }

    /** Returns the quick units' part of the lessons. */
    public ByteString learn(int fromSlot, int toSlot, ByteString lessons, double takenSeconds) {
        return SlowLessons.teach(
                lessons,
                lasting,
                place -> fromSlot + place < toSlot ? bySlot.get(fromSlot + place) : null,
                takenSeconds);
    }

    // ---- What they are asked ----

    /** Any question to the planner shows that it leads, and so may have loaded its quick units. */
    public void led() {
        asked = true;
    }

    double listenedSeconds(double nowSeconds) {
        return Math.min(readUntilSeconds, Math.clamp(heardSeconds, nowSeconds - LONGEST_STALL_SECONDS, nowSeconds));
    }

    double deadlineSeconds() {
        return settings.getDeadlineMs() / 1e3;
    }

    /** What the pool's targets are cut to. A shard does not know it. */
    Award award(double nowSeconds) {
        return Award.limiting(settings, (long) (nowSeconds + wallAheadSeconds));
    }

    /** By rising slot. */
    Iterable<SlowUnit> all() {
        return bySlot.values();
    }

    /** The sum of those that their agents are believed to follow. */
    public long setpointWatts() {
        long watts = 0;
        for (SlowUnit unit : bySlot.values()) {
            watts += unit.power.setpointWatts();
        }
        return watts;
    }

    public SlowSums sums(double nowSeconds) {
        if (sums == null || nowSeconds > sums.nowSeconds() + SUMMED_EVERY_SECONDS) {
            double listenedSeconds = listenedSeconds(nowSeconds);
            int inheritedSlots = Shards.slotsAmong(
                    Shards.slotsOf(settings), settings.getShard().getInheritedSlots());
            IntFunction<SplitCustody> custody = SplitCustody.under(settings);
            double unknownSeconds = dated ? Leaps.unknownTimerSeconds(settings, nowSeconds + wallAheadSeconds) : 0;
            for (SlowUnit unit : bySlot.values()) {
                boolean restored = settings.getLeap() > 0 && !unit.enrolled().getSlotGivenAnew();
                boolean loadable = settings.getUnfencedW() > 0 || !unit.isUnfenced();
                unit.advance(
                        loadable && (unit.slot() < inheritedSlots || restored),
                        custody.apply(unit.slot()),
                        nowSeconds,
                        listenedSeconds);
                if (restored && unknownSeconds > 0) {
                    unit.mayKeepALoadUntil(nowSeconds + unknownSeconds);
                }
                unit.judgeReadiness(deadlineSeconds(), nowSeconds);
            }
            presume(nowSeconds);
            quotas.divide(bySlot.values(), nowSeconds, listenedSeconds, nowSeconds + wallAheadSeconds);
            sums = new SlowSums(bySlot.values(), quotas, deadlineSeconds(), nowSeconds, listenedSeconds);
        }
        return sums;
    }

    /** All that is known of these units is what they may have. Like any silent unit's load, it counts only toward the aim. */
    private void presume(double nowSeconds) {
        anyPresumed = false;
        for (SlowUnit unit : bySlot.values()) {
            if (unit.isPresumed()) {
                anyPresumed = true;
                unit.power.presume(aimSign * unit.presumableWatts(aimSign, nowSeconds));
            }
        }
    }

    public void addInForce(InForce into, double nowSeconds) {
        if (!isEmpty()) {
            var _ = sums(nowSeconds);
            double listenedSeconds = listenedSeconds(nowSeconds);
            bySlot.values().forEach(unit -> unit.addInForce(into, listenedSeconds));
        }
    }

    /** Adds the rows that the log should have of them, where it has others. */
    public void addChanges(UnreadChanges.Builder changes, double nowSeconds) {
        var _ = sums(nowSeconds);
        for (SlowUnit unit : bySlot.values()) {
            if (changes.getUnitsCount() + changes.getEndedSlotsCount() >= MOST_CHANGES) {
                return;
            }
            KeptSetpoint wanted =
                    unit.toLog(settings.hasPrequalification() && Prequalifications.includes(settings, unit.slot()));
            if (wanted == null && logged.containsKey(unit.slot())) {
                changes.addEndedSlots(unit.slot());
            } else if (wanted != null && !Objects.equals(wanted, keptOf(unit.slot()))) {
                changes.addUnits(UnreadUnit.newBuilder().setSlot(unit.slot()).setKept(wanted));
            }
        }
    }

    public Figures figures(Figures quick, double aimWatts, double nowSeconds) {
        SlowSums summed = sums(nowSeconds);
        return census(nowSeconds).figures(quick, summed, aimWatts);
    }

    /** @param quick the list of the quick units from its start, as far as the page reaches */
    public Troubles troubles(Troubles quick, int offset, int limit, double nowSeconds) {
        var _ = sums(nowSeconds);
        return census(nowSeconds).troubles(quick, offset, limit);
    }

    private SlowCensus census(double nowSeconds) {
        return new SlowCensus(bySlot.values(), quotas, deadlineSeconds(), nowSeconds, listenedSeconds(nowSeconds));
    }
}
