package tidewell.planner.estimate;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Leaps;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Reverts;
import tidewell.protocol.Shards;
import tidewell.protocol.log.KeptSetpoint;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;

/** A planner's units whose setpoints can outlive their agents. It gives each its {@link KeptLoad}, and what it may be sent. */
public final class KeptLoads {
    /** A unit that has been silent this long is sent nothing more. After as long again no command to it can be applied. */
    private static final double LOST_SECONDS = CommandDelays.WIDEST_FENCE_MILLIS / 1e3;

    private final List<TrackedUnit> units;
    private final IntConsumer changed;
    private final BitSet slots = new BitSet();
    private final BitSet lost = new BitSet();

    /** By area, of the units that have a timer. */
    private final Map<String, Double> longestTimerSeconds = new HashMap<>();

    private double unfencedWatts;
    private IntToDoubleFunction overdrawnWatts = _ -> 0;
    private IntToDoubleFunction stuckWatts = _ -> 0;
    private int inheritedSlots;
    private long leap;
    private PoolSettings settings = PoolSettings.getDefaultInstance();

    /** Those below it have been looked at for {@link #dated} since the last leap. */
    private int presumedSlots;

    private double firstSeconds = Double.POSITIVE_INFINITY;
    private double nowSeconds = Double.NEGATIVE_INFINITY;
    private double missedSeconds = Double.POSITIVE_INFINITY;
    private double longestSeconds;

    /** @param changed is given the slot of each unit whose usable power changes */
    public KeptLoads(List<TrackedUnit> units, IntConsumer changed) {
        this.units = units;
        this.changed = changed;
    }

    /** A log has the part of the pool's unfenced power that it has of the slots. */
    public void settings(PoolSettings settings) {
        this.settings = settings;
        Shard own = Shards.slotsOf(settings);
        unfencedWatts = Math.floor(Shards.ownedShare(settings) * (double) settings.getUnfencedW());
        if (settings.getLeap() > leap) {
            leap = settings.getLeap();
            presumedSlots = 0;
            // A lost log is founded anew, and has its units before the restore comes.
            forEach(this::restore);
        }
        inheritedSlots = own.getStage() == Shard.Stage.OWNING ? 0 : Shards.slotsAmong(own, own.getInheritedSlots());
    }

    /** By sign, what the log's other planners still hold of this one's unfenced power, and how much of that they cannot end. */
    public void beside(IntToDoubleFunction overdrawn, IntToDoubleFunction stuck) {
        overdrawnWatts = overdrawn;
        stuckWatts = stuck;
    }

    /** Comes after each change of what is enrolled. */
    public void enrolled(TrackedUnit unit) {
        boolean isNew = unit.kept == null;
        lengthen(unit, unit.link.everHeard() ? 0 : unit.restoredRevertMillis(), 0);
        KeptLoad kept = unit.kept;
        if (isNew && kept != null && unit.slot < inheritedSlots) {
            kept.awaitsHeritage();
        } else if (isNew && kept != null && leap > 0) {
            restore(unit);
        }
    }

    private void restore(TrackedUnit unit) {
        if (!unit.isGivenAnew() && mayHaveLoads(of(unit))) {
            of(unit).restored();
            changed.accept(unit.slot);
        }
    }

    /**
     * An agent may have stated its time only to a log that is lost, and then have died under load. So for a while after a leap, a
     * unit with no time counts as loaded until it is heard.
     */
    public void dated(double wallSeconds, double atSeconds) {
        double seconds = presumedSlots < units.size() ? Leaps.unknownTimerSeconds(settings, wallSeconds) : 0;
        for (int slot = presumedSlots; seconds > 0 && slot < units.size(); slot++) {
            TrackedUnit unit = units.get(slot);
            boolean hasNoTime = unit.kept == null || unit.kept.isOnlyPresumed();
            if (hasNoTime && !unit.isRetired() && !unit.isGivenAnew() && !unit.link.everHeardByAnyLeader()) {
                of(unit).presumeUntil(atSeconds + seconds);
            }
        }
        presumedSlots = units.size();
    }

