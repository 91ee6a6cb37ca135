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

/** One replica of a durable Raft group. Every call is made on its loop, and it has no thread or clock of its own. */
public final class RaftLog implements ReplicatedLog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);

    /**
     * @param founders the members that the group was created with: the same on every replica, for ever. The first is
     *     favoured as leader.
     * @param joined this replica was added after the founding, so it must never help to found the group again
     * @param kind keeps apart the beats of two groups of one name
     * @param era 0 until the group is known to have been founded. From then on it is the same on every founder, and rises
     *     with each restore.
     */
    public record Group(
            String name, int self, List<Integer> founders, boolean joined, Limits limits, Kind kind, long era) {
        public enum Kind {
            POOL,
            CATALOG
        }

        public Group(String name, int self, List<Integer> founders, boolean joined, Limits limits) {
            this(name, self, founders, joined, limits, Kind.POOL, 0);
        }

        public Group inEra(long known) {
            return new Group(name, self, founders, joined, limits, kind, known);
        }

        public Group(String name, int self, List<Integer> founders, boolean joined) {
            this(name, self, founders, joined, Limits.USUAL);
        }

        public Group(String name, int self, List<Integer> founders) {
            this(name, self, founders, !founders.contains(self));
        }

        public static Group ofCatalog(int self, List<Integer> founders, boolean joined) {
            return new Group("catalog", self, founders, joined, Limits.USUAL, Kind.CATALOG, 0);
        }

        boolean foundsAlone() {
            return founders.equals(List.of(self));
        }
    }

    /**
     * A snapshot replaces the log once it reaches either limit.
     *
     * @param bytes also the most that may be proposed and not yet committed
     */
    public record Limits(int entries, long bytes) {
        public static final Limits USUAL = new Limits(400, 32L << 20);
    }

    /** Beyond a round trip. A replica that lags by more could not answer a target in time. */
    private static final long MAX_LAG_MILLIS = 2_000;

    private final Group group;
    private final Disk disk;
    private final Outlet outlet;
    private final StepLoop steps;
    private final Pulse pulse;
    private final Sleeper sleeper;
    private final Ties ties;
    private final RaftTime time;
    private final RoundTrip roundTrip;
    private final Presence presence;
    private final Store store;
    private final Applier applier;
    private final Lineage lineage;
    private final RollCall rollCall;
    private final Reads reads;
    private Optional<IntConsumer> onDiskLag = Optional.empty();
    private final Deadlock deadlock;
    private final SettledRoster settled;
    private final Currency currency = new Currency();
    private final Set<Integer> unreadablePeers = new HashSet<>();
    private Optional<String> damage;
    private List<Integer> wanted = List.of();
    private Lineup lineup = Lineup.of(wanted);

    /** It was kept from voting, and has not voted since. */
    private boolean heldBack;

    private long newestLineup;
    private boolean appliedFloor;
    private boolean floorDurable;
    private boolean gathering;
    private boolean proposed;

    private RaftLog(
            Group group,
            Disk disk,
            Commons commons,
            Clock clock,
            Loop loop,
            Wire wire,
            StateMachine machine,
            RandomGenerator random)
            throws IOException {
        this.group = group;
        this.disk = disk;
        outlet = new Outlet(wire);
        var header = Store.header(group.name, group.self);
        SharedSyncs syncs = commons.syncs();
        Tail tail = syncs == null ? new Tail(group.name, disk, Leftovers.NONE) : syncs.tail(group.name);
        Recovery.Found found = tail.recover(disk, header, syncs == null ? Inventory.NONE : syncs.inventoryId());
        damage = found.damage();
        steps = new StepLoop(loop, this::beginStep, this::endStep);
        pulse = commons.pulse();
        time = new RaftTime(clock, pulse.time());
        sleeper = new Sleeper(steps, time, this::tick);
        ties = new Ties(group, pulse, sleeper);
        roundTrip = new RoundTrip(clock);
        presence = new Presence(time);
        store = new Store(
                new Store.Files(disk, tail, syncs),
                syncs == null
                        ? header
                        : header.toBuilder().setId(random.nextLong()).build(),
                found,
                clock,
                steps);
        if (group.joined && found.stored().last().index() == 0) {
            store.beginCopy();
        }
        applier = new Applier(machine);
        lineage = new Lineage(group, store, found.ballot(), random);
        var parts = new Engine.Parts(
                group, store, applier, time, roundTrip, presence, ties, steps, this::send, this::handsOverLater);
        rollCall = new RollCall(parts, found, lineage, random);
        deadlock = new Deadlock(group.self, presence, lineage, time, roundTrip, ~rollCall.nonce());
        settled = new SettledRoster(store, rollCall.standing().getCommitted());
        reads = new Reads(group.self, rollCall::engine, this::send, clock, roundTrip, random);
    }

    /**
     * Reads the disk, and starts on the loop. A damaged or full disk shows in {@link #status}.
     *
     * @throws UncheckedIOException if the folder cannot be read, or is another node's, group's or release's
     */
    public static RaftLog open(
            Group group,
            Disk disk,
            Commons commons,
            Clock clock,
            Loop loop,
            Wire wire,
            StateMachine machine,
            RandomGenerator random) {
        try {
            var log = new RaftLog(group, disk, commons, clock, loop, wire, machine, random);
            log.damage.ifPresent(LOG::error);
            log.sleeper.wakeNow();
            return log;
        } catch (IOException e) {
            disk.close();
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    /** Takes what another replica gave its wire, which a pulse may share. The log keeps parts of {@code message} without copying them. */
    public void receive(int node, ByteString message) {
        try {
            Envelope envelope = Envelopes.decode(message);
            if (envelope.hasBeat()) {
                pulse.receive(node, envelope);
            } else {
                steps.run(() -> receive(node, envelope));
            }
        } catch (InvalidProtocolBufferException e) {
            if (unreadablePeers.add(node)) {
                LOG.error("{}: cannot read a message from node {}: {}", group.name, node, e.getMessage());
            }
        }
    }

    /**
     * The node closed a connection, or refused one. Say so again about twice a second while it goes on refusing. A wrong word costs time, and nothing else.
     */
    public void disconnected(int node) {
        steps.run(() -> {
            presence.disconnected(node);
            Engine engine = rollCall.engine();
            if (engine != null) {
                engine.disconnected(node);
                if (engine.leads() && members().contains(node)) {
                    sleeper.wakeAtNextTick();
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
            sleeper.wakeAtNextTick();
            lineup = next;
        }
        newestLineup = Math.max(newestLineup, next.version());
        wanted = next.voters();
        heldBack |= next.learners().contains(group.self);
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
        return vouch(Word.FOR_THE_DISK);
    }

    /**
     * The same, and a word that these nodes will never bring their logs back. If they take in all the lost voters of a {@link
     * Deadlock}, it ends, and they are kept out until they are emptied. What they committed without the replicas that run is lost.
     *
     * @return false if the replica was not waiting for this
     */
    public boolean vouch(List<Integer> gone) {
        return vouch(new Word(gone, false));
    }

    /** The same. A replica that is damaged, or began empty, takes only a word that accepts the loss. */
    public boolean vouch(Word word) {
        List<Integer> gone = word.gone();
        boolean waited = need() == Need.WORD_FOR_DISK || (need().isForALoss() && word.acceptsDamage());
        if (waited) {
            LOG.warn("{}: the disk is vouched for, so the replica does not wait for {}", group.name, waitingFor());
            rollCall.vouch(need().isForALoss());
        }
        boolean gaveUp = need() == Need.WORD_FOR_LOST_VOTERS
                && deadlock.giveUp(gone, Objects.requireNonNull(rollCall.engine()), wanted);
        if (gaveUp) {
            LOG.warn("{} goes on without {}, which a person has given up", group.name, gone);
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
            LOG.warn("{} is founded anew, without the founders that do not answer", group.name);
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
                        ? Optional.of("a write has waited for over " + Store.HUNG_MILLIS / 1_000 + " s")
                        : Optional.empty());
    }

    @Override
    public boolean keepsUp() {
        noteCurrency();
        return diskProblem().isEmpty()
                && store.lagMillis() <= MAX_LAG_MILLIS
                && currency.holdsSince(time.realMillis() - MAX_LAG_MILLIS - roundTrip.millis());
    }

    private List<Integer> waitingFor() {
        Engine engine = rollCall.engine();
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
        if (group.joined && store.holdsUnfinishedCopy()) {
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
        Engine engine = rollCall.engine();
        return engine == null ? rollCall.standing().getTerm() : engine.term();
    }

    @Override
    public int leader() {
        Engine engine = rollCall.engine();
        return engine == null || steps.stopped() || lineage.superseded() ? NOBODY : engine.leader();
    }

    @Override
    public boolean leads() {
        Engine engine = rollCall.engine();
        return engine != null && mayServe(engine) && engine.leads();
    }

    /** A replica that should vote has not caught up until it does, since the group cannot spare another before then.
     * One that was kept from voting serves units already, and goes on while it is promoted. */
    @Override
    public boolean caughtUp() {
        Engine engine = rollCall.engine();
        return floorDurable
                && engine != null
                && !lineage.superseded()
                && (engine.votes() || heldBack || !wanted.contains(group.self));
    }

    @Override
    public boolean propose(ByteString entry) {
        Engine engine = rollCall.engine();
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
        Engine engine = rollCall.engine();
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

    @Override
    public void handOver(int node) {
        steps.execute(() -> {
            Engine engine = rollCall.engine();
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

    private boolean mayServe(Engine engine) {
        return !steps.stopped()
                && !lineage.superseded()
                && deadlock.standIn(engine).isEmpty();
    }

    private void receive(int node, Envelope envelope) {
        if (!lineage.admits(node, envelope, rollCall.logEnd(), voters().equals(List.of(group.self)))) {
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
        Engine engine = rollCall.engine();
        Optional<StandIn> restsOnSender = standIn().filter(it -> it.back() == node);
        if (Envelopes.isRequest(envelope) && envelope.getTerm() >= term()) {
            currency.leaderHas(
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

    private Optional<StandIn> standIn() {
        return Optional.ofNullable(rollCall.engine()).flatMap(deadlock::standIn);
    }

    private boolean tick(long lateMillis) {
        Engine engine = rollCall.engine();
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
            askAllBut(List.of(group.self), deadlock.nonce());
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
        Engine engine = rollCall.engine();
        if (engine != null) {
            engine.beginStep();
        }
    }

    private void endStep() {
        Engine engine = rollCall.engine();
        store.flush();
        if (engine != null) {
            engine.endStep(lineage, lineup, newestLineup);
            settled.follow(engine);
        }
        applier.drain();
        reads.answer(applier.applied().index());
        noteCurrency();
        if (rollCall.mustAsk() || !reads.idle() || store.lagMillis() > MAX_LAG_MILLIS) {
            sleeper.wakeAtNextTick();
        }
        if (!appliedFloor
                && engine != null
                && !engine.elections().doubtsFloor()
                && applier.applied().reaches(engine.elections().floor())) {
            appliedFloor = true;
            store.whenDurable(this::catchUp);
        }
    }

    private void noteCurrency() {
        Engine engine = rollCall.engine();
        if (engine == null) {
            return;
        }
        long nowMillis = time.realMillis();
        long appliedIndex = applier.applied().index();
        if (engine.leads()) {
            currency.leaderHas(appliedIndex, nowMillis);
        }
        for (Tie tie : ties.all()) {
            if (tie.side == Tie.Side.FOLLOWS && tie.agreesOn(tie.state())) {
                currency.leaderHas(appliedIndex, tie.vouched().realMillis());
            }
        }
        currency.moved(engine.last().index(), appliedIndex, nowMillis);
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
            LOG.warn("{}: the damage in {} is repaired", group.name, disk);
            damage = Optional.empty();
        }
    }

    private Roster roster() {
        Engine engine = rollCall.engine();
        return engine == null ? rollCall.standing().getLatest() : engine.roster();
    }

    private void send(int node, Envelope envelope) {
        if (lineage.superseded() && !envelope.hasAskWithNonce() && !envelope.hasStanding()) {
            return;
        }
        standIn().filter(it -> it.gone() == node).ifPresent(it -> {
            Engine engine = Objects.requireNonNull(rollCall.engine());
            StandIn.vote(envelope).ifPresent(vote -> steps.execute(() -> engine.receive(node, vote)));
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
