package tidewell.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.StateMachine;
import tidewell.protocol.Wire;
import tidewell.replication.ReplicaStatus.Need;
import tidewell.replication.ReplicaStatus.Phase;
import tidewell.replication.format.Envelope;
import tidewell.replication.format.Roster;
import tidewell.replication.liveness.FailureDetector;
import tidewell.replication.liveness.NodePresence;
import tidewell.replication.liveness.OnDemandTicker;
import tidewell.replication.liveness.PeerTie;
import tidewell.replication.liveness.PeerTies;
import tidewell.replication.liveness.RaftTime;
import tidewell.replication.liveness.RoundTrip;
import tidewell.replication.liveness.StepLoop;
import tidewell.replication.model.EnvelopeOutlet;
import tidewell.replication.model.Envelopes;
import tidewell.replication.model.Lineup;
import tidewell.replication.model.RaftGroup;
import tidewell.replication.raft.Applier;
import tidewell.replication.raft.LogLineage;
import tidewell.replication.raft.PendingReads;
import tidewell.replication.raft.QuorumDeadlock;
import tidewell.replication.raft.RaftEngine;
import tidewell.replication.raft.ReplicaFreshness;
import tidewell.replication.raft.RestartRollCall;
import tidewell.replication.raft.SettledRoster;
import tidewell.replication.raft.StandInVoter;
import tidewell.replication.storage.Disk;
import tidewell.replication.storage.LeftoverAppends;
import tidewell.replication.storage.LogRecovery;
import tidewell.replication.storage.LogStore;
import tidewell.replication.storage.LogTail;
import tidewell.replication.storage.SharedFileInventory;
import tidewell.replication.storage.SharedSyncs;

