package tidewell.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;

/** What some of the large tables say about one pool. Summaries add up, in any order. */
final class PoolSummary {
    final PowerSums power = new PowerSums();
    /** When the commands of each revision first reached their units. Copies and replays do not count. */
    final NavigableMap<Revision, Span> arrivals = new TreeMap<>();
    /** When any unit first handled each token. */
    final NavigableMap<Long, Double> firstHeardMicros = new TreeMap<>();
    /** The last use of each token that is not already known to be a breach. */
    final NavigableMap<Long, Use> lastApplied = new TreeMap<>();
    /** What the delivery records add up to, by stretch of the run. */
    final NavigableMap<Integer, Double> recordedKwSeconds = new TreeMap<>();
    /** The revisions of which a unit refused a command during each replay, by the replay's place among the events. */
    final NavigableMap<Integer, List<Revision>> refusedInReplay = new TreeMap<>();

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

    /** The moment from which a token is fenced out. */
    double fencedOutMicros(long token) {
        double earliest = Double.POSITIVE_INFINITY;
        for (double heard : firstHeardMicros.tailMap(token, false).values()) {
            earliest = Math.min(earliest, heard);
        }
        return earliest;
    }

    void refused(int replay, Revision revision) {
        List<Revision> revisions = refusedInReplay.computeIfAbsent(replay, _ -> new ArrayList<>());
        if (!revisions.contains(revision)) {
            revisions.add(revision);
        }
    }

    /** Moves the times that are compared between machines to another clock. Power stays on its simulator's ticks. */
    void retime(DoubleUnaryOperator clock) {
        arrivals.replaceAll(
                (_, span) -> new Span(clock.applyAsDouble(span.firstMicros), clock.applyAsDouble(span.lastMicros)));
        firstHeardMicros.replaceAll((_, micros) -> clock.applyAsDouble(micros));
        lastApplied.replaceAll((_, use) -> new Use(clock.applyAsDouble(use.micros), use.unit, use.revision));
    }

    void add(PoolSummary other) {
        other.power.byTick.forEach(power::add);
        other.arrivals.forEach((revision, span) -> arrivals.merge(revision, span, Span::cover));
        other.firstHeardMicros.forEach((token, micros) -> firstHeardMicros.merge(token, micros, Math::min));
        other.lastApplied.forEach((token, use) -> lastApplied.merge(token, use, Use::later));
        other.recordedKwSeconds.forEach((stretch, energy) -> recordedKwSeconds.merge(stretch, energy, Double::sum));
        other.refusedInReplay.forEach((replay, revisions) -> revisions.forEach(revision -> refused(replay, revision)));
    }
}
