package tidewell.verification.pool;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.verification.world.Check;
import tidewell.verification.world.Life;
import tidewell.verification.world.Timeline;

/**
 * Promise 3. A notice needs someone to send it, so one is demanded in time only of a target with a watcher: a replica
 * that got it promptly, and then ran until its deadline. Any other miss must be told in the end.
 */
final class SilenceChecker {
    /** Nobody can measure how long a message travelled, so a replica's deadline is late by this much at most. */
    private static final long PROMPT_MICROS = 200_000;

    private final Timeline timeline;
    private final PoolRecord record;
    private final PoolSettings pool;
    private final Consumer<String> count;
    private final Map<Long, Long> dueMicrosBySeq = new HashMap<>();
    private final Set<Long> acceptedEpochs = new HashSet<>();
    private final Set<Allocation> watched = new HashSet<>();
    private final Map<Long, NavigableMap<Long, Notice>> notices = new HashMap<>();
    private final NavigableMap<Long, Long> wattsFromMicros = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    SilenceChecker(Timeline timeline, PoolRecord record, PoolSettings pool, Consumer<String> count) {
        this.timeline = timeline;
        this.record = record;
        this.pool = pool;
        this.count = count;
    }

    void offered(Target target) {
        dueMicrosBySeq.put(target.seq(), target.dueMicros());
    }

    void accepted(long epoch) {
        acceptedEpochs.add(epoch);
    }

    void powerChanged(long byWatts) {
        wattsFromMicros.put(timeline.nowMicros(), wattsFromMicros.lastEntry().getValue() + byWatts);
    }

    void told(Notice notice, long trueMicros) {
        if (notice.getKind() == Notice.Kind.SHORT || notice.getKind() == Notice.Kind.UNCONFIRMED) {
            notices.computeIfAbsent(notice.getEpoch(), _ -> new TreeMap<>()).put(trueMicros, notice);
        }
    }

    void appended(Allocation first, Life replica) {
        if (first.getRevision() > 0) {
            return;
        }
        long appendedMicros = replica.trueMicros();
        long believedDueMicros = appendedMicros - first.getAgeMs() * 1_000L;
        if (believedDueMicros - dueMicros(first) <= PROMPT_MICROS
                && appendedMicros < deadlineMicros(first) - 2 * PROMPT_MICROS) {
            timeline.at(deadlineMicros(first), () -> {
                if (replica.ranSince(appendedMicros)) {
                    watched.add(first);
                }
            });
        }
    }

    void finish() {
        for (Allocation revision : record.allocations()) {
            long sum = revision.getAllocatedW() + revision.getHeldW() + revision.getShortW();
            timeline.require(
                    inBand(sum, revision),
                    Check.NEVER_SILENT,
                    "epoch %d revision %d does not add up",
                    revision.getEpoch(),
                    revision.getRevision());
        }
        record.targets().stream()
                .filter(first -> acceptedEpochs.contains(first.getEpoch()))
                .forEach(this::judge);
    }

    private void judge(Allocation first) {
        boolean reached = reached(first);
        if (reached && inBand(first.getAllocatedW(), first)) {
            count.accept("targets met");
        } else if (watched.contains(first)) {
            count.accept("targets owed a notice");
            var told = notices.getOrDefault(first.getEpoch(), new TreeMap<>());
            timeline.require(
                    told.floorKey(deadlineMicros(first)) != null,
                    Check.NEVER_SILENT,
                    "epoch %d (%d W), due at %d ms, was not %s: power was %s, and notices came at %s",
                    first.getEpoch(),
                    first.getTargetW(),
                    dueMicros(first) / 1_000,
                    reached ? "allocated" : "reached",
                    power(first),
                    told.keySet());
        } else {
            count.accept("misses with no watcher");
            timeline.require(
                    notices.containsKey(first.getEpoch()),
                    Check.NEVER_SILENT,
                    "epoch %d, due at %d ms, was missed and never got a notice",
                    first.getEpoch(),
                    dueMicros(first) / 1_000);
        }
    }

    /** Power that steps from one side of the band to the other has passed through it. */
    private boolean reached(Allocation first) {
        var watts =
                wattsFromMicros
                        .subMap(wattsFromMicros.floorKey(dueMicros(first)), true, deadlineMicros(first), true)
                        .values()
                        .stream()
                        .mapToLong(Long::longValue)
                        .summaryStatistics();
        return inBand(Math.clamp(first.getTargetW(), watts.getMin(), watts.getMax()), first);
    }

    private Map<Long, Long> power(Allocation first) {
        return wattsFromMicros.subMap(wattsFromMicros.floorKey(dueMicros(first)), true, deadlineMicros(first), true);
    }

    private boolean inBand(long watts, Allocation target) {
        return Math.abs(watts - target.getTargetW())
                <= 0.03 * Math.max((double) Math.abs(target.getTargetW()), pool.getSoldW() / 10.0);
    }

    private long dueMicros(Allocation first) {
        return dueMicrosBySeq.getOrDefault(first.getSeq(), first.getDueUs());
    }

    private long deadlineMicros(Allocation first) {
        return dueMicros(first) + pool.getDeadlineMs() * 1_000L;
    }
}
