package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.Stamp;
import tidewell.settlement.wire.LoggedRollCall;
import tidewell.settlement.wire.Terms;

/**
 * What the log has said beside its unsealed revisions, each filed under the newest revision before it. A replica of 0.4.0
 * keeps none of this, so a segment takes it only from its cut.
 */
record LedgerMargins(List<LoggedRollCall> rollCalls, List<Terms> earlierTerms) {
    static final LedgerMargins NONE = new LedgerMargins(List.of(), List.of());

    /** Bounds the size of a cut. One comes at least every five minutes while the pool has targets. */
    static final int MAX_ROLL_CALLS_IN_A_CUT = 7;

    /** So do these. Each change between two revisions keeps the whole settings, which may have half a megabyte of grid limits. */
    private static final long MAX_TERMS_BYTES_IN_A_CUT = 8 << 20;

    LedgerMargins with(LoggedRollCall call, long lastStamp) {
        return rollCalls.stream().anyMatch(known -> known.getMinute() == call.getMinute()) || !hasRoomAfter(lastStamp)
                ? this
                : new LedgerMargins(
                        append(
                                rollCalls,
                                call.toBuilder().setHorizonStamp(lastStamp).build()),
                        earlierTerms);
    }

    /** Of terms that no revision was made under, only their trades and the ratings that they ended are kept. */
    LedgerMargins with(Terms ended) {
        if (earlierTerms.isEmpty() || earlierTerms.getLast().getThroughStamp() != ended.getThroughStamp()) {
            return new LedgerMargins(rollCalls, append(earlierTerms, ended));
        }
        Terms both = joined(List.of(earlierTerms.getLast(), ended));
        return new LedgerMargins(rollCalls, append(earlierTerms.subList(0, earlierTerms.size() - 1), both));
    }

    boolean hasRoomAfter(long stamp) {
        return rollCalls.stream()
                        .filter(call -> call.getHorizonStamp() == stamp)
                        .count()
                < MAX_ROLL_CALLS_IN_A_CUT;
    }

    /** The last stamp that one cut can take with its roll calls and terms. */
    long furthestCut() {
        return Math.min(furthestForRollCalls(), furthestForTerms());
    }

    private long furthestForTerms() {
        long bytes = 0;
        for (Terms terms : earlierTerms) {
            bytes += terms.getSerializedSize();
            if (bytes >= MAX_TERMS_BYTES_IN_A_CUT) {
                return terms.getThroughStamp();
            }
        }
        return Long.MAX_VALUE;
    }

    private long furthestForRollCalls() {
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

    /**
     * Those of the revisions up to a cut, with those that hold now, since the settings may change again before it is in
     * the log. Of later terms only the trades and ratings are needed, since a segment has the newest.
     *
     * @param now through the cut's stamp
     */
    List<Terms> termsAnd(Terms now) {
        List<Terms> ended = earlierTerms.stream()
                .takeWhile(terms -> terms.getThroughStamp() < now.getThroughStamp())
                .toList();
        List<Terms> later = earlierTerms.subList(ended.size(), earlierTerms.size());
        return append(later.isEmpty() ? ended : append(ended, joined(later)), now);
    }

    private static Terms joined(List<Terms> all) {
        var first = all.getFirst().toBuilder().clearReratedSlots().clearFormerSpanW();
        var rerated = new BitSet();
        for (Terms terms : all) {
            first.setSettings(EnergySchedule.withTradesOf(first.getSettings(), terms.getSettings()));
            for (int i = 0; i < terms.getReratedSlotsCount(); i++) {
                if (!rerated.get(terms.getReratedSlots(i))) {
                    rerated.set(terms.getReratedSlots(i));
                    first.addReratedSlots(terms.getReratedSlots(i)).addFormerSpanW(terms.getFormerSpanW(i));
                }
            }
        }
        return first.build();
    }

    long bytes() {
        return rollCalls.stream().mapToLong(call -> call.getCall().size()).sum()
                + bytesThrough(earlierTerms, Long.MAX_VALUE);
    }

    static long bytesThrough(List<Terms> all, long stamp) {
        return all.stream()
                .filter(terms -> terms.getThroughStamp() <= stamp)
                .mapToLong(Terms::getSerializedSize)
                .sum();
    }

    LedgerMargins cutThrough(long stamp) {
        return new LedgerMargins(
                rollCalls.stream()
                        .filter(call -> call.getHorizonStamp() > stamp)
                        .toList(),
                earlierTerms);
    }

    LedgerMargins sealedThrough(long stamp) {
        return new LedgerMargins(
                rollCalls,
                earlierTerms.stream()
                        .filter(terms -> terms.getThroughStamp() > stamp)
                        .toList());
    }

    private static <T> List<T> append(List<T> list, T last) {
        return Stream.concat(list.stream(), Stream.of(last)).toList();
    }
}
