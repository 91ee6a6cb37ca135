package tidewell.verification.pool;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;
import tidewell.verification.world.Check;
import tidewell.verification.world.Life;
import tidewell.verification.world.Timeline;

/**
 * Promise 3. A notice needs someone to send it, so one is demanded in time only of a target with a watcher: a replica
 * that got it, however late, and then ran until its deadline. Any other miss must be told in the end.
 */
final class SilenceChecker {
    /** Nobody can measure a wait before the first node, so a deadline may be late by this much. */
    private static final long UNSEEN_MICROS = 200_000;
    /** A tick or two, and the time in which a new process learns its peers' clocks. */
    private static final long TIME_TO_SPEAK_MICROS = 400_000;

    private final Timeline timeline;
    private final PoolRecord record;
    private final Truth truth;
    private final Consumer<String> count;
    private final Set<Long> heldUpSeqs = new HashSet<>();
    private final Set<Long> acceptedEpochs = new HashSet<>();
    private final Set<Allocation> watched = new HashSet<>();

    SilenceChecker(Timeline timeline, PoolRecord record, Truth truth, Consumer<String> count) {
        this.timeline = timeline;
        this.record = record;
        this.truth = truth;
        this.count = count;
    }

    /** @param unseenMicros how long the attempt waited before any node could know of it */
    void offered(Target target, long unseenMicros) {
        if (unseenMicros > UNSEEN_MICROS) {
            heldUpSeqs.add(target.seq());
        }
    }

    void accepted(long epoch) {
        acceptedEpochs.add(epoch);
    }

    void appended(Allocation first, Life replica) {
        if (first.getRevision() > 0) {
            return;
        }
        long appendedMicros = replica.trueMicros();
        boolean ageKnown = !heldUpSeqs.contains(first.getSeq())
                || appendedMicros - first.getAgeMs() * 1_000L - dueMicros(first) <= UNSEEN_MICROS;
        if (ageKnown && appendedMicros < deadlineMicros(first) - TIME_TO_SPEAK_MICROS) {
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
        record.targets().forEach(this::checkGoodNews);
        truth.told(Notice.Kind.RESTORED).forEach(_ -> count.accept("shortfalls said to have ended"));
    }

    private void judge(Allocation first) {
        boolean reached = reached(first);
        if (reached) {
            count.accept("targets reached");
        }
        List<Long> told = truth.warnings().stream()
                .filter(each -> each.notice().getEpoch() == first.getEpoch())
                .map(Truth.Told::atMicros)
                .toList();
        if (reached && inBand(first.getAllocatedW(), first)) {
            count.accept("targets met");
        } else if (watched.contains(first)) {
            count.accept("targets owed a notice");
            timeline.require(
                    told.stream().anyMatch(atMicros -> atMicros <= deadlineMicros(first)),
                    Check.NEVER_SILENT,
                    "epoch %d (%d W), due at %d ms, was not %s: power was %s, and notices came at %s",
                    first.getEpoch(),
                    first.getTargetW(),
                    dueMicros(first) / 1_000,
                    reached ? "allocated" : "reached",
                    truth.power(first.getSeq()),
                    told);
        } else {
            count.accept("misses with no watcher");
            timeline.require(
                    !told.isEmpty(),
                    Check.NEVER_SILENT,
                    "epoch %d, due at %d ms, was missed and never got a notice",
                    first.getEpoch(),
                    dueMicros(first) / 1_000);
        }
    }

    private void checkGoodNews(Allocation first) {
        if (truth.told(Notice.Kind.MET).stream().anyMatch(met -> met.notice().getEpoch() == first.getEpoch())) {
            count.accept("targets said to be met");
            timeline.require(
                    reached(first),
                    Check.NEVER_SILENT,
                    "epoch %d (%d W) was said to be met, but power was %s",
                    first.getEpoch(),
                    first.getTargetW(),
                    truth.power(first.getSeq()));
        }
    }

    /** Power that steps from one side of the band to the other has passed through it. */
    private boolean reached(Allocation first) {
        var watts = truth.power(first.getSeq()).values().stream()
                .mapToLong(Long::longValue)
                .summaryStatistics();
        return inBand(Math.clamp(first.getTargetW(), watts.getMin(), watts.getMax()), first);
    }

    private boolean inBand(long watts, Allocation target) {
        return Math.abs(watts - target.getTargetW()) <= truth.bandWatts(target.getTargetW());
    }

    private long dueMicros(Allocation first) {
        return truth.dueMicros(first.getSeq());
    }

    private long deadlineMicros(Allocation first) {
        return dueMicros(first) + truth.deadlineMicros();
    }
}
