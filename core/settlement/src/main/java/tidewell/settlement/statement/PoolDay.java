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

    /** A target, in force from its due time until the next one's, or until the pool stops keeping it. */
    record Request(long fromMicros, long toMicros, long watts, long scheduledWatts, PoolSettings settings) {}

    private record EpochInQuarter(long epoch, int quarter) {}

    private static final class Net {
        long wattMillis;
    }

    final long fromMicros;
    final int quarters;
    final List<Request> requests = new ArrayList<>();
    final List<ScheduledPower.Stretch> scheduled = new ArrayList<>();
    /** The records as they came, each in the quarter of its proposal and signed by its epoch's sum. */
    final List<Energy> metered;
    /** By quarter. */
    final long[] commands;

    final long[] withoutRecord;
    final long[] impossible;
    final long[] timeInDoubt;

    private final Map<EpochInQuarter, Net> netByEpoch = new HashMap<>();
    private final PowerCurve.Builder power;
    private final FleetPower fleet;
    private final ScheduledPower schedule = new ScheduledPower();
    private long requestedEpoch;

    PoolDay(Quarters day) {
        fromMicros = day.fromMicros() - MARGIN_QUARTERS * Quarters.MICROS;
        quarters = day.count() + 2 * MARGIN_QUARTERS;
        metered = Stream.generate(Energy::new).limit(quarters).toList();
        commands = new long[quarters];
        withoutRecord = new long[quarters];
        impossible = new long[quarters];
        timeInDoubt = new long[quarters];
        power = new PowerCurve.Builder(fromMicros / 1_000, seconds());
        fleet = new FleetPower(power);
    }

    int seconds() {
        return quarters * Quarters.SECONDS;
    }

    Selection selection() {
        return Selection.period(fromMicros, fromMicros + quarters * Quarters.MICROS);
    }

    /** Gives the power that is left once the energy schedule is taken off. */
    PowerCurve read(Scan scan) throws IOException {
        scan.slices(this::begin);
        fleet.finish();
        netByEpoch.forEach((key, net) -> metered.get(key.quarter()).add(net.wattMillis));
        scheduled.addAll(schedule.finish());
        addSchedule(-1, power);
        return power.build();
    }

    PowerCurve scheduledPower() {
        var curve = new PowerCurve.Builder(fromMicros / 1_000, seconds());
        addSchedule(1, curve);
        return curve.build();
    }

    private void addSchedule(int sign, PowerCurve.Builder curve) {
        for (var stretch : scheduled) {
            curve.change(stretch.fromMicros() / 1_000, sign * stretch.watts() * 1_000);
            curve.change(stretch.toMicros() / 1_000, -sign * stretch.watts() * 1_000);
        }
    }

    private Scan.Visitor<Slice> begin(Part part) throws IOException {
        var segment = part.segment();
        boolean[] selected = part.selected();
        int[] quarterOf = new int[selected.length];
        Net[] nets = new Net[selected.length];
        for (int i = 0; i < selected.length; i++) {
            Allocation revision = segment.revisions().all().get(i).getAllocation();
            quarterOf[i] = selected[i] ? (int) ((revision.getProposedUs() - fromMicros) / Quarters.MICROS) : -1;
            if (selected[i]) {
                nets[i] = netByEpoch.computeIfAbsent(
                        new EpochInQuarter(revision.getEpoch(), quarterOf[i]), _ -> new Net());
                timeInDoubt[quarterOf[i]] += segment.revisions().timeInDoubt(i) ? 1 : 0;
            }
            if (!segment.contents().getSettings().hasShard()) {
                schedule.add(revision);
            }
            // Any revision will do, since the first of a standing target may be from long before the day.
            if (revision.getEpoch() > requestedEpoch
                    && !segment.contents().getSettings().hasShard()) {
                requestedEpoch = revision.getEpoch();
                request(revision, segment.contents().getSettings());
            }
        }
        return slice -> {
            slice.dropImpossible();
            for (int unit = 0; unit < slice.block().units(); unit++) {
                add(slice, unit, quarterOf, nets);
            }
            fleet.add(slice, _ -> true, (_, _) -> _ -> {});
        };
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
                    last.fromMicros(),
                    Math.min(last.toMicros(), endMicros),
                    last.watts(),
                    last.scheduledWatts(),
                    last.settings()));
        }
        long leftMillis = Math.max(0, settings.getKeepTargetMs() - target.getKeptMs());
        requests.add(new Request(
                dueMicros, dueMicros + leftMillis * 1_000, target.getTargetW(), target.getScheduledW(), settings));
    }

    private void add(Slice slice, int unit, int[] quarterOf, Net[] nets) {
        Block block = slice.block();
        for (int row = block.starts()[unit]; row < block.starts()[unit + 1]; row++) {
            int quarter = quarterOf[block.revision()[row]];
            if (quarter < 0) {
                continue;
            }
            commands[quarter]++;
            if (block.report()[row] == Block.NO_RECORD) {
                (slice.impossible(row).isPresent() ? impossible : withoutRecord)[quarter]++;
                continue;
            }
            int watts = block.deliveredWatts()[row];
            long millis = Integer.toUnsignedLong(block.inForceMillis()[row]);
            nets[block.revision()[row]].wattMillis += watts * millis;
        }
    }
}
