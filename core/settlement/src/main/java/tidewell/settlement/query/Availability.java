package tidewell.settlement.query;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidewell.protocol.Owners;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.wire.Handover;
import tidewell.settlement.wire.Names;
import tidewell.settlement.wire.RollCall;

/** Reads how each unit stood, minute by minute. Only sealed segments have that. */
public final class Availability {
    /** A roll call is in a segment whose revisions are at most this far from it. */
    private static final long NEAR_MICROS = Duration.ofMinutes(8).toNanos() / 1_000;

    private static final long MINUTE_MICROS = 60_000_000;

    /** One unit in one roll call. {@code owner} is empty where the owners are withheld. */
    public record Row(RollCall call, int slot, String unit, String owner) {
        public long minuteMicros() {
            return call.getMinute() * MINUTE_MICROS;
        }

        public RollCall.State state() {
            return call.getStates(slot);
        }

        /** Baseline, charge, and the limits of discharge and charge, each if it was reported. */
        public List<OptionalInt> values() {
            int[] all = {
                call.getBaselineW(slot),
                call.getChargePct(slot),
                call.getDischargeLimitW(slot),
                call.getChargeLimitW(slot)
            };
            boolean heard = state() == RollCall.State.AVAILABLE || state() == RollCall.State.WITHDRAWN;
            return IntStream.range(0, all.length)
                    .mapToObj(i -> heard && (call.getMissing(slot) >> i & 1) == 0
                            ? OptionalInt.of(all[i])
                            : OptionalInt.empty())
                    .toList();
        }
    }

    private Availability() {}

    /** By segment, then minute, then slot. */
    static void read(LogRecord log, Selection selection, Visitor visitor) throws IOException {
        Selection near = Selection.period(
                Math.max(selection.fromMicros(), Long.MIN_VALUE + NEAR_MICROS) - NEAR_MICROS,
                Math.min(selection.toMicros(), Long.MAX_VALUE - NEAR_MICROS) + NEAR_MICROS);
        for (long number : new ChainScan(log, near).selected()) {
            SegmentFile file = log.chain().open(number);
            // The margin may reach past retention where the period does not.
            for (ByteString encoded :
                    file.isStub() ? List.<ByteString>of() : file.evidence().getRollCallsList()) {
                RollCall call = RollCall.parseFrom(encoded);
                if (selection.containsTime(call.getMinute() * MINUTE_MICROS)) {
                    visit(file, call, selection, visitor);
                }
            }
        }
    }

    /** Takes each row with the nameplate from full charge to full discharge, which bounds what the unit may claim. */
    public interface Visitor {
        void visit(Row row, int spanWatts) throws IOException;
    }

    private static void visit(SegmentFile file, RollCall call, Selection selection, Visitor visitor)
            throws IOException {
        boolean withOwners = selection.withOwners() && !file.withholdsOwners();
        for (int block = 0; block * Block.MAX_UNITS < call.getStatesCount(); block++) {
            Names names = file.names(block);
            var handovers = names.getHandoversList().stream()
                    .collect(Collectors.toMap(Handover::getUnit, Handover::getFormerOwnersList));
            for (int unit = 0;
                    unit < names.getUnitsCount() && block * Block.MAX_UNITS + unit < call.getStatesCount();
                    unit++) {
                String name = names.getUnits(unit);
                int slot = block * Block.MAX_UNITS + unit;
                if (call.getStates(slot) != RollCall.State.OUT_OF_SERVICE
                        && selection.unit().map(name::equals).orElse(true)) {
                    String owner = withOwners
                            ? Owners.at(
                                    names.getOwners(unit),
                                    handovers.getOrDefault(unit, List.of()),
                                    call.getMinute() * MINUTE_MICROS)
                            : "";
                    visitor.visit(
                            new Row(call, slot, name, withOwners && owner.isEmpty() ? name : owner),
                            file.contents().getSpanW(slot));
                }
            }
        }
    }
}
