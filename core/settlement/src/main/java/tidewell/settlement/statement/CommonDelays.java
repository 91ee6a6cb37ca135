package tidewell.settlement.statement;

import static tidewell.protocol.Commanding.CLOCK_DRIFT;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import tidewell.protocol.Counted;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.settlement.query.Slice;
import tidewell.settlement.segment.Block;

/**
 * How late nearly all of a log's commands were, revision by revision. A unit that boots meanwhile has no prompt command to
 * date its clock by, and would seem to move ahead of the rest. The clocks of the log's first units show the delay, and
 * without those a widened fence does.
 */
final class CommonDelays {
    private static final int WITNESSES = 256;

    /** The delay is the median of so many commands, none of them older than this. */
    private static final int SAMPLES = 16;

    private static final int FRESH_MILLIS = 5_000;

    /** Less is the usual jitter of commits and links. */
    private static final int LEAST_MILLIS = 300;

    private static final int LEAST_USUAL_FENCE_MILLIS = 1_500;

    /** @param aheadMillis the unit's clock as it applied the command, less the time of its proposal */
    private record Sample(long proposedMillis, int aheadMillis, double delayMillis) {}

    private static final class Log {
        final Map<Integer, Sample> lastOfUnit = new HashMap<>();
        final double[] delaysMillis = new double[SAMPLES];
        final long[] proposedMillis = new long[SAMPLES];
        int next;

        void see(Block block, int unit, int row, long atMillis) {
            Counted counted = block.counters().get(row);
            Sample last = lastOfUnit.remove(unit);
            if (!counted.hasCounters()) {
                return;
            }
            int aheadMillis = counted.startClockMillis() - (int) atMillis;
            double delayMillis = last == null || block.report()[row] != Block.RECORD
                    ? Double.POSITIVE_INFINITY
                    : Math.max(
                            0,
                            last.delayMillis()
                                    + (aheadMillis - last.aheadMillis())
                                    - CLOCK_DRIFT * Math.abs(atMillis - last.proposedMillis()));
            if (delayMillis <= Arrivals.LATEST_ARRIVAL_MILLIS) {
                delaysMillis[next] = delayMillis;
                proposedMillis[next] = atMillis;
                next = (next + 1) % SAMPLES;
            } else {
                delayMillis = shownMillis(atMillis);
            }
            lastOfUnit.put(unit, new Sample(atMillis, aheadMillis, delayMillis));
        }

        int shownMillis(long atMillis) {
            if (Math.abs(atMillis - proposedMillis[next]) > FRESH_MILLIS) {
                return 0;
            }
            double[] sorted = delaysMillis.clone();
            Arrays.sort(sorted);
            return sorted[SAMPLES / 2 - 1] < LEAST_MILLIS ? 0 : (int) sorted[SAMPLES / 2 - 1];
        }
    }

    private final Map<Integer, Log> logs = new HashMap<>();
    /** Of the log that is being read, by each segment's first stamp, since its other blocks may come in a later pass. */
    private final Map<Long, int[]> bySegment = new HashMap<>();

    /** Takes each log's slices in order. */
    int[] byRevision(Slice slice, boolean[] selected) {
        long stamp = selected.length == 0 ? Stamp.NONE : slice.revisions().stamps()[0];
        if (slice.slot(0) == 0) {
            int[] millis = read(slice, selected);
            bySegment.put(stamp, millis);
        }
        return Objects.requireNonNull(bySegment.get(stamp));
    }

    private int[] read(Slice slice, boolean[] selected) {
        if (!logs.containsKey(slice.shard())) {
            bySegment.clear();
        }
        Log log = logs.computeIfAbsent(slice.shard(), _ -> new Log());
        Block block = slice.block();
        // By revision, then by unit.
        LongStream.Builder keys = LongStream.builder();
        int[] nextRow = Arrays.copyOf(block.starts(), Math.min(WITNESSES, block.units()));
        for (int unit = 0; unit < nextRow.length; unit++) {
            for (int row = block.starts()[unit]; row < block.starts()[unit + 1]; row++) {
                keys.add((long) block.revision()[row] * WITNESSES + unit);
            }
        }
        long[] sorted = keys.build().sorted().toArray();
        int[] byRevision = new int[selected.length];
        int place = 0;
        for (int revision = 0; revision < selected.length; revision++) {
            long atMillis = slice.revisions().proposedMicros()[revision] / 1_000;
            for (; place < sorted.length && sorted[place] / WITNESSES == revision; place++) {
                int unit = (int) (sorted[place] % WITNESSES);
                int row = nextRow[unit]++;
                if (selected[revision] && block.report()[row] != Block.NO_RECORD) {
                    log.see(block, unit, row, atMillis);
                }
            }
            int shownMillis = log.shownMillis(atMillis);
            byRevision[revision] = shownMillis > 0 ? shownMillis : byFenceMillis(slice, revision);
        }
        return byRevision;
    }

    /** A pool widens its fence window only while nearly all commands need the whole of the usual one, or more. */
    private static int byFenceMillis(Slice slice, int index) {
        Allocation revision = slice.revisions().all().get(index).getAllocation();
        int windowMillis = revision.getFenceMs() - revision.getCommitAllowanceMs() - revision.getWithheldFenceMs();
        if (windowMillis <= LEAST_USUAL_FENCE_MILLIS) {
            return 0;
        }
        int usualMillis =
                Math.max(LEAST_USUAL_FENCE_MILLIS, slice.settingsAt(index).getFenceMs());
        return windowMillis > usualMillis ? usualMillis : 0;
    }
}
