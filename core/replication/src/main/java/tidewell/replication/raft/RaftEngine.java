package tidewell.replication.raft;

import static tidewell.replication.liveness.RaftTime.TICK_MILLIS;

import com.google.protobuf.ByteString;
import io.microraft.QueryPolicy;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.statemachine.NoOp;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftGroupMembers;
import io.microraft.transport.Transport;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Background;
import tidewell.protocol.Loop;
import tidewell.replication.format.Ballot;
import tidewell.replication.format.Envelope;
import tidewell.replication.format.LogEnd;
import tidewell.replication.format.Roster;
import tidewell.replication.format.Standing;
import tidewell.replication.liveness.Neighbour;
import tidewell.replication.liveness.NodePresence;
import tidewell.replication.liveness.PeerTie;
import tidewell.replication.liveness.PeerTies;
import tidewell.replication.liveness.RaftTime;
import tidewell.replication.liveness.RoundTrip;
import tidewell.replication.model.EnvelopeSender;
import tidewell.replication.model.Envelopes;
import tidewell.replication.model.Lineup;
import tidewell.replication.model.Peer;
import tidewell.replication.model.Position;
import tidewell.replication.model.RaftCodec;
import tidewell.replication.model.RaftGroup;
import tidewell.replication.model.RaftMessages;
import tidewell.replication.model.RestartRule;
import tidewell.replication.raft.Membership.Step;
import tidewell.replication.storage.LogStore;
import tidewell.replication.storage.StoredState;

/** MicroRaft, running on a replica's loop, clock, wire and store. It starts once the restart rule is passed. */
@SuppressWarnings("FutureReturnValueIgnored") // Outcomes are read from the log and the roster.
public final class RaftEngine implements RaftNodeExecutor, Transport {

    private static final int MAX_UNCOMMITTED_ENTRIES = 256;
    private static final long MAX_BACKLOG_BYTES = 256L << 20;
    private static final int MAX_HELD_MESSAGES = 512;

    /** A leader whose own disk is this far behind its followers' hands over. */
    private static final long MAX_DISK_LAG_MILLIS = 5_000;

    /** By then it waits no longer for a good moment. */
    private static final long LONGEST_DISK_LAG_MILLIS = 10_000;

    /** A node is current if it lacks no more than this many committed entries. */
    private static final int CURRENT_WITHIN_ENTRIES = 4;

    /** A member that is only silent may be paused or cut off, and may be needed as soon as it is back. */
    private static final long ABSENT_MILLIS = 30_000;

    /** What a replica keeps across the start of its engine. */
    public record Parts(
            RaftGroup group,
            LogStore store,
            Applier applier,
            RaftTime time,
            RoundTrip roundTrip,
            NodePresence presence,
            PeerTies ties,
            Loop loop,
            EnvelopeSender sender,
            IntPredicate handsOverLater,
            IntSupplier heir) {}

    private final RaftGroup group;
    private final LogStore store;
    private final IntPredicate handsOverLater;
    private final Applier applier;
    private final RaftTime time;
    private final NodePresence presence;
    private final RoundTrip roundTrip;
    private final PeerTies ties;
    private final Loop loop;
    private final EnvelopeSender sender;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final Persistence persistence;
    private final Elections elections;
    private final Followers followers;
    private final SilenceWatchdog watchdog;
    private final EntryLoans loans;
    private @Nullable RaftGroupMembers rosterSource;
    private Roster roster = Roster.getDefaultInstance();
    private @Nullable Position probe;
    private Lineup lastWanted = Lineup.of(List.of());
    private int heldMessages;
    private boolean replyUnwanted;

    RaftEngine(Parts parts, StoredState stored, RestartRule.Outcome outcome, boolean damaged, Random random) {
        group = parts.group;
        store = parts.store;
        handsOverLater = parts.handsOverLater;
        applier = parts.applier;
        time = parts.time;
        presence = parts.presence;
        roundTrip = parts.roundTrip;
        ties = parts.ties;
        loop = parts.loop;
        sender = parts.sender;
        var compaction = new Compaction(group.limits(), store, applier, this::neededIndexes);
        persistence = new Persistence(this::node, compaction, store, applier, stored.snapshotIndex());
        node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(group.name())
                .setRestoredState(RaftStartup.restored(group, stored, outcome))
                .setConfig(RaftStartup.config(group, stored))
                .setExecutor(this)
                .setTransport(this)
                .setStore(persistence)
                .setStateMachine(persistence)
                .setClock(parts.time.withZone(ZoneOffset.UTC))
                .setRandom(random)
                .build();
        state = node.state();
        elections = new Elections(node, parts, outcome, damaged);
        followers = new Followers(node, parts.time, parts.roundTrip, (to, request) -> {
            if (state.leaderElectionQuorumSize() > 1) {
                sender.send(to, request);
            } else {
                // A sole voter may restart without asking anyone, so no learner may hold more than its disk does.
                sendWhenDurable(to, request);
            }
        });
        loans = new EntryLoans(store, time);
        watchdog = new SilenceWatchdog(node, elections, followers, parts, random);
    }

