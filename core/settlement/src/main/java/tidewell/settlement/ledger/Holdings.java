package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidewell.protocol.Clock;

/** Which segment each replica says that it has on its disk, this one included. */
final class Holdings {
    private static final long REPEAT_MILLIS = 1_000;

    /** A peer's disk may be replaced at any time, so what it said of it is believed only briefly. */
    private static final long BELIEF_MILLIS = 3_000;

    private record Word(ByteString hash, long atMillis) {}

    private final Map<Integer, Word> words = new HashMap<>();
    private final Clock clock;

    Holdings(Clock clock) {
        this.clock = clock;
    }

    void note(int node, ByteString hash) {
        words.put(node, new Word(hash, clock.nowMillis()));
    }

    /** The node has not said this lately, so it should. */
    boolean isNews(int node, ByteString hash) {
        return !said(node, hash, REPEAT_MILLIS);
    }

    boolean majorityHolds(ByteString hash, List<Integer> members) {
        return members.stream().filter(node -> said(node, hash, BELIEF_MILLIS)).count() > members.size() / 2;
    }

    private boolean said(int node, ByteString hash, long withinMillis) {
        Word word = words.get(node);
        return word != null && word.hash().equals(hash) && clock.nowMillis() - word.atMillis() < withinMillis;
    }
}
