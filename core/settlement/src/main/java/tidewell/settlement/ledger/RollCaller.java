package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import tidewell.protocol.Clock;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.ReportRow;
import tidewell.protocol.UnstatedLimits;
import tidewell.protocol.log.Unit;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.wire.Cut;
import tidewell.settlement.wire.LoggedRollCall;
import tidewell.settlement.wire.RollCall;

/**
 * Notes once a minute how each unit stands, while this replica leads. A note is logged at once, unless the pool is idle:
 * then only those of the last few minutes wait for its next revision.
 */
final class RollCaller {
    private static final long MINUTE_MICROS = 60_000_000;
    /** Longer than any unit's report period. */
    private static final long LISTEN_MICROS = 12_000_000;

    /** So long between two ticks is a stall. */
    private static final long STALL_MICROS = 2_000_000;

    private static final int COLUMNS = 7;

    /** What a segment's builder needs to know of its roll calls. */
    record Summary(List<ByteString> encoded, long firstMicros, long lastMicros, boolean needsNewestFormat) {
        static final Summary NONE = new Summary(List.of(), Long.MAX_VALUE, Long.MIN_VALUE, false);

        static Summary of(Cut cut) throws InvalidProtocolBufferException {
            var micros = new LongSummaryStatistics();
            boolean newest = false;
            for (ByteString encoded : cut.getRollCallsList()) {
                RollCall call = RollCall.parseFrom(encoded);
                micros.accept(call.getMinute() * MINUTE_MICROS);
                newest |= call.getBeyondRatingsWCount() > 0 || call.getHandedStatesCount() > 0;
            }
            return new Summary(cut.getRollCallsList(), micros.getMin(), micros.getMax(), newest);
        }
    }

    private final Deque<LoggedRollCall> waiting = new ArrayDeque<>();
    /** By slot: its values in the order of {@link RollCall}, and 1 if it gave its delivery. Empty while not listening. */
    private int[] heard = {};

    /** The slots that were in service as the listening began. Any other may not have been able to reach this log. */
    private final BitSet served = new BitSet();

    private long minute;
    /** The newest in which it has heard a unit that it was handing over. */
    private long handedMinute = Long.MIN_VALUE;

    /** When the listening ends. */
    private long untilMicros;

    private long lastMicros;
    private long lastMillis;
    private boolean deaf;

    void deafen(boolean isDeaf) {
        deaf = isDeaf;
        if (deaf) {
            heard = new int[0];
        }
    }

    void heard(ReportRow report) {
        int at = report.getSlot() * COLUMNS;
        if (at < heard.length) {
            heard[at] = report.getWithdrawn() ? RollCall.State.WITHDRAWN_VALUE : RollCall.State.AVAILABLE_VALUE;
            heard[at + 1] = report.getBaselineW();
            heard[at + 2] = report.getChargePct();
            heard[at + 3] = report.getDischargeLimitW();
            heard[at + 4] = report.getChargeLimitW();
            heard[at + 5] = (report.hasBaselineW() ? 0 : 1)
                    | (report.hasChargePct() ? 0 : 2)
                    | (report.hasDischargeLimitW() ? 0 : 4)
                    | (report.hasChargeLimitW() ? 0 : 8);
            heard[at + 6] = report.hasDeliveredW() ? 1 : 0;
        }
    }

    /** A replica that did not listen throughout would call units silent that were not. */
    void tick(Clock clock, boolean leads, LedgerRoster roster) {
        long nowMicros = clock.wallMicros();
        long passedMicros = (clock.nowMillis() - lastMillis) * 1_000;
        boolean stepped = Math.abs(nowMicros - lastMicros - passedMicros) >= Revisions.CLOCK_STEP_MICROS;
        long listenMicros = nowMicros - nowMicros % MINUTE_MICROS + MINUTE_MICROS - LISTEN_MICROS;
        // What came while the node stood still may be unread yet, or lost, so that time is made up.
        untilMicros += passedMicros >= STALL_MICROS ? passedMicros : 0;
        if (!leads || deaf || stepped || passedMicros > LISTEN_MICROS) {
            heard = new int[0];
        } else if (heard.length > 0 && nowMicros >= untilMicros) {
            waiting.add(LoggedRollCall.newBuilder()
                    .setMinute(minute)
                    .setCall(encode(roster, clock.isInDoubt()))
                    .build());
            heard = new int[0];
        } else if (lastMicros < listenMicros && nowMicros >= listenMicros) {
            untilMicros = (passedMicros >= STALL_MICROS ? nowMicros : listenMicros) + LISTEN_MICROS;
            minute = nowMicros / MINUTE_MICROS;
            heard = new int[roster.size() * COLUMNS];
            for (int slot = 0; slot < roster.size(); slot++) {
                served.set(slot, roster.unit(slot).getStanding() == Unit.Standing.ACTIVE);
            }
        }
        waiting.removeIf(taken -> taken.getMinute() < nowMicros / MINUTE_MICROS - LedgerMargins.MAX_ROLL_CALLS_IN_A_CUT
                || taken.getMinute() > nowMicros / MINUTE_MICROS);
        lastMicros = nowMicros;
        lastMillis = clock.nowMillis();
    }

