package tidewell.settlement.statement;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.PoolSettings;
import tidewell.settlement.query.Part;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Selection;
import tidewell.settlement.query.Slice;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Revisions;

/**
 * What a pool was asked for and delivered over a day, and over a quarter-hour on each side, which the scores look
 * back and ahead into. Quarters and seconds count from the start of that margin.
 */
final class PoolDay {
    static final int MARGIN_QUARTERS = 1;

    private static final int TICKS_PER_QUARTER = Quarters.SECONDS * PowerCurve.TICKS_PER_SECOND;

    /** A target, in force from its due time until the next one's, or until the pool stops keeping it. */
    record Request(long fromMicros, long toMicros, long watts, PoolSettings settings) {}

    private record EpochInQuarter(long epoch, int quarter) {}

    /** Units that pull against each other deliver nothing to the grid, so a pool's direction is that of their sum. */
    private static final class Net {
        long wattMillis;
        long runOnWattMillis;
    }

    final long fromMicros;
    final int quarters;
    final List<Request> requests = new ArrayList<>();
    final List<Energy> delivered;
    /** What no record's mean shows: the run-on after holds, and what cancels when the pool changes direction. */
    final List<Energy> estimated;
    /** By quarter. */
    final long[] commands;

    final long[] withoutRecord;
    final long[] impossible;
    final long[] timeInDoubt;

    private final Map<EpochInQuarter, Net> netByEpoch = new HashMap<>();
    private final PowerCurve.Builder power;

    PoolDay(Quarters day) {
        fromMicros = day.fromMicros() - MARGIN_QUARTERS * Quarters.MICROS;
        quarters = day.count() + 2 * MARGIN_QUARTERS;
        delivered = Stream.generate(Energy::new).limit(quarters).toList();
        estimated = Stream.generate(Energy::new).limit(quarters).toList();
        commands = new long[quarters];
        withoutRecord = new long[quarters];
        impossible = new long[quarters];
        timeInDoubt = new long[quarters];
        power = new PowerCurve.Builder(seconds());
    }

    int seconds() {
        return quarters * Quarters.SECONDS;
    }

    Selection selection() {
        return Selection.period(fromMicros, fromMicros + quarters * Quarters.MICROS);
    }

    PowerCurve read(Scan scan) throws IOException {
        scan.slices(this::begin);
        netByEpoch.forEach((key, net) -> {
            delivered.get(key.quarter()).add(net.wattMillis);
            estimated.get(key.quarter()).change(net.wattMillis, net.wattMillis + net.runOnWattMillis);
        });
        PowerCurve curve = power.build();
        for (int quarter = 0; quarter < quarters; quarter++) {
            estimateCrossings(curve, quarter);
        }
        for (int i = 1; i + 1 < requests.size(); i++) {
            estimateReversal(curve, i);
        }
        return curve;
    }

    /**
     * An epoch's records outlast it, so their sum can have another sign than the pool had at the time. What that moves
     * is the same in both directions, and is read from the smaller, where it is not lost in other errors.
     */
    private void estimateCrossings(PowerCurve curve, int quarter) {
        Energy byTime = curve.energy(quarter * TICKS_PER_QUARTER, (quarter + 1) * TICKS_PER_QUARTER);
        estimated
                .get(quarter)
                .addBothWays(byTime.smaller() - delivered.get(quarter).smaller());
    }

    private void estimateReversal(PowerCurve curve, int request) {
        Request during = requests.get(request);
        long wattMillis = Reversal.cancelledWattMillis(
                meanWatts(curve, requests.get(request - 1)),
                meanWatts(curve, during),
                meanWatts(curve, requests.get(request + 1)),
                (double) (during.toMicros() - during.fromMicros()) / 1_000);
        int fromTick = curve.tickAt(during.fromMicros() - fromMicros);
        // Later revisions split the epoch, and what they show has been counted with the crossings.
        Energy shown = curve.energy(fromTick, curve.tickAt(during.toMicros() - fromMicros));
        estimated.get(quarterOf(fromTick)).addBothWays(Math.max(0, wattMillis - shown.smaller()));
    }

    private double meanWatts(PowerCurve curve, Request request) {
        return curve.meanWatts(
                curve.tickAt(request.fromMicros() - fromMicros), curve.tickAt(request.toMicros() - fromMicros));
    }

    private Scan.Visitor<Slice> begin(Part part) throws IOException {
        var segment = part.segment();
        boolean[] selected = part.selected();
        int[] startTick = new int[selected.length];
        Net[] nets = new Net[selected.length];
        for (int i = 0; i < selected.length; i++) {
            Allocation revision = segment.revisions().all().get(i).getAllocation();
            startTick[i] = selected[i] ? (int) ((revision.getProposedUs() - fromMicros) / PowerCurve.TICK_MICROS) : -1;
            nets[i] = netByEpoch.computeIfAbsent(
                    new EpochInQuarter(revision.getEpoch(), quarterOf(startTick[i])), _ -> new Net());
            if (selected[i] && segment.revisions().timeInDoubt(i)) {
                timeInDoubt[quarterOf(startTick[i])]++;
            }
            if (revision.getRevision() == 0 && !segment.contents().getSettings().hasShard()) {
                request(revision, segment.contents().getSettings());
            }
        }
        power.beginLog(segment.contents().getSettings().getName());
        power.grow(segment.blocks() * Block.MAX_UNITS);
        return slice -> {
            slice.dropImpossible();
            RunOn.Estimates runOn = (row, wattMillis) -> {
                int revision = slice.block().revision()[row];
                nets[revision].runOnWattMillis += selected[revision] ? wattMillis : 0;
            };
            for (int unit = 0; unit < slice.block().units(); unit++) {
                add(slice, unit, startTick, nets);
                RunOn.estimate(slice, unit, runOn);
            }
        };
    }

    private static int quarterOf(int tick) {
        return tick / TICKS_PER_QUARTER;
    }

    private void request(Allocation target, PoolSettings settings) {
        long dueMicros = target.getDueUs();
        if (!requests.isEmpty()) {
            Request last = requests.removeLast();
            // After a clock has gone back, the targets that follow must not all wait for the time that it showed.
            boolean wentBack =
                    dueMicros < last.fromMicros() - settings.getDeadlineMs() * 1_000L - Revisions.CLOCK_STEP_MICROS;
            dueMicros = wentBack ? dueMicros : Math.max(dueMicros, last.fromMicros());
            long endMicros = wentBack ? last.fromMicros() + settings.getPeriodMs() * 1_000L : dueMicros;
            requests.add(new Request(
                    last.fromMicros(), Math.min(last.toMicros(), endMicros), last.watts(), last.settings()));
        }
        requests.add(
                new Request(dueMicros, dueMicros + settings.getKeepTargetMs() * 1_000L, target.getTargetW(), settings));
    }

    private void add(Slice slice, int unit, int[] startTick, Net[] nets) {
        Block block = slice.block();
        for (int row = block.starts()[unit]; row < block.starts()[unit + 1]; row++) {
            int start = startTick[block.revision()[row]];
            if (start < 0) {
                continue;
            }
            int quarter = quarterOf(start);
            commands[quarter]++;
            if (block.report()[row] == Block.NO_RECORD) {
                (slice.impossible(row).isPresent() ? impossible : withoutRecord)[quarter]++;
                continue;
            }
            int watts = block.deliveredWatts()[row];
            long millis = Integer.toUnsignedLong(block.inForceMillis()[row]);
            nets[block.revision()[row]].wattMillis += watts * millis;
            power.add(slice.slot(unit), start, watts, millis);
        }
    }
}
