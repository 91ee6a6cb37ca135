package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.wire.Cut;
import tidewell.settlement.wire.RollCall;

/**
 * Notes once a minute how each unit stands, while this replica leads. The notes ride in its next cut, so a change of
 * leader loses those of the last few minutes.
 */
final class RollCaller {
    private static final long MINUTE_MICROS = 60_000_000;
    /** Longer than any unit's report period. */
    private static final long LISTEN_MICROS = 12_000_000;
    /** A cut comes at least every five minutes while the pool has targets. */
    private static final int MAX_WAITING = 7;

    private static final int COLUMNS = 6;

    private record Taken(long minute, ByteString encoded) {}

    private final Deque<Taken> waiting = new ArrayDeque<>();
    /** By slot: its values in the order of {@link RollCall}. Empty while not listening. */
    private int[] heard = {};

    private long minute;
    private long lastMicros;

    void heard(Report report) {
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
        }
    }

    /** A replica that did not listen throughout would call units silent that were not. */
    void tick(long nowMicros, boolean leads, Roster roster) {
        boolean steady = leads && Math.abs(nowMicros - lastMicros) < Revisions.CLOCK_STEP_MICROS;
        long listenMicros = nowMicros - nowMicros % MINUTE_MICROS + MINUTE_MICROS - LISTEN_MICROS;
        if (!steady) {
            heard = new int[0];
        } else if (heard.length > 0 && nowMicros / MINUTE_MICROS > minute) {
            waiting.add(new Taken(minute, encode(roster)));
            heard = new int[0];
        } else if (lastMicros < listenMicros && nowMicros >= listenMicros) {
            minute = nowMicros / MINUTE_MICROS;
            heard = new int[roster.size() * COLUMNS];
        }
        waiting.removeIf(taken ->
                taken.minute() < nowMicros / MINUTE_MICROS - MAX_WAITING || taken.minute() > nowMicros / MINUTE_MICROS);
        lastMicros = nowMicros;
    }

    private ByteString encode(Roster roster) {
        var call = RollCall.newBuilder().setMinute(minute);
        for (int at = 0; at < heard.length; at += COLUMNS) {
            boolean serves = roster.unit(at / COLUMNS).getStanding() == Unit.Standing.ACTIVE;
            call.addStatesValue(serves ? heard[at] : RollCall.State.OUT_OF_SERVICE_VALUE)
                    .addBaselineW(heard[at + 1])
                    .addChargePct(heard[at + 2])
                    .addDischargeLimitW(heard[at + 3])
                    .addChargeLimitW(heard[at + 4])
                    .addMissing(heard[at + 5]);
        }
        return call.build().toByteString();
    }

    List<ByteString> waiting() {
        return waiting.stream().map(Taken::encoded).toList();
    }

    void logged(Cut cut) {
        waiting.removeIf(taken -> cut.getRollCallsList().contains(taken.encoded()));
    }
}
