package tidewell.settlement.query;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidewell.protocol.Owners;
import tidewell.protocol.UnstatedLimits;
import tidewell.settlement.ledger.LedgerTail;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.Spans;
import tidewell.settlement.wire.Handover;
import tidewell.settlement.wire.Names;
import tidewell.settlement.wire.RollCall;

/** Reads how each unit stood, minute by minute. */
public final class Availability {
    /** A roll call waits at most this long for a revision, and a cut for the next segment's revisions. */
    private static final long NEAR_MICROS = Duration.ofMinutes(8).toNanos() / 1_000;

    private static final long MINUTE_MICROS = 60_000_000;

    // Bits of RollCall.missing.
    private static final int NO_DISCHARGE_LIMIT = 4;
    private static final int NO_CHARGE_LIMIT = 8;
    private static final int NO_READINGS = 15;

    /** One unit in one roll call. {@code owner} is empty where the owners are withheld. */
    public record Row(RollCall call, int slot, String unit, String owner, int spanWatts) {
        public long minuteMicros() {
            return call.getMinute() * MINUTE_MICROS;
        }

        public RollCall.State state() {
            return isHandedOver() ? call.getHandedStates(slot) : call.getStates(slot);
        }

        boolean isHandedOver() {
            return Availability.isHandedOver(call, slot);
        }

        /** Its two limits together, each within its rating. Older roll calls know only the sum of the ratings. */
        public long ratedLimitsWatts() {
            long watts = counted(call.getDischargeLimitW(slot), NO_DISCHARGE_LIMIT)
                    + counted(call.getChargeLimitW(slot), NO_CHARGE_LIMIT)
                    - (slot < call.getBeyondRatingsWCount() ? call.getBeyondRatingsW(slot) : 0);
            return Math.min(watts, spanWatts);
        }

        /** Roll calls of 0.8.0 and before have a zero for a limit that was left out, and do not say which units were slow. */
        private long counted(int limitWatts, int missingBit) {
            int missing = call.getMissing(slot);
            return limitWatts == 0 && (missing & missingBit) != 0 && missing != NO_READINGS
                    ? Math.round(UnstatedLimits.QUICK_SHARE * spanWatts / 2.0)
                    : Integer.toUnsignedLong(limitWatts);
        }

        /** Baseline, charge, and the limits of discharge and charge, each if it was reported. */
        public List<OptionalLong> values() {
            long[] all = {
                call.getBaselineW(slot),
                call.getChargePct(slot),
                Integer.toUnsignedLong(call.getDischargeLimitW(slot)),
                Integer.toUnsignedLong(call.getChargeLimitW(slot))
            };
            boolean heard = state() == RollCall.State.AVAILABLE || state() == RollCall.State.WITHDRAWN;
            return IntStream.range(0, all.length)
                    .mapToObj(i -> heard && (call.getMissing(slot) >> i & 1) == 0
                            ? OptionalLong.of(all[i])
                            : OptionalLong.empty())
                    .toList();
        }
    }

    private interface Blocks {
        Names names(int block) throws IOException;
    }

    /** Roll calls, with the units as a segment or a tail has them. */
    private record Source(List<ByteString> calls, Blocks blocks, Spans spans, boolean hasOwners) {}

    private record UnitMinute(String unit, long minute) {
        UnitMinute(Row row) {
            this(row.unit(), row.call().getMinute());
        }
    }

    private Availability() {}

    private static boolean isHandedOver(RollCall call, int slot) {
        return slot < call.getHandedStatesCount() && call.getHandedStates(slot) != RollCall.State.SILENT;
    }