    /** All of a node's logs do this at once, and too seldom to be compiled. So it calls only code that is, and no builder. */
    private ByteString encode(LedgerRoster roster, boolean timeInDoubt) {
        int units = heard.length / COLUMNS;
        var call = new Columns(units);
        try {
            for (int slot = 0; slot < units; slot++) {
                call.add(slot, roster);
            }
        } catch (IOException impossible) {
            throw new IllegalStateException("a column has room for every unit", impossible);
        }
        return call.encoded(timeInDoubt);
    }

    private final class Columns {
        private final PackedColumn states;
        private final PackedColumn baselines;
        private final PackedColumn charges;
        private final PackedColumn dischargeLimits;
        private final PackedColumn chargeLimits;
        private final PackedColumn missing;
        private final PackedColumn beyondRatings;
        private final PackedColumn handedStates;
        private long anyBeyondWatts;

        Columns(int units) {
            states = new PackedColumn(RollCall.STATES_FIELD_NUMBER, units);
            baselines = new PackedColumn(RollCall.BASELINE_W_FIELD_NUMBER, units);
            charges = new PackedColumn(RollCall.CHARGE_PCT_FIELD_NUMBER, units);
            dischargeLimits = new PackedColumn(RollCall.DISCHARGE_LIMIT_W_FIELD_NUMBER, units);
            chargeLimits = new PackedColumn(RollCall.CHARGE_LIMIT_W_FIELD_NUMBER, units);
            missing = new PackedColumn(RollCall.MISSING_FIELD_NUMBER, units);
            beyondRatings = new PackedColumn(RollCall.BEYOND_RATINGS_W_FIELD_NUMBER, units);
            handedStates = new PackedColumn(RollCall.HANDED_STATES_FIELD_NUMBER, units);
        }

        void add(int slot, LedgerRoster roster) throws IOException {
            int at = slot * COLUMNS;
            Unit unit = roster.unit(slot);
            boolean isHeard = heard[at] != RollCall.State.SILENT_VALUE;
            boolean serves = unit.getStandingValue() == Unit.Standing.ACTIVE_VALUE
                    && (isHeard || served.get(slot))
                    && !Prequalifications.owns(roster.settings(), slot, lastMicros / 1_000_000);
            boolean handed = unit.getHandedOver() && isHeard;
            handedMinute = handed ? minute : handedMinute;
            long beyondWatts = beyond(heard[at + 3], unit.getDischargeW()) + beyond(heard[at + 4], unit.getChargeW());
            anyBeyondWatts |= beyondWatts;
            states.numbers.writeUInt32NoTag(serves ? heard[at] : RollCall.State.OUT_OF_SERVICE_VALUE);
            baselines.numbers.writeSInt32NoTag(heard[at + 1]);
            charges.numbers.writeUInt32NoTag(heard[at + 2]);
            dischargeLimits.numbers.writeUInt32NoTag(leftOut(at, 4) ? UnstatedLimits.watts(unit, 1) : heard[at + 3]);
            chargeLimits.numbers.writeUInt32NoTag(leftOut(at, 8) ? UnstatedLimits.watts(unit, -1) : heard[at + 4]);
            missing.numbers.writeUInt32NoTag(heard[at + 5]);
            beyondRatings.numbers.writeUInt64NoTag(beyondWatts);
            handedStates.numbers.writeUInt32NoTag(handed ? heard[at] : RollCall.State.SILENT_VALUE);
        }

        /** An agent that cannot read its inverter leaves the limits out too, but then nothing is counted on. */
        private boolean leftOut(int at, int limitBit) {
            return heard[at + 6] != 0 && (heard[at + 5] & limitBit) != 0;
        }

        ByteString encoded(boolean timeInDoubt) {
            var columns = new ArrayList<>(List.of(states, baselines, charges, dischargeLimits, chargeLimits, missing));
            if (anyBeyondWatts != 0) {
                columns.add(beyondRatings);
            }
            if (handedMinute == minute) {
                columns.add(handedStates);
            }
            ByteString head = RollCall.newBuilder()
                    .setMinute(minute)
                    .setTimeInDoubt(timeInDoubt)
                    .build()
                    .toByteString();
            return columns.stream().map(PackedColumn::encoded).reduce(head, ByteString::concat);
        }
    }

    private static long beyond(int limitWatts, int ratingWatts) {
        return Math.max(0, Integer.toUnsignedLong(limitWatts) - Integer.toUnsignedLong(ratingWatts));
    }

    boolean hasHandedWaiting() {
        return waiting.stream().anyMatch(taken -> taken.getMinute() == handedMinute);
    }

    Optional<LoggedRollCall> oldestWaiting() {
        return Optional.ofNullable(waiting.peekFirst());
    }

    /** A replica that took itself for the leader must not log those minutes a second time. */
    void logged(LoggedRollCall call) {
        waiting.removeIf(taken -> taken.getMinute() <= call.getMinute());
    }
}