    /** Only a reading that is believed lets a time become shorter, since the last load is then known. */
    public void heard(TrackedUnit unit, ReportRow report, boolean rebooted) {
        if (unit.kept != null && unit.kept.isOnlyPresumed()) {
            drop(unit);
        }
        if (unit.kept == null && (report.getRevertMs() | report.getCommandDelayMs()) == 0) {
            if (isBelieved(unit)) {
                unit.readBeforeKeptSeconds = unit.delivery.seconds() - unit.link.fenceSeconds();
            }
            return;
        }
        nowSeconds = Math.max(nowSeconds, unit.link.heardSeconds());
        KeptLoad kept = Release.saysItHasStopped(report)
                ? unit.kept
                : lengthen(unit, report.getRevertMs(), report.getCommandDelayMs());
        if (kept == null) {
            return;
        }
        kept.release.heard(report, unit.unasked.isShown(), unit.link.heardSeconds());
        kept.date(nowSeconds);
        if (rebooted) {
            kept.lostOrders();
        }
        if (isBelieved(unit)) {
            kept.read();
            kept.state(
                    Reverts.longer(unit.revertMillis(), report.getRevertMs()),
                    Reverts.longer(unit.commandDelayMillis(), report.getCommandDelayMs()));
        }
        if (kept.outlastSeconds() == 0) {
            drop(unit);
        }
    }

    private void drop(TrackedUnit unit) {
        unit.kept = null;
        slots.clear(unit.slot);
        lost.clear(unit.slot);
        changed.accept(unit.slot);
    }

    private static boolean isBelieved(TrackedUnit unit) {
        return unit.delivery.isSure() && unit.unasked.isRead() && unit.hasSoundMeter();
    }

    /** What the log has of a unit. */
    void logged(TrackedUnit unit, @Nullable KeptSetpoint row) {
        if (row != null && !unit.link.everHeard()) {
            lengthen(unit, row.getRevertMs(), row.getCommandDelayMs());
        }
        if (unit.kept != null) {
            unit.kept.logged(row);
        }
    }

    /** A unit's part of a lesson. */
    void recall(TrackedUnit unit, Lesson lesson) {
        if (lesson.flag(unit.kept != null)) {
            boolean wanted = unit.kept != null || unit.unasked.custody() == SplitCustody.ARRIVING;
            (wanted ? of(unit) : new KeptLoad(unit, this)).recall(lesson);
        }
    }

    private @Nullable KeptLoad lengthen(TrackedUnit unit, int revertMillis, int commandDelayMillis) {
        int revert = Reverts.longer(unit.revertMillis(), revertMillis);
        int commandDelay = Reverts.longer(unit.commandDelayMillis(), commandDelayMillis);
        if ((revert | commandDelay) != 0) {
            KeptLoad kept = of(unit);
            kept.state(
                    Reverts.longer(revert, kept.revertMillis()),
                    Reverts.longer(commandDelay, kept.commandDelayMillis()));
        }
        return unit.kept;
    }

    private KeptLoad of(TrackedUnit unit) {
        if (unit.kept == null) {
            unit.kept = new KeptLoad(unit, this);
            slots.set(unit.slot);
            changed.accept(unit.slot);
        }
        return unit.kept;
    }

