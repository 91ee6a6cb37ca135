package tidewell.verification.node;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.verification.pool.FenceChecker;
import tidewell.verification.world.Timeline;

/** What truly happened in one pool, as its operator and its batteries saw it. Times are true ones. */
final class Books {
    static final long SOLD_WATTS = 30_000;
    static final int LEAST_BAND_PCT = 3;
    static final int MOST_BAND_PCT = 5;
    static final long NEVER = Long.MAX_VALUE;

    /** A market's deadline of five minutes is longer than any chore may take. */
    static final int LONGEST_AWAITED_MILLIS = 30_000;

    /** Clocks that agree may be half a second apart, and are compared over links that take a second. */
    static final long CLOCKS_APART_MICROS = 1_500_000;

    /** A target, positive for upward regulation. */
    static final class Asked {
        final long seq;
        final long watts;
        final long dueMicros;
        int attemptsNotRefused;
        long epoch;
        long acceptedMicros = NEVER;
        /** The node that accepted it in good time then ran, and was listened to, until its deadline. */
        boolean watched;

        Asked(long seq, long watts, long dueMicros) {
            this.seq = seq;
            this.watts = watts;
            this.dueMicros = dueMicros;
        }

        @Override
        public String toString() {
            return "seq " + seq + " (" + watts + " W, due at " + dueMicros / 1_000 + " ms, epoch " + epoch + ")";
        }
    }

    /** Of what is missing, positive for upward regulation. */
    record Bounds(double leastWatts, double mostWatts) {}

    /** A notice, as it came on a node's stream. */
    record Told(
            long atMicros,
            long raisedMicros,
            int node,
            long epoch,
            @Nullable Long seq,
            String kind,
            int repeat,
            double kw,
            String cause,
            boolean marked,
            Optional<Bounds> bounds) {
        boolean isAlarm() {
            return warns() && !marked;
        }

        boolean isOf(Asked target) {
            return seq != null && seq == target.seq;
        }

        boolean warns() {
            return kind.equals("short") || kind.equals("unconfirmed");
        }
    }

    record Key(String unit, long stamp) {
        @Override
        public String toString() {
            return unit + " epoch " + Stamp.epoch(stamp) + " revision " + Stamp.revision(stamp);
        }
    }

    /** A command that has left a node, and what became of it. */
    static final class Sent {
        final int watts;
        final long token;
        final long sentMicros;
        boolean applied;

        @Nullable
        DeliveryRecord record;

        long receiptMicros = NEVER;

        Sent(int watts, long token, long sentMicros) {
            this.token = token;
            this.watts = watts;
            this.sentMicros = sentMicros;
        }
    }

    final String name;
    final Terms terms;
    final int periodMillis;
    final int deadlineMillis;

    final FenceChecker fence;
    final Map<Integer, Long> highestTokenByShard = new HashMap<>();
    final List<Asked> targets = new ArrayList<>();
    final List<Told> notices = new ArrayList<>();
    final Map<Key, Sent> commands = new LinkedHashMap<>();
    /** From when the desk first asked for a schedule. */
    long scheduledMicros = NEVER;
    /** From when it first asked for an award. */
    long limitedMicros = NEVER;
    /** From when it first gave it a unit, or took one away. */
    long unitsChangedMicros = NEVER;
    /** When the command that created or restored the pool was confirmed. Until then a node need not know it. */
    long definedMicros = NEVER;

    @Nullable
    Tester tester;

    boolean offtakePositive;
    /** The operator sends nothing while the desk changes its sign. */
    boolean signIsChanging;
    /** Nor until then. */
    long silentUntilMicros;

    final Setting<Integer> keepMillis = new Setting<>(10_000);
    /** Times at which the pool did things that a restore may not have brought back. */
    final List<Spell> losses = new ArrayList<>();
    /** Up to each of these, some node that knows the pool had long run and been listened to. */
    final List<Long> witnessedMicros = new ArrayList<>();

    private final NavigableMap<Long, Long> wattsFromMicros = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    Books(Town town, String name) {
        Timeline timeline = town.timeline;
        this.name = name;
        terms = town.inMarkets
                ? timeline.anyOf(Terms.MARKETS)
                : new Terms(
                        "",
                        timeline.anyOf(List.of(2_000, 2_000, 4_000)),
                        timeline.anyOf(List.of(4_000, 4_000, 6_000)),
                        MOST_BAND_PCT,
                        10);
        periodMillis = terms.periodMillis();
        deadlineMillis = terms.deadlineMillis();
        offtakePositive = timeline.chance(0.3);
        fence = new FenceChecker(timeline, town::count);
    }

    boolean mayBeLost(long trueMicros) {
        return losses.stream().anyMatch(loss -> loss.meets(trueMicros, trueMicros));
    }

    /** Within a market's long deadline, a pool can lose every disk and be restored. */
    boolean mayHaveLostItsVerdict(Asked target) {
        long toMicros = deadlineMicros(target);
        long fromMicros = deadlineMillis > LONGEST_AWAITED_MILLIS ? target.dueMicros : toMicros;
        return losses.stream().anyMatch(loss -> loss.meets(fromMicros, toMicros));
    }

    long lastLossMicros() {
        return losses.isEmpty() ? 0 : losses.getLast().untilMicros();
    }

    boolean hasItsFirstUnits(long trueMicros) {
        return trueMicros < unitsChangedMicros;
    }

    void powerChanged(long byWatts, long nowMicros) {
        wattsFromMicros.put(nowMicros, wattsFromMicros.lastEntry().getValue() + byWatts);
    }

    /** The least and the most that power was. */
    LongSummaryStatistics power(long fromMicros, long toMicros) {
        return wattsFromMicros.subMap(wattsFromMicros.floorKey(fromMicros), true, toMicros, true).values().stream()
                .mapToLong(Long::longValue)
                .summaryStatistics();
    }

    /** All the energy in one direction, 1 for up or -1 for down, until power last changed. */
    double kilowattHours(int sign) {
        double wattMicros = 0;
        for (var step : wattsFromMicros.tailMap(0L, true).entrySet()) {
            var before = wattsFromMicros.lowerEntry(step.getKey());
            wattMicros += Math.max(0, sign * before.getValue()) * ((double) step.getKey() - before.getKey());
        }
        return wattMicros / 3.6e12;
    }

    long deadlineMicros(Asked target) {
        return target.dueMicros + deadlineMillis * 1_000L;
    }

    double widestBandWatts(long targetWatts) {
        return bandWatts(targetWatts, terms.mostBandPct());
    }

    double bandWatts(long targetWatts, double bandPct) {
        return bandPct / 100.0 * Math.max(Math.abs(targetWatts), SOLD_WATTS * terms.floorPct() / 100);
    }

    /** By the widest band that the pool ever has. Power that steps from one side of it to the other has passed through. */
    boolean touches(Asked target, long scheduledWatts, long fromMicros, long toMicros) {
        LongSummaryStatistics power = power(fromMicros, toMicros);
        long watts = target.watts + scheduledWatts;
        return Math.abs(Math.clamp(watts, power.getMin(), power.getMax()) - watts) <= widestBandWatts(target.watts);
    }
}
