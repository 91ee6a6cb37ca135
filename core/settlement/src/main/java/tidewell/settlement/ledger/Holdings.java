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
    private final Map<Integer, Integer> formats = new HashMap<>();
    private final Clock clock;

    Holdings(Clock clock) {
        this.clock = clock;
    }

    void note(int node, ByteString hash) {
        words.put(node, new Word(hash, clock.nowMillis()));
    }

    /** Says whether this is the first word of it. */
    boolean noteFormat(int node, int format) {
        return formats.put(node, format) == null;
    }

    boolean allBuild(int format, List<Integer> members) {
        return members.stream().allMatch(node -> formats.getOrDefault(node, 0) >= format);
    }

    /** One that has said nothing may only be down, or not have heard of this replica's restart. */
    boolean anyCannotBuild(int format, List<Integer> members) {
        return members.stream().anyMatch(node -> formats.getOrDefault(node, format) < format);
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