    void start(long committedIndex) {
        store.ballot(Ballot.newBuilder()
                .setTerm(state.term())
                .setVotedFor(group.self())
                .build());
        if (group.self() != group.founders().getFirst()) {
            elections.keepQuiet(Elections.HEAD_START_MILLIS);
        }
        node.start().join();
        if (committedIndex > state.commitIndex()) {
            state.commitIndex(committedIndex);
            node.applyLogEntries();
        }
    }

    public void receive(int from, Envelope envelope) {
        if (envelope.hasVoteAwaitsDisk()) {
            elections.voteIsComing(envelope.getTerm());
            return;
        }
        if (!elections.admits(envelope) || !watchdog.admits(from, envelope) || elections.goesFirst(from, envelope)) {
            return;
        }
        if (envelope.hasAppended() && envelope.getLogIndex() > last().index()) {
            // It knows of commits that this log lacks, as when most disks are old. MicroRaft would count its copy, and
            // then throw.
            return;
        }
        Envelope admitted = Envelopes.isReply(envelope) ? followers.answered(from, envelope) : envelope;
        replyUnwanted = envelope.getWantsNoReply();
        node.handle(RaftMessages.unwrap(group.name(), new Peer(from), admitted));
        replyUnwanted = false;
        elections.received(from, envelope);
        watchdog.received(envelope);
        if (envelope.hasAppendWithCommitIndex() && !envelope.getWantsNoReply() && store.lagMillis() >= TICK_MILLIS) {
            // The reply waits for the disk. This one acknowledges nothing, and keeps the leader from stepping down.
            sender.send(
                    from,
                    Envelopes.at(0, 0)
                            .setTerm(state.term())
                            .setAppended(Envelopes.EMPTY)
                            .build());
        }
    }

    /** A sole voter lends nothing, since no other log may hold more than its disk. */
    public void lend(int asker, LogEnd theirs) {
        if (state.leader() == null && state.leaderElectionQuorumSize() > 1) {
            loans.offer(asker, theirs, state.log(), state.commitIndex()).ifPresent(loan -> sender.send(asker, loan));
        }
    }

    /** MicroRaft takes entries only from a leader, so the lender passes for one during this call. */
    public void borrow(int lender, Envelope loan) {
        if (state.leader() != null
                || state.role() == RaftRole.CANDIDATE
                || elections.reachesFloor()
                || !Envelopes.position(loan).equals(last())
                || loan.getEntriesList().getLast().getTerm() > state.term()) {
            return;
        }
        Envelope append = loan.toBuilder()
                .setTerm(state.term())
                .setAppendWithCommitIndex(loan.getLoanWithCommitIndex())
                .build();
        replyUnwanted = true;
        node.handle(RaftMessages.unwrap(group.name(), new Peer(lender), append));
        replyUnwanted = false;
        node.leader(null);
    }

    /** Catches up on the beats that have come since the last step. */
    public void beginStep() {
        ties.forEachRetired(tie -> {
            Neighbour.Arrival beat = tie.vouched();
            if (tie.isNews(beat)) {
                watchdog.heard(tie, beat);
            }
        });
        for (PeerTie tie : ties.all()) {
            Neighbour.Arrival beat = tie.vouched();
            if (tie.side != PeerTie.Side.AWAITS && tie.isNews(beat)) {
                presence.heard(tie.neighbour.node, beat.heardMillis());
                if (beat.heardMillis() - beat.echoedMillis() < RoundTrip.ECHOED_FOR_MILLIS) {
                    presence.echoed(tie.neighbour.node, beat.heardMillis());
                }
                roundTrip.is(beat.roundTripMillis());
                followers.answeredBeat(tie.neighbour.node, beat.echoMillis());
                watchdog.vouchedFor(tie, beat);
            }
        }
    }

