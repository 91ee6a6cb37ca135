package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Setpoints;

/** A revision's allocated power, with the orders of silent units, is what units were told, within the band. */
@Tag("slow")
class AllocatedPowerTest {
    private static final long LONGEST_FENCE_MICROS = 3_000_000;

    private record Key(int slot, long epoch, int revision) {}

    private record Command(Key key, long proposedMicros, int watts, int holdMillis) {}

    private final Map<Key, Integer> inForceMillis = new HashMap<>();

    @Test
    void anAllocationCountsLateCommandsThatLand() {
        for (int seed : new int[] {8, 2}) {
            String keys = "seed: " + seed
                    + ", events: [{at_s: 33.18, do: delay, direction: down, units: {share: 0.6}, delay_s: 1.2, for_s: 60}]";
            assertThat(worstErrorInBands(keys, _ -> 0))
                    .as("with no unit silent, and so with nothing stated apart: " + keys)
                    .isLessThanOrEqualTo(1);
        }
    }

    @Test
    void andWhatSilentUnitsWereAskedForInCaseTheyHear() {
        String keys = "seed: 8, nameplate_ratio: 1.3, "
                + "events: [{at_s: 33.18, do: silence, direction: up, units: {share: 0.4}, for_s: 12}]";
        assertThat(worstErrorInBands(keys)).isLessThanOrEqualTo(1);
    }

