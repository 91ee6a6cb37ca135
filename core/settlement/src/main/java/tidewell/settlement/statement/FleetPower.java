package tidewell.settlement.statement;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import tidewell.protocol.Shards;
import tidewell.settlement.query.ReadAhead;
import tidewell.settlement.query.Slice;
import tidewell.settlement.segment.Block;

/** Follows each unit's power from segment to segment, one log after another, and remembers how each responds. */
final class FleetPower {
    /** What a log's units may take together. In a large log their errors cancel, so each needs fewer. */
    private static final int CHANGES_FITTED_IN_A_LOG = 400_000;

    private static final int FEWEST_CHANGES_FITTED = 40;
    private static final int MOST_CHANGES_FITTED = 200;
    private static final int UNITS_PER_TASK = 64;

    /** Says who is paid for what a unit delivered after the hold of this row ran out. */
    interface Falls {
        LongConsumer payee(int unit, int row);
    }

    private final UnitPower.Sink sink;
    /** By shard and slot, since each log numbers its slots for itself. */
    private final Map<Integer, Map<Integer, ResponseFit>> fits = new HashMap<>();

    private final List<UnitPower> powers = new ArrayList<>();
    private int shard = Shards.NONE;

    FleetPower(UnitPower.Sink sink) {
        this.sink = sink;
    }

    /** Takes the rows of the wanted units in a block. */
    void add(Slice slice, IntPredicate wanted, Falls falls) throws IOException {
        if (slice.shard() != shard) {
            finish();
            shard = slice.shard();
        }
        int changes = Math.clamp(
                CHANGES_FITTED_IN_A_LOG / Math.max(1, slice.unitsInLog()), FEWEST_CHANGES_FITTED, MOST_CHANGES_FITTED);
        Map<Integer, ResponseFit> known = fits.computeIfAbsent(shard, _ -> new HashMap<>());
        int[] units = IntStream.range(0, slice.block().units()).filter(wanted).toArray();
        List<ResponseFit> unitFits = Arrays.stream(units)
                .mapToObj(unit -> known.computeIfAbsent(slice.slot(unit), _ -> new ResponseFit(changes)))
                .toList();
        learn(slice, units, unitFits);
        for (int i = 0; i < units.length; i++) {
            int unit = units[i];
            while (powers.size() <= slice.slot(unit)) {
                powers.add(new UnitPower(sink));
            }
            powers.get(slice.slot(unit)).add(slice, unit, unitFits.get(i).response(), row -> falls.payee(unit, row));
        }
    }

    private static void learn(Slice slice, int[] units, List<ResponseFit> fits) throws IOException {
        var work = new ReadAhead<Object>();
        for (List<Integer> batch : IntStream.range(0, units.length)
                .filter(i -> !fits.get(i).isSettled())
                .boxed()
                .gather(Gatherers.windowFixed(UNITS_PER_TASK))
                .toList()) {
            work.add(Executors.callable(() -> batch.forEach(i -> fits.get(i).learn(slice, units[i]))), _ -> {});
        }
        work.finish();
    }

    /** For a reader who wants only the falls, and can spare the cost of all other rows. */
    boolean concernsAFall(Slice slice, int unit) {
        Block block = slice.block();
        return IntStream.range(block.starts()[unit], block.starts()[unit + 1]).anyMatch(row -> slice.ranOut(unit, row))
                || (slice.shard() == shard
                        && slice.slot(unit) < powers.size()
                        && powers.get(slice.slot(unit)).isFalling());
    }

    /** The rows that follow, if any do, are of another period or log. */
    void finish() {
        powers.forEach(UnitPower::finish);
        powers.clear();
    }
}
