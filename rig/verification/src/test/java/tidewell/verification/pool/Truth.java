package tidewell.verification.pool;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;

/** What was asked, what was truly delivered and what the operator was told, all in true time. */
final class Truth {
    record Told(Notice notice, long atMicros) {}

    private record Key(long epoch, Notice.Kind kind, int repeat) {}

    private final PoolSettings pool;
    private final NavigableMap<Long, Target> targetsByDueMicros = new TreeMap<>();
    private final Map<Long, Target> targetsBySeq = new HashMap<>();
    private final Set<Long> acceptedSeqs = new HashSet<>();
    private final Map<Key, Told> told = new LinkedHashMap<>();
    private final NavigableMap<Long, Long> wattsFromMicros = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    private long lastMetMicros;

    Truth(PoolSettings pool) {
        this.pool = pool;
    }

    /** A target of the operator's own, and no meddler's. */
    void due(Target target) {
        targetsByDueMicros.put(target.dueMicros(), target);
        targetsBySeq.put(target.seq(), target);
    }

    void wasAccepted(Target target) {
        if (target.equals(targetsBySeq.get(target.seq()))) {
            acceptedSeqs.add(target.seq());
        }
    }

    void powerChanged(long byWatts, long nowMicros) {
        wattsFromMicros.put(nowMicros, wattsFromMicros.lastEntry().getValue() + byWatts);
    }

    /** The operator drops repeats, as it is told to. */
    void told(Notice notice, long trueMicros) {
        told.merge(
                new Key(notice.getEpoch(), notice.getKind(), notice.getRepeat()),
                new Told(notice, trueMicros),
                (one, other) -> other.atMicros() < one.atMicros() ? other : one);
        lastMetMicros = notice.getKind() == Notice.Kind.MET ? trueMicros : lastMetMicros;
    }

    /** When a target was last said to be met. */
    long lastMetMicros() {
        return lastMetMicros;
    }

    List<Told> told(Notice.Kind... kinds) {
        return told.values().stream()
                .filter(each -> List.of(kinds).contains(each.notice().getKind()))
                .toList();
    }

    List<Told> warnings() {
        return told(Notice.Kind.SHORT, Notice.Kind.UNCONFIRMED);
    }

    boolean warnedOf(Target target, long sinceMicros, long untilMicros) {
        return warnings().stream()
                .anyMatch(each -> each.notice().getSeq() == target.seq()
                        && each.atMicros() >= sinceMicros
                        && each.atMicros() <= untilMicros);
    }

    boolean accepted(Target target) {
        return acceptedSeqs.contains(target.seq());
    }

    long dueMicros(long seq) {
        return Objects.requireNonNull(targetsBySeq.get(seq)).dueMicros();
    }

    long deadlineMicros() {
        return pool.getDeadlineMs() * 1_000L;
    }

    long firstDueMicros() {
        return targetsByDueMicros.firstKey();
    }

    /** From then on the operator is silent, and is told so. */
    long lastKeptMicros() {
        return targetsByDueMicros.lastKey() + Math.min(pool.getKeepTargetMs(), pool.getPeriodMs()) * 1_000L;
    }

    List<Target> inForceBetween(long fromMicros, long toMicros) {
        long first = targetsByDueMicros.floorKey(Math.max(fromMicros, firstDueMicros()));
        return List.copyOf(
                targetsByDueMicros.subMap(first, true, toMicros, true).values());
    }

    /** Before its first target the pool is at rest, which counts as a target of zero. */
    boolean inCorridor(long atMicros) {
        long watts = wattsFromMicros.floorEntry(atMicros).getValue();
        boolean fromRest = atMicros - deadlineMicros() < firstDueMicros();
        List<Target> recent = inForceBetween(atMicros - deadlineMicros(), atMicros);
        return ((fromRest && watts >= 0) || recent.stream().anyMatch(t -> watts >= t.watts() - bandWatts(t.watts())))
                && ((fromRest && watts <= 0)
                        || recent.stream().anyMatch(t -> watts <= t.watts() + bandWatts(t.watts())));
    }

    /** Power from the due time of this seq to its deadline. */
    NavigableMap<Long, Long> power(long seq) {
        long dueMicros = dueMicros(seq);
        return wattsFromMicros.subMap(wattsFromMicros.floorKey(dueMicros), true, dueMicros + deadlineMicros(), true);
    }

    /** The least and the most that power was from one time to a later one. */
    LongSummaryStatistics power(long fromMicros, long toMicros) {
        return wattsFromMicros.subMap(wattsFromMicros.floorKey(fromMicros), true, toMicros, true).values().stream()
                .mapToLong(Long::longValue)
                .summaryStatistics();
    }

    /** How many of the newest targets that were due since then were accepted and reached. Those over the sold power do not count. */
    long reachedInARowSince(long trueMicros) {
        return targetsByDueMicros.tailMap(trueMicros, true).reversed().values().stream()
                .filter(target -> Math.abs(target.watts()) <= pool.getSoldW())
                .takeWhile(target -> accepted(target)
                        && power(target.seq()).values().stream()
                                .anyMatch(watts -> Math.abs(watts - target.watts()) <= bandWatts(target.watts())))
                .count();
    }

    double bandWatts(long targetWatts) {
        double floorWatts = pool.getSoldW() * pool.getBandFloorPct() / 100;
        return pool.getBandPct() / 100 * Math.max((double) Math.abs(targetWatts), floorWatts);
    }
}
