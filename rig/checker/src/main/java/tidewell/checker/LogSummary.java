package tidewell.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;

/**
 * What units saw of one log: a pool's own, or a shard's. The tokens in a pool's own are those of all its commands, and
 * its arrivals only those that name no shard. Summaries add up, in any order.
 */
final class LogSummary {
    static final int NO_SHARD = -1;

    /** When the commands of each revision first reached their units. Copies and replays do not count. */
    final NavigableMap<Revision, Span> arrivals = new TreeMap<>();
    /** The revisions of which a unit refused a command during each replay, by the replay's place among the events. */
    final NavigableMap<Integer, List<Revision>> refusedInReplay = new TreeMap<>();
    /** A unit came here from another log, so this one may be younger than the drill. */
    boolean tookUnits;

    /** When any unit first handled each token. */
    private final NavigableMap<Long, Double> firstHeardMicros = new TreeMap<>();
    /** The last use of each token that is not already known to be a breach. */
    private final NavigableMap<Long, Use> lastApplied = new TreeMap<>();

    record Span(double firstMicros, double lastMicros) {
        Span cover(Span other) {
            return new Span(Math.min(firstMicros, other.firstMicros), Math.max(lastMicros, other.lastMicros));
        }
    }

    record Use(double micros, String unit, Revision revision) {
        Use later(Use other) {
            return other.micros > micros ? other : this;
        }
    }

    /** As in nodes.csv. */
    static String name(String pool, int shard) {
        return shard == NO_SHARD ? pool : pool + "/" + shard;
    }

    void heard(long token, double micros) {
        firstHeardMicros.merge(token, micros, Math::min);
    }

    void applied(long token, Use use) {
        lastApplied.merge(token, use, Use::later);
    }

    /** Whether this use of a token came after a higher one was heard. If so, it is recorded as a breach. */
    boolean isFencedOut(int shard, long token, Use use, Findings findings) {
        for (double heardMicros : firstHeardMicros.tailMap(token, false).values()) {
            if (use.micros > heardMicros) {
                findings.breach(
                        Promise.FENCED,
                        use.revision.of(use.unit) + ": applied under a fenced-out "
                                + (shard == NO_SHARD ? "token" : "shard_token"));
                return true;
            }
        }
        return false;
    }

    /** A token that one simulator heard fences the others' units too. */
    void checkLastUses(int shard, Findings findings) {
        lastApplied.forEach((token, use) -> isFencedOut(shard, token, use, findings));
    }

    void refused(int replay, Revision revision) {
        List<Revision> revisions = refusedInReplay.computeIfAbsent(replay, _ -> new ArrayList<>());
        if (!revisions.contains(revision)) {
            revisions.add(revision);
        }
    }

    void retime(DoubleUnaryOperator clock) {
        arrivals.replaceAll(
                (_, span) -> new Span(clock.applyAsDouble(span.firstMicros), clock.applyAsDouble(span.lastMicros)));
        firstHeardMicros.replaceAll((_, micros) -> clock.applyAsDouble(micros));
        lastApplied.replaceAll((_, use) -> new Use(clock.applyAsDouble(use.micros), use.unit, use.revision));
    }

    void add(LogSummary other) {
        other.arrivals.forEach((revision, span) -> arrivals.merge(revision, span, Span::cover));
        other.refusedInReplay.forEach((replay, revisions) -> revisions.forEach(revision -> refused(replay, revision)));
        other.firstHeardMicros.forEach(this::heard);
        other.lastApplied.forEach(this::applied);
        tookUnits |= other.tookUnits;
    }
}
