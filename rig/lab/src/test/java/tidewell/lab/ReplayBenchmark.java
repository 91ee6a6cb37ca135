package tidewell.lab;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import tidewell.planner.Planner;
import tidewell.protocol.ReportRows;
import tidewell.protocol.log.Setpoints;

/**
 * Plays what the replicas of some pools were told into fresh planners, and times each stage. Arguments: the units of a pool,
 * the pools, and how many copies of them run in turn, so that they do not fit the processor's cache.
 */
final class ReplayBenchmark {
    private static final int WARM_FROM_SECONDS = 40;
    private static final int SECONDS = 110;
    private static final int TURN_MILLIS = 100;

    /** Each call's nanoseconds. */
    final Map<String, LongSummaryStatistics> stages = new TreeMap<>();

    private final ReportRows rows = new ReportRows();
    private long reports;
    private long commands;

    public static void main(String[] arguments) throws Exception {
        int units = Integer.parseInt(arguments[0]);
        int pools = Integer.parseInt(arguments[1]);
        int copies = Integer.parseInt(arguments[2]);
        List<Capture> captures = new ArrayList<>();
        for (int seed = 1; seed <= pools; seed++) {
            captures.addAll(Capture.ofReplicas(
                    "seed: %d, units: %d, hardware: real, duration_s: %d, activations: [{from_s: 0, to_s: %d, level: 0.95}]"
                            .formatted(seed, units, SECONDS, SECONDS)));
        }
        var benchmark = new ReplayBenchmark();
        List<Replay> replays = new ArrayList<>();
        for (int copy = 0; copy < copies; copy++) {
            captures.forEach(capture -> replays.add(benchmark.new Replay(capture)));
        }
        for (int millis = -SECONDS * 1000; millis <= SECONDS * 1000; millis += TURN_MILLIS) {
            for (Replay replay : replays) {
                replay.playUntil(millis);
            }
            if (millis == WARM_FROM_SECONDS * 1000) {
                benchmark.stages.clear();
                benchmark.reports = benchmark.commands = 0;
            }
        }
        double unitSeconds = (double) units * pools * copies * (SECONDS - WARM_FROM_SECONDS);
        System.out.printf("%-12s %16s %12s%n", "stage", "ns a unit-second", "ms a call");
        benchmark.stages.forEach((stage, nanos) -> System.out.printf(
                "%-12s %16.0f %12.3f%n", stage, (double) nanos.getSum() / unitSeconds, nanos.getAverage() / 1e6));
        System.out.printf(
                "%d ns a report, %d ns a command%n",
                benchmark.nanos("heard") / benchmark.reports, benchmark.nanos("commanded") / benchmark.commands);
    }

    private long nanos(String stage) {
        return requireNonNull(stages.get(stage)).getSum();
    }

    final class Replay {
        final Planner planner = Planner.create();
        private final List<Capture.Call> calls;
        private int next;

        Replay(Capture capture) {
            calls = capture.calls;
        }

        void playUntil(long millis) throws ReflectiveOperationException, InvalidProtocolBufferException {
            while (next < calls.size() && calls.get(next).atMillis() < millis) {
                if (calls.get(next) instanceof Capture.Other call) {
                    long startNanos = System.nanoTime();
                    call.method().invoke(planner, call.arguments().toArray());
                    count(call.method().getName(), startNanos);
                    if (call.method().getName().equals("commanded")) {
                        commands += ((Setpoints) call.arguments().get(1)).getSlotsCount();
                    }
                    next++;
                } else {
                    playReports(millis);
                }
            }
        }

        private void playReports(long millis) throws InvalidProtocolBufferException {
            int first = next;
            long startNanos = System.nanoTime();
            rows.clear();
            for (;
                    next < calls.size() && calls.get(next) instanceof Capture.Heard call && call.atMillis() < millis;
                    next++) {
                rows.decode(call.padded(), 0, call.padded().length - ReportRows.PADDING_BYTES);
            }
            count("decoding", startNanos);
            startNanos = System.nanoTime();
            for (int i = first; i < next; i++) {
                planner.heard(rows.row(i - first), ((Capture.Heard) calls.get(i)).heardMillis());
            }
            Capture.readWaitingReports(planner);
            count("heard", startNanos);
            reports += next - first;
        }

        private void count(String stage, long startNanos) {
            long nanos = System.nanoTime() - startNanos;
            stages.computeIfAbsent(stage, _ -> new LongSummaryStatistics()).accept(nanos);
        }
    }
}