/** One replica of a durable Raft group. Every call is made on its loop, and it has no thread or clock of its own. */
public final class RaftLog implements ReplicatedLog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);

    /** Beyond a round trip. A replica that lags by more could not answer a target in time. */
    private static final long MAX_LAG_MILLIS = 2_000;

    private final RaftGroup group;
    private final Disk disk;
    private final EnvelopeOutlet outlet;
    private final StepLoop steps;
    private final FailureDetector detector;
    private final OnDemandTicker ticker;
    private final PeerTies ties;
    private final RaftTime time;
    private final RoundTrip roundTrip;
    private final NodePresence presence;
    private final LogStore store;
    private final Applier applier;
    private final LogLineage lineage;
    private final RestartRollCall rollCall;
    private final PendingReads reads;
    private int heir = NOBODY;
    private Optional<IntConsumer> onDiskLag = Optional.empty();
    private final QuorumDeadlock deadlock;
    private final SettledRoster settled;
    private final ReplicaFreshness freshness = new ReplicaFreshness();
    private final Set<Integer> unreadablePeers = new HashSet<>();
    private Optional<String> damage;
    private List<Integer> wanted = List.of();
    private Lineup lineup = Lineup.of(wanted);

    /** It was kept from voting, and has not voted since. */
    private boolean heldBack;

    private long newestLineup;
    private boolean appliedFloor;
    private boolean watchesWrite;
    private boolean floorDurable;
    private boolean gathering;
    private boolean proposed;

    private RaftLog(
            RaftGroup group,
            Disk disk,
            SharedLogServices logServices,
            Clock clock,
            Loop loop,
            Wire wire,
            StateMachine machine,
            RandomGenerator random)
            throws IOException {
        this.group = group;
        this.disk = disk;
        outlet = new EnvelopeOutlet(wire);
        var header = LogStore.header(group.name(), group.self());
        SharedSyncs syncs = logServices.syncs();
        LogTail tail = syncs == null ? new LogTail(group.name(), disk, LeftoverAppends.NONE) : syncs.tail(group.name());
        LogRecovery.Found found =
                tail.recover(disk, header, syncs == null ? SharedFileInventory.NONE : syncs.inventoryId());
        damage = found.damage();
        steps = new StepLoop(loop, this::beginStep, this::endStep);
        detector = logServices.detector();
        time = new RaftTime(clock, detector.time());
        ticker = new OnDemandTicker(steps, time, this::tick);
        ties = new PeerTies(group, detector, ticker);
        roundTrip = new RoundTrip(clock);
        presence = new NodePresence(time);
        store = new LogStore(
                new LogStore.Files(disk, tail, syncs),
                syncs == null
                        ? header
                        : header.toBuilder().setId(random.nextLong()).build(),
                found,
                clock,
                steps);
        if (group.joined() && found.stored().last().index() == 0) {
            store.beginCopy();
        }
        applier = new Applier(machine);
        lineage = new LogLineage(group, store, found.ballot(), random);
        var parts = new RaftEngine.Parts(
                group,
                store,
                applier,
                time,
                roundTrip,
                presence,
                ties,
                steps,
                this::send,
                this::handsOverLater,
                () -> heir);
        rollCall = new RestartRollCall(parts, found, lineage, random);
        deadlock = new QuorumDeadlock(group.self(), presence, lineage, time, roundTrip, ~rollCall.nonce());
        settled = new SettledRoster(store, rollCall.standing().getCommitted());
        reads = new PendingReads(group.self(), rollCall::engine, this::send, clock, roundTrip, random);
    }

    /**
     * Reads the disk, and starts on the loop. A damaged or full disk shows in {@link #status}.
     *
     * @throws UncheckedIOException if the folder cannot be read, or is another node's, group's or release's
     */
    public static RaftLog open(
            RaftGroup group,
            Disk disk,
            SharedLogServices logServices,
            Clock clock,
            Loop loop,
            Wire wire,
            StateMachine machine,
            RandomGenerator random) {
        try {
            var log = new RaftLog(group, disk, logServices, clock, loop, wire, machine, random);
            log.damage.ifPresent(LOG::error);
            log.ticker.wakeNow();
            return log;
        } catch (IOException e) {
            disk.close();
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    /** Takes what another replica gave its wire, which a failure detector may share. The log keeps parts of {@code message} without copying them. */
    public void receive(int node, ByteString message) {
        try {
            Envelope envelope = Envelopes.decode(message);
            if (envelope.hasBeat()) {
                detector.receive(node, envelope);
            } else {
                steps.run(() -> receive(node, envelope));
            }
        } catch (InvalidProtocolBufferException e) {
            if (unreadablePeers.add(node)) {
                LOG.error("{}: cannot read a message from node {}: {}", group.name(), node, e.getMessage());
            }
        }
    }

    /**
     * The node closed a connection, or refused one. Say so again about twice a second while it goes on refusing. A wrong word costs time, and nothing else.
     */
    public void disconnected(int node) {
        steps.run(() -> {
            presence.disconnected(node);
            RaftEngine engine = rollCall.engine();
            if (engine != null) {
                engine.disconnected(node);
                if (engine.leads() && members().contains(node)) {
                    ticker.wakeAtNextTick();
                }
            }
        });
    }

    /** Sets the voters to aim for. Tell every replica, since it is whichever leads that makes the changes. */
    public void reconcileMembers(List<Integer> voters) {
        reconcileMembers(Lineup.of(voters));
    }

    public void reconcileMembers(Lineup next) {
        if (!next.equals(lineup)) {
            ticker.wakeAtNextTick();
            lineup = next;
        }
        newestLineup = Math.max(newestLineup, next.version());
        wanted = next.voters();
        heldBack |= next.learners().contains(group.self());
        rollCall.expect(next);
    }

    /**
     * For a group whose members nobody else can tell this replica. If it would found the group alone, it first listens
     * for members that it has forgotten. Call it in the task that opened the log.
     */
    public void listenBeforeFounding() {
        if (group.foundsAlone()) {
            rollCall.listen();
        }
    }

    /**
     * A person's word that this disk holds all that the replica ever acknowledged. The replica stops waiting for those
     * who do not answer, and speaks for none of them. If the word is wrong, committed entries may be lost.
     */
    public boolean vouch() {
        return vouch(VouchWord.FOR_THE_DISK);
    }

    /**
     * The same, and a word that these nodes will never bring their logs back. If they take in all the lost voters of a {@link
     * QuorumDeadlock}, it ends, and they are kept out until they are emptied. What they committed without the replicas that run is lost.
     *
     * @return false if the replica was not waiting for this
     */
    public boolean vouch(List<Integer> gone) {
        return vouch(new VouchWord(gone, false));
    }

    /** The same. A replica that is damaged, or began empty, takes only a word that accepts the loss. */
    public boolean vouch(VouchWord word) {
        List<Integer> gone = word.gone();
        boolean waited = need() == Need.WORD_FOR_DISK || (need().isForALoss() && word.acceptsDamage());
        if (waited) {
            LOG.warn("{}: the disk is vouched for, so the replica does not wait for {}", group.name(), waitingFor());
            rollCall.vouch(need().isForALoss());
        }
        boolean gaveUp = need() == Need.WORD_FOR_LOST_VOTERS
                && deadlock.giveUp(gone, Objects.requireNonNull(rollCall.engine()), wanted);
        if (gaveUp) {
            LOG.warn("{} goes on without {}, which a person has given up", group.name(), gone);
        }
        steps.endSoon();
        return waited || gaveUp;
    }

    /**
     * A person's word that the founders who do not answer will never bring a log. This replica founds the group by itself, and adds the others as any leader would. Tell only one replica.
     *
     * @return false, with nothing done, if it or any that has answered has a log
     */
    public boolean foundAlone() {
        boolean founded = rollCall.foundAlone();
        if (founded) {
            LOG.warn("{} is founded anew, without the founders that do not answer", group.name());
            steps.endSoon();
        }
        return founded;
    }

    public ReplicaStatus status() {
        Phase phase = rollCall.engine() == null ? Phase.ASKING : caughtUp() ? Phase.CURRENT : Phase.CATCHING_UP;
        return new ReplicaStatus(
                phase,
                waitingFor(),
                need(),
                diskProblem(),
                store.lagMillis(),
                lineage.conflict(
                        node -> lineup.members().contains(node) || members().contains(node)),
                term(),
                leader(),
                settled.voters(roster()),
                rollCall.logEnd().getIndex(),
                applier.applied().index());
    }

    /** From the start that finds damage until the replica has caught up, through any further starts. */
    public boolean isDamaged() {
        return damage.isPresent();
    }

    private Optional<String> diskProblem() {
        return store.problem()
                .or(() -> damage)
                .or(() -> store.hangs()
                        ? Optional.of("a write has waited for over " + LogStore.HUNG_MILLIS / 1_000 + " s")
                        : Optional.empty());
    }

    @Override
    public boolean keepsUp() {
        noteCurrency();
        return diskProblem().isEmpty()
                && store.lagMillis() <= MAX_LAG_MILLIS
                && freshness.holdsSince(time.realMillis() - MAX_LAG_MILLIS - roundTrip.millis());
    }

    private List<Integer> waitingFor() {
        RaftEngine engine = rollCall.engine();
        if (lineage.superseded() || leader() != NOBODY) {
            return List.of();
        }
        if (engine == null) {
            return rollCall.waitingFor();
        }
        // One that is behind asks round after round, so the answers of those that run are always on their way.
        return rollCall.mustAsk()
                ? Stream.concat(
                                rollCall.waitingFor().stream().filter(node -> !presence.alive(node)),
                                rollCall.stuckAhead().stream())
                        .distinct()
                        .sorted()
                        .toList()
                : deadlock.lostVoters(engine, wanted);
    }

    private Need need() {
        if (waitingFor().isEmpty()) {
            return rollCall.beyondRepair() && leader() == NOBODY && !lineage.superseded()
                    ? Need.WORD_FOR_DAMAGE
                    : Need.NOTHING;
        }
        if (!rollCall.mustAsk()) {
            return Need.WORD_FOR_LOST_VOTERS;
        }
        // The node may have been a member before, and deleted that log. Its person cannot know what the disk lacks.
        if (group.joined() && store.holdsUnfinishedCopy()) {
            return Need.NOTHING;
        }
        if (rollCall.awaitsOnlyALeader()) {
            return Need.NOTHING;
        }
        if (rollCall.lacksEntries()) {
            return Need.WORD_FOR_DAMAGE;
        }
        return rollCall.logEnd().getIndex() == 0 || store.holdsUnfinishedCopy()
                ? Need.WORD_FOR_EMPTY_DISK
                : Need.WORD_FOR_DISK;
    }

    public List<Integer> voters() {
        return roster().getVotersList();
    }

    /** With any whose removal a restart could yet forget, since that restart would wait for it. */
    @Override
    public List<Integer> members() {
        return settled.members(roster());
    }

    @Override
    public long term() {
        RaftEngine engine = rollCall.engine();
        return engine == null ? rollCall.standing().getTerm() : engine.term();
    }

    @Override
    public int leader() {
        RaftEngine engine = rollCall.engine();
        return engine == null || steps.stopped() || lineage.superseded() ? NOBODY : engine.leader();
    }

    @Override
    public boolean leads() {
        RaftEngine engine = rollCall.engine();
        return engine != null && mayServe(engine) && engine.leads();
    }

    /** A replica that should vote has not caught up until it does, since the group cannot spare another before then.
     * One that was kept from voting serves units already, and goes on while it is promoted. */
    @Override
    public boolean caughtUp() {
        RaftEngine engine = rollCall.engine();
        return floorDurable
                && engine != null
                && !lineage.superseded()
                && (engine.votes() || heldBack || !wanted.contains(group.self()));
    }

    @Override
    public boolean propose(ByteString entry) {
        RaftEngine engine = rollCall.engine();
        if (engine == null || !mayServe(engine)) {
            return false;
        }
        boolean appended = engine.propose(entry);
        proposed = true;
        if (!gathering) {
            endProposals();
        }
        return appended;
    }

    @Override
    public void together(Runnable proposals) {
        RaftEngine engine = rollCall.engine();
        if (engine == null) {
            proposals.run();
            return;
        }
        gathering = true;
        engine.followers().gather(proposals);
        gathering = false;
        endProposals();
    }

    private void endProposals() {
        if (proposed) {
            proposed = false;
            store.flush();
            // Also after a refusal, which may be a failure that no tick would come to find.
            steps.endSoon();
        }
    }

    @Override
    public void whenCurrent(Consumer<Boolean> then) {
        if (steps.stopped() || lineage.superseded() || !reads.add(then)) {
            steps.outside().execute(() -> then.accept(false));
        }
        steps.endSoon();
    }

    @Override
    public void whenDiskLags(IntConsumer handOver) {
        onDiskLag = Optional.of(handOver);
    }

    private boolean handsOverLater(int node) {
        onDiskLag.ifPresent(handOver -> handOver.accept(node));
        return onDiskLag.isPresent();
    }

    /** The replica that should lead if the leader is lost. It is a wish, on which no safety rests. */
    public void nameHeir(int node) {
        heir = node;
    }

    @Override
    public void handOver(int node) {
        steps.execute(() -> {
            RaftEngine engine = rollCall.engine();
            if (engine != null) {
                engine.handOver(node);
            }
        });
    }

    /** Drops the writes that have not started, which is safe since nothing was promised of them. */
    @Override
    public void close() {
        steps.stop();
        ties.close();

        reads.refuseAll();
        disk.close();
    }

    private boolean mayServe(RaftEngine engine) {
        return !steps.stopped()
                && !lineage.superseded()
                && deadlock.standIn(engine).isEmpty();
    }

    private void receive(int node, Envelope envelope) {
        if (!lineage.admits(node, envelope, rollCall.logEnd(), voters().equals(List.of(group.self())))) {
            if (!lineage.superseded()) {
                rollCall.forked(node);
            }
            if (envelope.hasAskWithNonce()) {
                // The answer shows the asker that it has another history.
                rollCall.answer(node, envelope.getAskWithNonce());
            }
            return;
        }
        newestLineup = Math.max(newestLineup, envelope.getLineupVersion());
        presence.heard(node, time.runMillis());
        if (envelope.hasEchoMs()) {
            presence.echoed(node, time.runMillis());
        }
        roundTrip.heard(node, envelope);
        rollCall.heard(node, envelope.getLineupVersion());
        deadlock.heard(node);
        RaftEngine engine = rollCall.engine();
        Optional<StandInVoter> restsOnSender = standIn().filter(it -> it.back() == node);
        if (Envelopes.isRequest(envelope) && envelope.getTerm() >= term()) {
            freshness.leaderHas(
                    Math.max(envelope.getLeaderAppliedIndex(), Envelopes.commitIndexTold(envelope)), time.realMillis());
        }
        switch (envelope.getKindCase()) {
            case ASK_WITH_NONCE -> {
                if (restsOnSender.isPresent()) {
                    rollCall.excuse(node, envelope.getAskWithNonce());
                } else {
                    rollCall.answer(node, envelope.getAskWithNonce());
                }
                if (engine != null) {
                    engine.lend(node, envelope.getLogEnd());
                }
            }
            case LOAN_WITH_COMMIT_INDEX -> {
                if (engine != null && !rollCall.beyondRepair()) {
                    engine.borrow(node, envelope);
                }
            }
            case STANDING -> {
                rollCall.answered(node, envelope.getStanding());
                deadlock.answered(node, envelope.getStanding());
            }
            case READ_WITH_NONCE -> reads.confirm(node, envelope.getReadWithNonce());
            case READ_CONFIRMED -> reads.confirmed(envelope.getReadConfirmed(), envelope.getLogIndex());
            default -> {
                if (engine != null && restsOnSender.isPresent() && Envelopes.isReply(envelope)) {
                    restsOnSender.get().receive(envelope, engine);
                } else if (engine != null) {
                    engine.receive(node, envelope);
                }
            }
        }
    }

    private Optional<StandInVoter> standIn() {
        return Optional.ofNullable(rollCall.engine()).flatMap(deadlock::standIn);
    }

    private boolean tick(long lateMillis) {
        RaftEngine engine = rollCall.engine();
        rollCall.tick();
        if (engine != null) {
            engine.tick(lateMillis);
            heldBack &= !engine.votes();
            reads.askAgain();
            if (engine.leads()) {
                // The question shows a newcomer where the group is, and the answer shows that it runs.
                askAllBut(roster().getMembersList(), rollCall.nonce());
                engine.reconcile(aim());
            }
        }
        if ((engine == null || engine.leader() == NOBODY) && voters().size() % 2 == 0) {
            // A deadlock is judged by the answers of all who run. One word may end both it and the roll call.
            askAllBut(List.of(group.self()), deadlock.nonce());
        }
        return engine == null || rollCall.mustAsk() || !engine.isCalm(aim());
    }

    private Lineup aim() {
        return lineup.version() < newestLineup ? lineup.keeping(roster().getMembersList()) : lineup;
    }

    private void askAllBut(List<Integer> known, long nonce) {
        Stream.concat(lineup.members().stream(), voters().stream())
                .distinct()
                .filter(node -> !known.contains(node))
                .forEach(node -> rollCall.ask(node, nonce));
    }

    private void beginStep() {
        RaftEngine engine = rollCall.engine();
        if (engine != null) {
            engine.beginStep();
        }
    }

    private void endStep() {
        RaftEngine engine = rollCall.engine();
        store.flush();
        if (engine != null) {
            engine.endStep(lineage, lineup, newestLineup);
            settled.follow(engine);
        }
        applier.drain();
        reads.answer(applier.applied().index());
        noteCurrency();
        if (rollCall.mustAsk() || !reads.idle() || store.lagMillis() > MAX_LAG_MILLIS) {
            ticker.wakeAtNextTick();
        } else if (engine != null && engine.leads() && !store.idle()) {
            watchWrite();
        }
        if (!appliedFloor
                && engine != null
                && !engine.elections().doubtsFloor()
                && applier.applied().reaches(engine.elections().floor())) {
            appliedFloor = true;
            store.whenDurable(this::catchUp);
        }
    }

    /** A quiet log may take no further step, and its leader would then never find that its disk hangs. */
    private void watchWrite() {
        if (!watchesWrite) {
            watchesWrite = true;
            steps.schedule(() -> watchesWrite = false, LogStore.HUNG_MILLIS);
        }
    }

    private void noteCurrency() {
        RaftEngine engine = rollCall.engine();
        if (engine == null) {
            return;
        }
        long nowMillis = time.realMillis();
        long appliedIndex = applier.applied().index();
        if (engine.leads()) {
            freshness.leaderHas(appliedIndex, nowMillis);
        }
        for (PeerTie tie : ties.all()) {
            if (tie.side == PeerTie.Side.FOLLOWS && tie.agreesOn(tie.state())) {
                freshness.leaderHas(appliedIndex, tie.vouched().realMillis());
            }
        }
        freshness.moved(engine.last().index(), appliedIndex, nowMillis);
    }

    /** Only once the disk has it all, since an operator who sees this may go on to replace the next disk. */
    private void catchUp() {
        store.caughtUp();
        if (damage.isPresent()) {
            store.whenDurable(this::becomeCurrent);
        } else {
            becomeCurrent();
        }
    }

    private void becomeCurrent() {
        floorDurable = true;
        steps.endSoon();
        if (damage.isPresent()) {
            LOG.warn("{}: the damage in {} is repaired", group.name(), disk);
            damage = Optional.empty();
        }
    }

    private Roster roster() {
        RaftEngine engine = rollCall.engine();
        return engine == null ? rollCall.standing().getLatest() : engine.roster();
    }

    private void send(int node, Envelope envelope) {
        if (lineage.superseded() && !envelope.hasAskWithNonce() && !envelope.hasStanding()) {
            return;
        }
        standIn().filter(it -> it.gone() == node).ifPresent(it -> {
            RaftEngine engine = Objects.requireNonNull(rollCall.engine());
            StandInVoter.vote(envelope).ifPresent(vote -> steps.execute(() -> engine.receive(node, vote)));
            if (it.passesOn(envelope, engine)) {
                send(it.back(), envelope);
            }
        });
        outlet.send(node, envelope, Envelopes.encode(envelope, head -> {
            lineage.stamp(head, rollCall.logEnd());
            head.setLineupVersion(newestLineup);
            roundTrip.stamp(node, head);
            if (Envelopes.isRequest(envelope) && applier.applied().index() > Envelopes.commitIndexTold(envelope)) {
                head.setLeaderAppliedIndex(applier.applied().index());
            }
        }));
    }
}