    /**
     * Comes before each question to the planner.
     *
     * @param unknownSeconds commands that are unknown here may have left up to this time
     */
    public void advance(double atSeconds, double listenedSeconds, double unknownSeconds) {
        firstSeconds = Math.min(firstSeconds, atSeconds);
        nowSeconds = Math.max(nowSeconds, atSeconds);
        missedSeconds = Math.min(unknownSeconds, nowSeconds);
        longestSeconds = 0;
        longestTimerSeconds.clear();
        boolean anyUnfenced = false;
        for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            TrackedUnit unit = units.get(slot);
            KeptLoad kept = of(unit);
            if (kept.isOnlyPresumed() && nowSeconds > kept.forgottenSeconds()) {
                drop(unit);
                continue;
            }
            kept.date(nowSeconds);
            lost.set(slot, silentSeconds(unit, listenedSeconds) > LOST_SECONDS);
            boolean changes = unit.isAnswering(listenedSeconds) && kept.allowAsLogged();
            if (!kept.isUnfenced()) {
                changes |= kept.allowUnfenced(1, Double.POSITIVE_INFINITY);
                changes |= kept.allowUnfenced(-1, Double.POSITIVE_INFINITY);
            }
            if (changes) {
                changed.accept(slot);
            }
            if (!kept.isUnfenced() && unit.isActive() && kept.outlastSeconds() > longestTimerSeconds(unit.area())) {
                longestTimerSeconds.put(unit.area(), kept.outlastSeconds());
            }
            anyUnfenced |= kept.isUnfenced();
            longestSeconds = Math.max(longestSeconds, kept.isInUse(nowSeconds) ? kept.outlastSeconds() : 0);
        }
        if (anyUnfenced) {
            divideUnfenced(1, listenedSeconds);
            divideUnfenced(-1, listenedSeconds);
        }
    }

    /**
     * Whole units get the unfenced power, by their slots, since small loads on all would be under their inverters' minimums.
     * A part grows only into room that no other unit may still be using.
     */
    private void divideUnfenced(int sign, double listenedSeconds) {
        double freeWatts = unfencedWatts - overdrawnWatts.applyAsDouble(sign);
        double roomWatts = unfencedWatts - stuckWatts.applyAsDouble(sign);
        for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            TrackedUnit unit = units.get(slot);
            KeptLoad kept = of(unit);
            double usedWatts = kept.isUnfenced() && kept.isCounted() ? kept.setpointWatts(sign) : 0;
            freeWatts -= usedWatts;
            roomWatts -= isSteerable(unit, listenedSeconds) ? 0 : usedWatts;
        }
        for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            TrackedUnit unit = units.get(slot);
            KeptLoad kept = of(unit);
            if (kept.isUnfenced()) {
                double allowedWatts = kept.setpointWatts(sign);
                if (isSteerable(unit, listenedSeconds)) {
                    double fairWatts = Math.clamp(roomWatts, 0, unit.ratingWatts(sign));
                    double addedWatts = Math.clamp(fairWatts - allowedWatts, 0, Math.max(0, freeWatts));
                    allowedWatts = Math.min(fairWatts, allowedWatts + addedWatts);
                    roomWatts -= fairWatts;
                    freeWatts -= addedWatts;
                }
                if (kept.allowUnfenced(sign, Math.floor(allowedWatts))) {
                    changed.accept(slot);
                }
            }
        }
    }

    private static boolean isSteerable(TrackedUnit unit, double listenedSeconds) {
        return unit.isAnswering(listenedSeconds) && !unit.isSetAside();
    }

    private double silentSeconds(TrackedUnit unit, double listenedSeconds) {
        return listenedSeconds - Math.max(firstSeconds, unit.link.heardSeconds() + unit.link.patienceSeconds());
    }

    /** Whether the log should allow it a load. That ends only once no command to it can be on its way. */
    boolean mayBeLoaded(TrackedUnit unit, double listenedSeconds) {
        return unit.isActive() && mayHaveLoads(of(unit)) && silentSeconds(unit, listenedSeconds) <= 2 * LOST_SECONDS;
    }

    private boolean mayHaveLoads(KeptLoad kept) {
        return unfencedWatts > 0 || !kept.isUnfenced();
    }

    /** Whether it has been silent for too long to be sent a setpoint that nothing may end. */
    public boolean isLost(int slot) {
        return lost.get(slot);
    }

    /** The longest that a setpoint on any unit may outlast its hold. */
    public double longestSeconds() {
        return longestSeconds;
    }

    /** The same among an area's units that have a timer. */
    public double longestTimerSeconds(String area) {
        Double seconds = longestTimerSeconds.get(area);
        return seconds == null ? 0 : seconds;
    }

    public boolean isEmpty() {
        return slots.isEmpty();
    }

    public boolean has(int slot) {
        return slots.get(slot);
    }

    /** Passes on each unit that has a {@link TrackedUnit#kept}. */
    public void forEach(Consumer<TrackedUnit> action) {
        for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            action.accept(units.get(slot));
        }
    }

    /** What those that no reading shows may still give in the direction of the sign. */
    public long unseenWatts(int sign, double listenedSeconds) {
        return Math.round(slots.stream()
                .mapToObj(slot -> of(units.get(slot)))
                .mapToDouble(kept -> kept.mayGoOn(nowSeconds, listenedSeconds) ? kept.watts(sign) : 0)
                .sum());
    }

    double nowSeconds() {
        return nowSeconds;
    }

    double missedSeconds() {
        return missedSeconds;
    }
}