    /** MicroRaft ends itself if its store throws, and keeps its role. Our heartbeats would keep such a leader in office. */
    public void endStep(LogLineage lineage, Lineup wanted, long newestLineup) {
        if (RaftNodeStatus.isTerminal(node.getStatus())) {
            throw new IllegalStateException("Raft has stopped in " + group.name() + ", and has logged why");
        }
        ties.enter(lineage.mark(), state.term());
        long logState = PeerTies.digest(
                PeerTies.digest(PeerTies.digest(0, newestLineup), state.log().lastLogOrSnapshotIndex()),
                state.commitIndex());
        if (lineage.superseded()) {
            ties.cut();
        } else if (leading()) {
            ties.lead(roster(), wanted);
            followers.keepInTouch(ties.all(), logState);
        } else {
            ties.follow(Peer.nodeOf(state.leader()));
            ties.all().forEach(tie -> tie.follows(logState, watchdog.leaderHeardMillis()));
        }
    }

    public void disconnected(int member) {
        watchdog.disconnected(member);
    }

    public void tick(long lateMillis) {
        watchdog.tick(lateMillis);
        if (leading()) {
            shedLeadershipIfDiskLags();
        }
    }

    /** It waits for nothing that only a tick would notice. */
    public boolean isCalm(Lineup wanted) {
        return watchdog.isCalm()
                && (!leading() || (mayChangeRoster() && Membership.lacksOnlyNewcomers(roster(), wanted)));
    }

    public boolean propose(ByteString entry) {
        long lastIndex = last().index();
        if (entry.size() > RaftMessages.MAX_ENTRY_BYTES
                || lastIndex - state.commitIndex() >= MAX_UNCOMMITTED_ENTRIES
                || uncommittedBytes() >= group.limits().bytes()
                || store.backlogBytes() >= MAX_BACKLOG_BYTES) {
            return false;
        }
        node.replicate(entry);
        return last().index() > lastIndex;
    }

    private long uncommittedBytes() {
        long bytes = 0;
        for (long index = state.log().lastLogOrSnapshotIndex(); index > state.commitIndex(); index--) {
            bytes += RaftCodec.bytes(state.log().getLogEntry(index));
        }
        return bytes;
    }

