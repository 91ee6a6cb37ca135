package tidewell.replication.raft;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.replication.format.Ancestor;
import tidewell.replication.format.Ballot;
import tidewell.replication.format.Envelope;
import tidewell.replication.format.LogEnd;
import tidewell.replication.model.Envelopes;
import tidewell.replication.model.Position;
import tidewell.replication.model.RaftGroup;
import tidewell.replication.storage.LogStore;

/**
 * Keeps forks of a group's history apart. A replica that goes on alone, or without voters that a person gave up, cannot
 * know what the others did. Its log may use their terms and indexes, and Raft would take the two for the same. So it
 * first draws a random mark, which every replica keeps and every message carries, with the marks that came before.
 */
public final class LogLineage {
    private static final Logger LOG = LoggerFactory.getLogger(LogLineage.class);

    /** No replica has ever had to draw a mark, or this one has yet to learn it. */
    private static final long UNMARKED = 0;

    /** A log from further back is kept out as a fork would be. */
    private static final int MAX_ANCESTORS = 32;

    private record Line(long mark, List<Ancestor> ancestors) {
        boolean descendsFrom(long older) {
            return !ancestors.isEmpty() && ancestors.stream().anyMatch(ancestor -> ancestor.getLineage() == older);
        }

        /** The step at which the line parted from a log that the node wrote under an earlier mark. */
        Optional<Ancestor> parting(int node, long older, LogEnd end) {
            return ancestors.stream()
                    .dropWhile(ancestor -> ancestor.getLineage() != older)
                    .filter(ancestor -> !ancestor.getHeirsList().contains(node) && leavesOut(ancestor, node, end))
                    .findFirst();
        }

        /** That in which several founded the group again, or 0. Only such a founding has an even mark. */
        long era() {
            long first = ancestors.isEmpty() ? mark : ancestors.getFirst().getLineage();
            return first % 2 == 0 ? first / 2 : 0;
        }

        boolean takes(int node, long theirs, LogEnd end) {
            return theirs == mark
                    || (((theirs == UNMARKED && era() == 0) || descendsFrom(theirs))
                            && parting(node, theirs, end).isEmpty());
        }

        /** A sole voter's next term replaces what a learner got of its last one, and what it had not yet synced itself. */
        private static boolean leavesOut(Ancestor step, int node, LogEnd end) {
            if (wentOnAlone(step)) {
                return end.getTerm() > step.getLogEnd().getTerm() || refutes(end, step);
            }
            return step.getGoneList().contains(node)
                    || !position(step.getLogEnd()).reaches(position(end));
        }
    }

    private final RaftGroup group;
    private final LogStore store;
    private final RandomGenerator random;
    private final Map<Integer, String> conflicts = new TreeMap<>();
    private final Set<Integer> supersededBy = new TreeSet<>();
    private Line line;

    public LogLineage(RaftGroup group, LogStore store, Ballot stored, RandomGenerator random) {
        this.group = group;
        this.store = store;
        this.random = random;
        line = new Line(stored.getLineage(), stored.getAncestorsList());
    }

    /** For a founder that is the only one, when no member has any history. */
    void found(Runnable then) {
        begin(random.nextLong() | 1, List.of(), then);
    }

    /** For each of several founders, when all have lost their logs. They must agree, and a disk from before may yet return. */
    void foundAgain(Runnable then) {
        begin(2 * group.era(), List.of(), then);
    }

    /**
     * Starts a line that goes on from {@code end}: without the nodes that are gone, or else as the only voter.
     *
     * @param heirs the nodes whose logs it has heard of
     */
    void branch(Collection<Integer> heirs, Collection<Integer> gone, LogEnd end, Runnable then) {
        branch(
                random.nextLong(),
                Ancestor.newBuilder().addAllHeirs(heirs).addAllGone(gone).setLogEnd(end),
                then);
    }

    /**
     * The same without entries that damage has taken, from the best log among the heirs. Several of those may be told to at
     * once, and Raft keeps them together. So this mark follows from the last.
     */
    void branchAfterDamage(Collection<Integer> heirs, Position best, Runnable then) {
        var end = LogEnd.newBuilder().setTerm(best.term()).setIndex(best.index());
        branch(
                new SplittableRandom(line.mark).nextLong(),
                Ancestor.newBuilder().addAllHeirs(heirs).setAcceptedDamage(true).setLogEnd(end),
                then);
    }

    private void branch(long mark, Ancestor.Builder last, Runnable then) {
        last.setLineage(line.mark);
        long dropped = Math.max(0, line.ancestors.size() + 1 - MAX_ANCESTORS);
        begin(
                mark | 1,
                Stream.concat(line.ancestors.stream().skip(dropped), Stream.of(last.build()))
                        .toList(),
                then);
    }