    /**
     * By log, and last the minutes in which only a unit's former log heard it. A parent is listed before its heirs, whose
     * reports are the later ones.
     */
    static void read(PoolRecord record, Selection selection, Scan.Visitor<Row> visitor) throws IOException {
        Map<UnitMinute, Row> handed = new LinkedHashMap<>();
        for (String log : record.logs()) {
            if (record.concerns(log, selection)) {
                read(record.log(log), selection, row -> {
                    if (row.isHandedOver()) {
                        handed.put(new UnitMinute(row), row);
                    } else {
                        Row parents = handed.isEmpty() ? null : handed.remove(new UnitMinute(row));
                        visitor.visit(parents != null && row.state() == RollCall.State.SILENT ? parents : row);
                    }
                });
            }
        }
        for (Row row : handed.values()) {
            visitor.visit(row);
        }
    }

    /** By segment, then minute, then slot. */
    private static void read(LogRecord log, Selection selection, Scan.Visitor<Row> visitor) throws IOException {
        var period = new ChainScan(log, Selection.period(selection.fromMicros(), selection.toMicros()));
        NavigableSet<Long> needed = period.selected();
        for (long number : near(log.chain(), selection)) {
            // The margin before it may reach past retention where the period does not.
            SegmentFile file =
                    needed.contains(number) ? period.open(number) : log.chain().open(number);
            Link link = file.link();
            if (!file.isStub()
                    || (link.throughStamp() > link.afterStamp() && link.firstMicros() >= selection.fromMicros())) {
                var calls = ChainScan.withRows(file).notes().getRollCallsList();
                read(
                        new Source(calls, file::names, Spans.of(file.contents()), !file.withholdsOwners()),
                        selection,
                        visitor);
            }
        }
        if (log.tail().isPresent()) {
            LedgerTail tail = log.tail().get();
            read(new Source(tail.rollCalls(), tail::names, tail.spans(), true), selection, visitor);
        }
    }

    /**
     * The segments that may have a roll call of the period, rising. A link has only the times of revisions, and a segment's
     * roll calls lie anywhere between the revisions of its neighbours.
     */
    private static List<Long> near(Chain chain, Selection selection) throws IOException {
        var numbers = new ArrayList<Long>();
        for (long number = chain.head().number(); number > 0; number--) {
            Link link = chain.link(number);
            if (link.firstMicros() - NEAR_MICROS < selection.toMicros()) {
                numbers.add(number);
            }
            if (link.throughStamp() > link.afterStamp() && link.lastMicros() + NEAR_MICROS < selection.fromMicros()) {
                break;
            }
        }
        return numbers.reversed();
    }

    private static void read(Source source, Selection selection, Scan.Visitor<Row> visitor) throws IOException {
        for (ByteString encoded : source.calls()) {
            RollCall call = RollCall.parseFrom(encoded);
            if (selection.containsTime(call.getMinute() * MINUTE_MICROS)) {
                visit(source, call, selection, visitor);
            }
        }
    }

    private static void visit(Source source, RollCall call, Selection selection, Scan.Visitor<Row> visitor)
            throws IOException {
        boolean withOwners = selection.withOwners() && source.hasOwners();
        for (int block = 0; block * Block.MAX_UNITS < call.getStatesCount(); block++) {
            Names names = source.blocks().names(block);
            var handovers = names.getHandoversList().stream()
                    .collect(Collectors.toMap(Handover::getUnit, Handover::getFormerOwnersList));
            for (int unit = 0;
                    unit < names.getUnitsCount() && block * Block.MAX_UNITS + unit < call.getStatesCount();
                    unit++) {
                String name = names.getUnits(unit);
                int slot = block * Block.MAX_UNITS + unit;
                if ((call.getStates(slot) != RollCall.State.OUT_OF_SERVICE || isHandedOver(call, slot))
                        && selection.containsUnit(name, call.getMinute() * MINUTE_MICROS)) {
                    String owner = withOwners
                            ? Owners.at(
                                    names.getOwners(unit),
                                    handovers.getOrDefault(unit, List.of()),
                                    call.getMinute() * MINUTE_MICROS)
                            : "";
                    visitor.visit(new Row(
                            call,
                            slot,
                            name,
                            withOwners && owner.isEmpty() ? name : owner,
                            source.spans().largestWatts(slot)));
                }
            }
        }
    }
}