    /** Gives the commit index once a majority has confirmed that this replica still leads; else nothing. */
    void confirmCommitIndex(LongConsumer then) {
        node.query(NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
                .thenAccept(result -> Background.task("confirming a read", () -> then.accept(result.getCommitIndex()))
                        .run());
    }

    void skipToTerm(int term) {
        if (term > state.term()) {
            node.toFollower(term);
        }
    }

    public void handOver(int member) {
        node.transferLeadership(new Peer(member));
    }

    private boolean mayChangeRoster() {
        return roster().getIndex() == committedRosterIndex() && state.leadershipTransferState() == null;
    }

    public void reconcile(Lineup wanted) {
        lastWanted = wanted;
        if (!mayChangeRoster()) {
            return;
        }
        Predicate<Integer> current =
                member -> followers.matchIndex(member) >= Math.max(1, state.commitIndex() - CURRENT_WITHIN_ENTRIES);
        probeDisksAfterADeath();
        boolean probed = probe != null && state.commitIndex() >= probe.index();
        new Membership(group.self(), roster(), wanted, presence::listens, current, this::dead, probed)
                .next()
                .ifPresent(step -> {
                    switch (step) {
                        case Step.Change(var members, var voters) -> {
                            node.replicate(RaftCodec.change(RaftCodec.roster(0, members, voters)));
                            followers.rosterAppended();
                        }
                        case Step.HandOver(int member) -> handOver(member);
                    }
                });
    }

    /** In a quiet log a full disk looks sound. A removal that needs it would never commit, and nor could any other roster. */
    private void probeDisksAfterADeath() {
        List<Integer> voters = roster().getVotersList();
        if (voters.size() % 2 == 0 || voters.stream().noneMatch(voter -> voter != group.self() && dead(voter))) {
            probe = null;
        } else if (probe == null || probe.term() != state.term()) {
            probe = new Position(state.term(), last().index() + 1);
            node.replicate(RaftCodec.NEW_TERM).thenRun(() -> loop.execute(this::reconcileAgain));
        }
    }

    private void reconcileAgain() {
        if (leads()) {
            reconcile(lastWanted);
        }
    }

    private boolean dead(int member) {
        return presence.refuses(member)
                || (followers.unansweredMillis(member, time.runMillis()) >= ABSENT_MILLIS && !presence.listens(member));
    }

    /** Its vote has been committed, and has not been taken away since. */
    public boolean votes() {
        return state.isVotingMember(node.getLocalEndpoint())
                && state.committedGroupMembers().getVotingMembers().contains(node.getLocalEndpoint());
    }

    Standing.Builder standing() {
        return RestartRule.standing(state.term(), last(), committedRoster(), roster());
    }

    Roster committedRoster() {
        return RaftCodec.roster(state.committedGroupMembers());
    }

    long committedRosterIndex() {
        return state.committedGroupMembers().getLogIndex();
    }

    @SuppressWarnings("ReferenceEquality") // MicroRaft makes a new one for each change.
    public Roster roster() {
        if (rosterSource != state.effectiveGroupMembers()) {
            rosterSource = state.effectiveGroupMembers();
            roster = RaftCodec.roster(rosterSource);
        }
        return roster;
    }

    public Followers followers() {
        return followers;
    }

    public Elections elections() {
        return elections;
    }

    public int term() {
        return state.term();
    }

    public int leader() {
        return leading() && !commitsAreDurable() ? Peer.NOBODY.node() : Peer.nodeOf(state.leader());
    }

    public boolean leads() {
        return leading() && applier.applied().term() == state.term() && commitsAreDurable();
    }

    /** MicroRaft elects a sole voter, and commits the entry that opens its term, without waiting for the disk. */
    private boolean commitsAreDurable() {
        return state.leaderElectionQuorumSize() > 1 || persistence.syncedTerm() == state.term();
    }

    private boolean leading() {
        return state.role() == RaftRole.LEADER;
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        if (target.equals(Peer.NOBODY) || replyUnwanted) {
            return;
        }
        int to = Peer.nodeOf(target);
        Envelope envelope = RaftMessages.wrap(message, last().index());
        switch (envelope.getKindCase()) {
            case APPEND_WITH_COMMIT_INDEX, SNAPSHOT -> followers.send(target, envelope);
            case PRE_VOTE -> {
                if (elections.mayCanvass()) {
                    sender.send(to, envelope);
                }
            }
            default -> sendWhenDurable(to, envelope);
        }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    /** Every call to MicroRaft is made on the loop already. */
    @Override
    public void execute(Runnable task) {
        task.run();
    }

    /** MicroRaft's flush would count the leader's copy before it is durable. {@link Persistence} counts it. */
    @Override
    public void submit(Runnable task) {
        if (!(task instanceof FlushTask)) {
            loop.execute(task);
        }
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        switch (task) {
            case LeaderElectionTimeoutTask _ -> elections.limitCandidacy(delay);
            case HeartbeatTask _, LeaderBackoffResetTask _ -> {
                // Watchdog and Followers do their work, on the replica's own ticks.
            }
            default -> loop.schedule(task, unit == TimeUnit.SECONDS ? delay * TICK_MILLIS : unit.toMillis(delay));
        }
    }

    private void sendWhenDurable(int to, Envelope envelope) {
        if (envelope.hasTakeOver()) {
            sender.send(to, envelope);
        } else if (heldMessages < MAX_HELD_MESSAGES) {
            heldMessages++;
            store.whenDurable(() -> {
                heldMessages--;
                elections.sent(to, envelope);
                sender.send(to, envelope);
            });
            if (envelope.getVoteGranted()) {
                elections.excuseIfHeld(to, envelope.getTerm());
            }
        }
    }

    private void shedLeadershipIfDiskLags() {
        if (store.lagMillis() > MAX_DISK_LAG_MILLIS
                && state.commitIndex() > state.leaderState().flushedLogIndex()) {
            Peer.nodesOf(state.remoteVotingMembers()).stream()
                    .max(Comparator.comparingLong(followers::matchIndex))
                    .filter(node -> !handsOverLater.test(node) || store.lagMillis() > LONGEST_DISK_LAG_MILLIS)
                    .ifPresent(this::handOver);
        }
    }

    private LongStream neededIndexes() {
        return followers.neededIndexes();
    }

    private RaftNodeImpl node() {
        return node;
    }

    LogEnd logEnd() {
        return last().logEnd(Math.max(state.commitIndex(), committedRosterIndex()));
    }

    public Position last() {
        return RaftCodec.position(state.log().lastLogOrSnapshotEntry());
    }
}
