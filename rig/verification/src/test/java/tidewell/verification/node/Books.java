package tidewell.verification.node;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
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
    static final int LONGEST_RAMP_MILLIS = 60_000;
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
        int lastNode = -1;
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
    record Bounds(double leastWatts, double mostWatts, long asOfMicros) {}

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
    /** A trade counts from when it is asked for, and the one before it until the ramp is over. */
    final Setting<Long> scheduledWatts = new Setting<>(0L);

    int scheduleRampMillis = LONGEST_RAMP_MILLIS;
    /** When a unit first gave it power after the desk had put it in service. */
    final List<Long> joinedMicros = new ArrayList<>();

    /** When the command that created or restored the pool was confirmed. Until then a node need not know it. */
    long definedMicros = NEVER;

    @Nullable
    Tester tester;

    boolean offtakePositive;
    /** Nor until then. */
    long silentUntilMicros;

    final Setting<Integer> keepMillis = new Setting<>(10_000);
    /** Times at which the pool did things that a restore may not have brought back. */
    final List<Spell> losses = new ArrayList<>();
    /** Up to each of these, some node that knows the pool had long run and been listened to. */
    final List<Long> witnessedMicros = new ArrayList<>();

    /** At each of these, its alarm stood on a stream of a node that ran. */
    final List<Long> alarmedMicros = new ArrayList<>();

    final Curve curve = new Curve();
    final Map<String, Curve> curveByUnit = new TreeMap<>();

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

    void powerChanged(String unit, long byWatts, long nowMicros) {
        curve.change(byWatts, nowMicros);
        curveByUnit.computeIfAbsent(unit, _ -> new Curve()).change(byWatts, nowMicros);
    }

    LongSummaryStatistics power(long fromMicros, long toMicros) {
        return curve.between(fromMicros, toMicros);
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
        return touches(target, target.watts + scheduledWatts, power(fromMicros, toMicros));
    }

    /** The same, beside any schedule that the pool may have had then. */
    boolean mayTouch(Asked target, long fromMicros, long toMicros) {
        return touches(target, target.watts, delivery(fromMicros, toMicros));
    }

    private boolean touches(Asked target, long watts, LongSummaryStatistics power) {
        return Math.abs(Math.clamp(watts, power.getMin(), power.getMax()) - watts) <= widestBandWatts(target.watts);
    }

    /** A step of it has a deadline to be followed in. */
    LongSummaryStatistics schedule(long fromMicros, long toMicros) {
        return scheduledWatts
                .between(fromMicros - deadlineMillis * 1_000L, toMicros)
                .mapToLong(Long::longValue)
                .summaryStatistics();
    }

    /** The least and the most that power less the schedule may have been. */
    LongSummaryStatistics delivery(long fromMicros, long toMicros) {
        LongSummaryStatistics power = power(fromMicros, toMicros);
        LongSummaryStatistics schedule = schedule(fromMicros, toMicros);
        return LongStream.of(power.getMin() - schedule.getMax(), power.getMax() - schedule.getMin())
                .summaryStatistics();
    }
}
