package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import tidewell.protocol.Stamp;
import tidewell.settlement.wire.LoggedRollCall;
import tidewell.settlement.wire.Terms;

/**
 * What the log has said beside its unsealed revisions, each filed under the newest revision before it. A replica of 0.4.0
 * keeps none of this, so a segment takes it only from its cut.
 */
record Margins(List<LoggedRollCall> rollCalls, List<Terms> earlierTerms) {
    static final Margins NONE = new Margins(List.of(), List.of());

    /** Bounds the size of a cut. One comes at least every five minutes while the pool has targets. */
    static final int MAX_ROLL_CALLS_IN_A_CUT = 7;

    Margins with(LoggedRollCall call, long lastStamp) {
        return rollCalls.stream().anyMatch(known -> known.getMinute() == call.getMinute()) || !hasRoomAfter(lastStamp)
                ? this
                : new Margins(
                        append(
                                rollCalls,
                                call.toBuilder().setHorizonStamp(lastStamp).build()),
                        earlierTerms);
    }

    /** Of terms that no revision was made under, only the ratings that they ended are kept. */
    Margins with(Terms ended) {
        if (earlierTerms.isEmpty() || earlierTerms.getLast().getThroughStamp() != ended.getThroughStamp()) {
            return new Margins(rollCalls, append(earlierTerms, ended));
        }
        Terms joined = earlierTerms.getLast().toBuilder()
                .addAllReratedSlots(ended.getReratedSlotsList())
                .addAllFormerSpanW(ended.getFormerSpanWList())
                .build();
        return new Margins(rollCalls, append(earlierTerms.subList(0, earlierTerms.size() - 1), joined));
    }

    boolean hasRoomAfter(long stamp) {
        return rollCalls.stream()
                        .filter(call -> call.getHorizonStamp() == stamp)
                        .count()
                < MAX_ROLL_CALLS_IN_A_CUT;
    }

    /** The last stamp that one cut can take with its roll calls. */
    long furthestCut() {
        if (rollCalls.size() <= MAX_ROLL_CALLS_IN_A_CUT) {
            return Long.MAX_VALUE;
        }
        long tooFar = rollCalls.get(MAX_ROLL_CALLS_IN_A_CUT).getHorizonStamp();
        return rollCalls.stream()
                .mapToLong(LoggedRollCall::getHorizonStamp)
                .filter(stamp -> stamp < tooFar)
                .max()
                .orElse(Stamp.NONE);
    }

    List<ByteString> rollCallsThrough(long stamp) {
        return rollCalls.stream()
                .filter(call -> call.getHorizonStamp() <= stamp)
                .map(LoggedRollCall::getCall)
                .toList();
    }

    /** With those that hold now, since the settings may change again before a cut is in the log. */
    List<Terms> termsAnd(Terms now) {
        return append(earlierTerms, now);
    }

    long rollCallBytes() {
        return rollCalls.stream().mapToLong(call -> call.getCall().size()).sum();
    }

    Margins cutThrough(long stamp) {
        return new Margins(
                rollCalls.stream()
                        .filter(call -> call.getHorizonStamp() > stamp)
                        .toList(),
                earlierTerms);
    }

    Margins sealedThrough(long stamp) {
        return new Margins(
                rollCalls,
                earlierTerms.stream()
                        .filter(terms -> terms.getThroughStamp() > stamp)
                        .toList());
    }

    private static <T> List<T> append(List<T> list, T last) {
        return Stream.concat(list.stream(), Stream.of(last)).toList();
    }
}