    /**
     * Whether a message belongs to this replica's history. One with an empty log follows whoever leads.
     *
     * @param alone this replica is the only voter that it knows of
     */
    public boolean admits(int from, Envelope envelope, LogEnd end, boolean alone) {
        var theirs = new Line(envelope.getLineage(), envelope.getAncestorsList());
        LogEnd theirEnd = envelope.getLogEnd();
        boolean earlier = line.descendsFrom(theirs.mark);
        boolean mayJoin = !earlier && (end.getIndex() == 0 || theirs.takes(group.self(), line.mark, end));
        // An empty replica may borrow its first entries from one that does not lead.
        boolean bringsLog = Envelopes.isRequest(envelope) || (end.getIndex() == 0 && envelope.getEntriesCount() > 0);
        if (mayJoin && theirs.mark != line.mark && (theirs.descendsFrom(line.mark) || bringsLog)) {
            adopt(theirs);
        } else if (theirs.mark == line.mark && line.ancestors.isEmpty() && !theirs.ancestors.isEmpty()) {
            // It got the mark from, or while it ran, a release that keeps no ancestors.
            adopt(theirs);
        }
        if (mayJoin || line.takes(from, theirs.mark, theirEnd) || (envelope.hasLogEnd() && theirEnd.getIndex() == 0)) {
            conflicts.remove(from);
            supersededBy.remove(from);
            return supersededBy.isEmpty();
        }
        if (earlier) {
            blame(from, line.parting(from, theirs.mark, theirEnd).orElseThrow(), group.self(), from, theirEnd);
        } else if (theirs.descendsFrom(line.mark)) {
            blame(from, theirs.parting(group.self(), line.mark, end).orElseThrow(), from, group.self(), end);
        } else if (theirs.era() != line.era() && !alone) {
            outlived(from, theirs.era() < line.era() ? from : group.self());
        } else {
            // With a full list, theirs may be an ancestor that has been forgotten.
            forked(from, alone && line.ancestors.size() < MAX_ANCESTORS ? group.self() : from);
        }
        return false;
    }

    /** The group has gone on without this replica's log, so the replica must take no part until it is emptied. */
    public boolean superseded() {
        return !supersededBy.isEmpty();
    }

    long mark() {
        return line.mark;
    }

    public void stamp(Envelope.Builder envelope, LogEnd end) {
        envelope.setLineage(line.mark).addAllAncestors(line.ancestors).setLogEnd(end);
    }

    /** A node that no longer belongs to the group may keep whatever log it has. */
    public Optional<String> conflict(Predicate<Integer> belongs) {
        return conflicts.isEmpty()
                ? Optional.empty()
                : conflicts.keySet().stream()
                        .filter(belongs.or(supersededBy::contains))
                        .findFirst()
                        .map(conflicts::get);
    }

    /** Nobody hears of a mark before it is durable. After a crash it would look like that of a fork. */
    private void begin(long mark, List<Ancestor> ancestors, Runnable then) {
        var next = new Line(mark, ancestors);
        store.lineage(next.mark, next.ancestors);
        store.whenDurable(() -> {
            adopt(next);
            then.run();
        });
    }

    private void adopt(Line next) {
        line = next;
        store.lineage(next.mark, next.ancestors);
    }

    private void blame(int peer, Ancestor parting, int wentOn, int stayed, LogEnd stayedEnd) {
        if (wentOnAlone(parting)) {
            forked(peer, refutes(stayedEnd, parting) ? wentOn : stayed);
        } else {
            keepOut(peer, stayed, "%s went on without node %d, which a person gave up".formatted(group.name(), stayed));
        }
    }

    private void forked(int peer, int stray) {
        keepOut(
                peer,
                stray,
                "%s was founded twice, so nodes %d and %d ignore each other. Node %d lost its disk, or got an old one, while it could not hear the others"
                        .formatted(group.name(), group.self(), peer, stray));
    }

    /** Neither is superseded, since the old log is the only record until a restore. Most of the voters may have it again. */
    private void outlived(int peer, int older) {
        note(
                peer,
                "%s was founded twice, since all its disks were empty. Empty no node if it still waits for its restore, or if most replicas are on old disks, since each log may then have targets that the other lacks: see the runbook. Otherwise the node to empty is node %d, which has the log from before"
                        .formatted(group.name(), older));
    }

    private void keepOut(int peer, int stray, String cause) {
        if (stray == group.self()) {
            supersededBy.add(peer);
        }
        note(peer, cause);
    }

    private void note(int peer, String cause) {
        if (conflicts.put(peer, cause) == null) {
            LOG.error(cause);
        }
    }

    private static boolean wentOnAlone(Ancestor step) {
        return step.getGoneCount() == 0 && !step.getAcceptedDamage();
    }

    /** A true sole voter holds every committed entry. */
    private static boolean refutes(LogEnd end, Ancestor aloneFrom) {
        return end.getCommittedIndex() > aloneFrom.getLogEnd().getIndex();
    }

    private static Position position(LogEnd end) {
        return new Position(end.getTerm(), end.getIndex());
    }
}
