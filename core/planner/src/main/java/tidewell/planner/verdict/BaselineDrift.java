package tidewell.planner.verdict;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import tidewell.planner.model.LateBaselines;
import tidewell.planner.model.Proof;

/**
 * What a declared baseline leaves in doubt. An epoch asks the units for a fixed power on top of its target, to keep the pool
 * on that baseline. The houses move on meanwhile, so a proof of the units' power holds for the pool's only within so much.
 */
public final class BaselineDrift {
    /** An epoch rests on the newest reading, which rests on reports of up to this age. */
    private static final int READING_MILLIS = 2 * Proof.BLUR_MILLIS;

    /** What no reading shows yet is taken to be no larger than the largest step among so many. */
    private static final int STEPS_RECALLED = 10;

    /** Longer than a target is asked about after its deadline. */
    private static final int KEPT_MILLIS = 40_000;

    /**
     * @param neededWatts on top of the target, at that time
     * @param aimedWatts what an epoch would then have asked for
     * @param unheardWatts how far both may be off, for units that were not read
     * @param summedMillis when the houses that all this rests on were summed
     * @param late how much older than that their readings were
     */
    public record Reading(
            long atMillis,
            long neededWatts,
            long aimedWatts,
            long unheardWatts,
            long summedMillis,
            LateBaselines late) {}

    /** Up to this time, a proof of the units' power holds for the pool's within so much. */
    record Bound(long untilMillis, long doubtWatts) {}

    private final Deque<Reading> readings = new ArrayDeque<>();
    private long endedMillis = Long.MAX_VALUE;

    /** In the order of time, while a declared baseline is in force. */
    public void add(Reading reading) {
        readings.add(reading);
        endedMillis = Long.MAX_VALUE;
    }

    /** No declared baseline is in force at this time. */
    public void end(long nowMillis) {
        endedMillis = Math.min(endedMillis, nowMillis);
    }

    /** Forgets the readings that no verdict can need. */
    public void advanceTo(long nowMillis, int deadlineMillis) {
        while (!readings.isEmpty() && readings.getFirst().atMillis < nowMillis - deadlineMillis - KEPT_MILLIS) {
            readings.removeFirst();
        }
    }

    public boolean isEmpty() {
        return readings.isEmpty();
    }

    /**
     * Each of these holds for the span. A house is in doubt for any instant after its reading, so the later a bound reaches,
     * the more houses it doubts.
     */
    List<Bound> bounds(long fromMillis, long toMillis) {
        if (readings.isEmpty() || fromMillis >= endedMillis) {
            return List.of(new Bound(toMillis, doubtWatts(fromMillis, toMillis)));
        }
        List<Bound> bounds = new ArrayList<>();
        for (int age = 0; age <= readings.getLast().late.oldestSeconds(); age++) {
            long ageMillis = 1_000L * age;
            Reading showing = readings.stream()
                    .filter(reading -> reading.summedMillis >= toMillis + ageMillis)
                    .findFirst()
                    .orElse(readings.getLast());
            bounds.add(new Bound(
                    Math.min(toMillis, showing.summedMillis - ageMillis),
                    doubtWatts(fromMillis, Math.max(toMillis, showing.atMillis - READING_MILLIS))
                            + showing.late.doubtWatts(age)));
        }
        return bounds;
    }

    /** The furthest that an epoch which began in this span may have been from what was needed in it. */
    public long doubtWatts(long fromMillis, long toMillis) {
        long lowWatts = Long.MAX_VALUE;
        long highWatts = Long.MIN_VALUE;
        long unheardWatts = 0;
        long stepWatts = 0;
        int recalled = 0;
        boolean within = true;
        Reading later = null;
        for (Reading reading : readings.reversed()) {
            if (reading.atMillis > toMillis + READING_MILLIS) {
                continue;
            }
            if (!within && recalled >= STEPS_RECALLED) {
                break;
            }
            if (within) {
                lowWatts = Math.min(lowWatts, Math.min(reading.neededWatts, reading.aimedWatts));
                highWatts = Math.max(highWatts, Math.max(reading.neededWatts, reading.aimedWatts));
                unheardWatts = Math.max(unheardWatts, reading.unheardWatts);
                within = reading.atMillis > fromMillis;
            }
            if (later != null && recalled++ < STEPS_RECALLED) {
                stepWatts = Math.max(stepWatts, Math.abs(later.neededWatts - reading.neededWatts));
            }
            later = reading;
        }
        return later == null ? 0 : highWatts - lowWatts + stepWatts + unheardWatts;
    }
}
