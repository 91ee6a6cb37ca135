package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidewell.protocol.Clock;
import tidewell.settlement.wire.Holding;

/** What each replica says that it has of one cut's segment, this one included. */
final class Holdings {
    private static final long REPEAT_MILLIS = 250;
    /** A peer's disk may be replaced at any time, so what it said of it is believed only briefly. */
    private static final long BELIEF_MILLIS = 3_000;

    private record Word(Holding holding, long atMillis) {}

    private final Map<Integer, Word> words = new TreeMap<>();
    private final Clock clock;

    Holdings(Clock clock) {
        this.clock = clock;
    }

    void note(int node, Holding holding) {
        words.put(node, new Word(holding, clock.nowMillis()));
    }

    /** The node has not said this lately, so it should. */
    boolean isNews(int node, Holding holding) {
        return !said(node, REPEAT_MILLIS).equals(holding);
    }

    boolean majorityHolds(ByteString linkHash, List<Integer> members) {
        return members.stream()
                        .filter(node -> believed(node).getBuilt().equals(linkHash))
                        .count()
                > members.size() / 2;
    }

    boolean confirms(ByteString fileHash) {
        return words.keySet().stream()
                .map(this::believed)
                .anyMatch(word -> word.getConfirmed() && word.getCandidate().equals(fileHash));
    }

    boolean isHeard(int node) {
        return !believed(node).getSalt().isEmpty();
    }

    boolean isAtWork(int node) {
        return believed(node).getAtWork();
    }

    boolean givesWay(int node) {
        return believed(node).getGivesWay();
    }

    Optional<Download> offer() {
        return words.keySet().stream()
                .map(node -> new Download(node, believed(node).getCandidate()))
                .filter(offered -> !offered.fileHash.isEmpty())
                .findFirst();
    }

    private Holding believed(int node) {
        return said(node, BELIEF_MILLIS);
    }

    private Holding said(int node, long withinMillis) {
        Word word = words.get(node);
        return word != null && clock.nowMillis() - word.atMillis() < withinMillis
                ? word.holding()
                : Holding.getDefaultInstance();
    }
}