    /** Units that hear send what those that are cut off send, so no one figure is true of both. */
    @Test
    void whichTheOtherTwoFiguresLeaveOut() {
        String keys = "seed: 8, nameplate_ratio: 1.3, "
                + "events: [{at_s: 33.18, do: silence, direction: up, units: {share: 0.4}, for_s: 12}]";
        assertThat(worstErrorInBands(keys, _ -> 0)).isGreaterThan(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "hardware: real, events: [{at_s: 33.18, do: silence, direction: up, units: {share: 0.4}, for_s: 12}]",
                "events: [{at_s: 33.18, do: silence, direction: up, units: {share: 1}, for_s: 8}]",
                "events: [{at_s: 33.18, do: silence, direction: up, units: {share: 0.4}, for_s: 12}, {at_s: 36, do: kill, node: 0, for_s: 1}]"
            })
    void whateverElseHappensMeanwhile(String keys) {
        assertThat(worstErrorInBands("seed: 3, nameplate_ratio: 1.3, " + keys)).isLessThanOrEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"0, 28.3", "6000, 28.3", "6000, 29.8"})
    void soItIsUnderASuccessorThatWasPausedJustBefore(int gapMillis, double killSeconds) {
        for (int seed : new int[] {1, 2, 9}) {
            String events = "{at_s: 25.2, do: pause, node: 0, for_s: 3}, {at_s: %s, do: kill, node: 0, for_s: 5}"
                    .formatted(killSeconds);
            assertThat(worstErrorOfSlowReporters(seed, gapMillis, events))
                    .as("seed " + seed)
                    .isLessThanOrEqualTo(1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 6})
    void oneThatHasJustStartedStatesWhatItCannotKnowUntilAllHaveReported(int seed) {
        Hearing run = slowReporters(seed, 0, "{at_s: 25.2, do: kill, node: [0, 1, 2], for_s: 0.1}");

        assertThat(worstErrorInBands(run, Allocation::getIfHeardW, Allocation::getUnknownW))
                .isLessThanOrEqualTo(1);
        assertThat(run.recording.revisions)
                .filteredOn(revision ->
                        revision.atMillis() > 15_000 && revision.allocation().getUnknownW() > 0)
                .isNotEmpty()
                .allMatch(revision -> revision.atMillis() > 25_200 && revision.atMillis() < 40_000);
    }

    /** They send what those that hear send, which is nothing. So their orders must not pass for placed power. */
    @Test
    void unitsThatAreCutOffStillLeaveTheRecordShort() {
        Hearing run = Hearing.of(
                        "seed: 8, units: 500, duration_s: 50, nameplate_ratio: 1.3, "
                                + "events: [{at_s: 33.18, do: silence, units: {share: 0.4}, for_s: 15}]",
                        _ -> 0.9)
                .run();

        double lackWatts =
                1e3 * (run.targetKw(22) - run.kw(45_000, 46_000).max().orElseThrow());
        assertThat(lackWatts).isGreaterThan(3e3 * run.bandKw(22));
        assertThat(run.recording.revisions.stream()
                        .filter(revision -> revision.atMillis() > 45_000 && revision.atMillis() < 46_000)
                        .map(revision -> (double) revision.allocation().getShortW()))
                .isNotEmpty()
                .allMatch(shortWatts -> shortWatts > lackWatts / 2);
    }

    private double worstErrorInBands(String keys) {
        return worstErrorInBands(keys, Allocation::getIfHeardW);
    }

    private double worstErrorInBands(String keys, ToLongFunction<Allocation> apartWatts) {
        return worstErrorInBands(Hearing.of("units: 500, duration_s: 50, " + keys, _ -> 0.9), apartWatts, _ -> 0);
    }

    private double worstErrorOfSlowReporters(int seed, int gapMillis, String events) {
        return worstErrorInBands(slowReporters(seed, gapMillis, events), Allocation::getIfHeardW, _ -> 0);
    }

    private static Hearing slowReporters(int seed, int gapMillis, String events) {
        String keys =
                "seed: %d, units: 120, duration_s: 40, columns: {command_gap_ms: %d, sim_report_ms: 4000}, events: [%s]"
                        .formatted(seed, gapMillis, events);
        return Hearing.of(keys);
    }

    private double worstErrorInBands(
            Hearing run, ToLongFunction<Allocation> apartWatts, ToLongFunction<Allocation> unknownWatts) {
        inForceMillis.clear();
        run.trial.sockets.firmware = reports -> {
            reports.getReportsList()
                    .forEach(report -> report.getRecordsList()
                            .forEach(record -> inForceMillis.put(
                                    new Key(report.getSlot(), record.getEpoch(), record.getRevision()),
                                    record.getInForceMs())));
            return reports;
        };
        run.run();

        Map<Integer, List<Command>> told = new HashMap<>();
        double worstBands = 0;
        for (Recording.Revision revision : run.recording.revisions) {
            Allocation allocation = revision.allocation();
            Setpoints setpoints = allocation.getSetpoints();
            for (int i = 0; i < setpoints.getSlotsCount(); i++) {
                var key = new Key(setpoints.getSlots(i), allocation.getEpoch(), allocation.getRevision());
                told.computeIfAbsent(key.slot(), _ -> new ArrayList<>())
                        .add(new Command(
                                key, allocation.getProposedUs(), setpoints.getWatts(i), setpoints.getHoldMs(i)));
            }
            if (revision.commands() > 0) {
                double bandWatts = Pools.bandWatts(run.settings, allocation.getTargetW());
                long errorWatts = errorWatts(allocation, apartWatts.applyAsLong(allocation), told);
                worstBands =
                        Math.max(worstBands, (double) (errorWatts - unknownWatts.applyAsLong(allocation)) / bandWatts);
            }
        }
        return worstBands;
    }

    private long errorWatts(Allocation allocation, long apartWatts, Map<Integer, List<Command>> told) {
        long lowWatts = 0;
        long highWatts = 0;
        for (List<Command> commands : told.values()) {
            LongSummaryStatistics span =
                    possibleWatts(commands, allocation.getProposedUs()).summaryStatistics();
            lowWatts += span.getMin();
            highWatts += span.getMax();
        }
        long statedWatts = allocation.getAllocatedW() + allocation.getHeldW() + apartWatts;
        return Math.abs(statedWatts - Math.clamp(statedWatts, lowWatts, highWatts));
    }

    /** A unit whose records do not show its last command in force counts for anything that it was lately told. */
    private LongStream possibleWatts(List<Command> commands, long atMicros) {
        Command last = commands.getLast();
        Integer millis = inForceMillis.get(last.key());
        if (millis != null && atMicros <= last.proposedMicros() + Math.min(millis, last.holdMillis()) * 1_000L) {
            return LongStream.of(last.watts());
        }
        return LongStream.concat(
                LongStream.of(0),
                commands.stream()
                        .filter(each ->
                                atMicros < each.proposedMicros() + each.holdMillis() * 1_000L + LONGEST_FENCE_MICROS)
                        .mapToLong(Command::watts));
    }
}
