package tidewell.dispatch;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.dispatch.wire.PeerMessage;
import tidewell.dispatch.wire.ShardNews;
import tidewell.dispatch.wire.ShardStatus;
import tidewell.dispatch.wire.Summary;
import tidewell.dispatch.wire.Verdicts;
import tidewell.planner.BesideSchedule;
import tidewell.planner.Planner;
import tidewell.planner.Troubles;
import tidewell.protocol.Layout;
import tidewell.protocol.Ledger;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.Shards;
import tidewell.protocol.StateMachine;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Report;

/**
 * One node's part in one pool. It always holds clients, follows the fleet and watches deadlines; while its log leads,
 * it coordinates too. It has no socket, thread or clock of its own, and every call is on the pool's loop.
 */
public final class PoolReplica implements StateMachine {

    /** What exists only between start and stop. */
    private record Running(
            ReplicatedLog log,
            Peers peers,
            Reception reception,
            Leadership leadership,
            Commander commander,
            Attention attention,
            TargetRouter router) {}

    private final Surroundings world;
    private final Planner unitPlanner;
    private final PoolPlanner planner;
    private final Groups groups;
    private final Acceptance acceptance;
    private final Ledger ledger;
    private final PoolState state = new PoolState();
    private final Uncommitted uncommitted = new Uncommitted();
    private final Leases leases = new Leases();
    private final Clients clients;
    private final ReportFeed feed;
    private final FenceWait fence;
    private final TargetInForce target;
    private final Notices notices;
    private final Dating dating;
    private final Judge judge;
    private final Forwarder forwarder;
    private final Tutor tutor;
    private final Inheritance inheritance;
    private final Ticks ticks;
    private final Strain strain = new Strain();
    private final PoolFigures figures;
    private Enrolment wanted = Enrolment.getDefaultInstance();
    private Layout layout = new Layout(0, List.of());
    private Consumer<List<Unit>> enrolled = _ -> {};
    private Runnable takeHeldReports = () -> {};
    private @Nullable Running running;

    /** For a pool that has one log. */
    public PoolReplica(Surroundings world, Planner planner, Ledger ledger) {
        this(world, planner, ledger, Shards.NONE, (_, _, _) -> {});
    }

    /** @param shard whose log this is a replica of, or {@link Shards#NONE} for the pool's own */
    public PoolReplica(Surroundings world, Planner unitPlanner, Ledger ledger, int shard, GroupWire groupWire) {
        this.world = world;
        this.unitPlanner = unitPlanner;
        planner = new PoolPlanner(unitPlanner, world.processId());
        groups = new Groups(shard, groupWire);
        this.ledger = ledger;
        ticks = new Ticks(world, this::tick);
        figures = new PoolFigures(state, planner);
        feed = new ReportFeed(world.loop(), state, unitPlanner, ledger, leases, this::takeRecords);
        clients = new Clients(state, ledger);
        fence = new FenceWait(world.nowMillis());
        dating = new Dating(world);
        target = new TargetInForce(state, planner, dating);
        notices = new Notices(world, state);
        judge = new Judge(state, planner, target, notices, dating, world.nowMillis());
        forwarder = new Forwarder(world, dating);
        tutor = new Tutor(world, state, unitPlanner);
        inheritance = new Inheritance(world, state, groups, unitPlanner, planner.shards());
        acceptance = new Acceptance(world, state, planner.shards(), notices);
    }

    public void start(ReplicatedLog log) {
        var peers = new Peers(world, log);
        peers.layout(layout, groups.shard());
        var parts = new Parts(
                world, log, state, planner, ledger, peers, target, notices, acceptance, groups, leases, strain);
        var leadership = new Leadership(
                parts, fence, judge.watch(), () -> new ShardReporter(parts, unitPlanner, this::shardStatus));
        running = new Running(
                log,
                peers,
                new Reception(parts, clients, feed),
                leadership,
                new Commander(parts, clients),
                new Attention(parts),
                new TargetRouter(parts, forwarder, leadership));
        ticks.next(0);
    }

    /** For a host that holds reports back, so that it can hand them over just before they are needed. */
    public void whenReportsAreNeeded(Runnable handThemOver) {
        takeHeldReports = handThemOver;
    }

    /** The listener is given the units that are new or changed, as the log enrols them. */
    public void whenEnrolled(Consumer<List<Unit>> listener) {
        enrolled = listener;
    }

    public void stop() {
        if (running != null) {
            running.leadership().stop();
        }
        running = null;
        acceptance.review(false);
        forwarder.abandon();
    }

    // ---- From the catalog ----

    public void layout(Layout next) {
        layout = next;
        clients.layout(next);
        groups.layout(next);
        if (running != null) {
            running.peers().layout(next, groups.shard());
        }
    }

    /** Says what the pool should be. The coordinator logs the difference, unless the log already has this version. */
    public void define(long version, PoolSettings settings, List<Unit> unitsBySlot) {
        ticks.active();
        wanted = Enrolment.newBuilder()
                .setVersion(version)
                .setSettings(settings)
                .addAllUnits(unitsBySlot)
                .build();
    }

    /** Hands the pool over just after the next target, so that the fence wait ends before the one after it. */
    public void handOver(int node) {
        ticks.active();
        if (running != null) {
            running.leadership().handOver(node);
        }
    }

    // ---- From the operator ----

    public void offer(Offer offer, Consumer<Answer> reply) {
        ticks.active();
        var attempt = new Attempt(offer, world.nowMillis(), 0, reply);
        if (running == null) {
            attempt.refuseForWantOfCoordinator();
        } else {
            running.router().route(attempt);
        }
    }

    /** The status, with all targets that were accepted before this call. Empty if this node cannot tell. */
    public void currentStatus(Consumer<Optional<PoolStatus>> then) {
        if (running == null) {
            then.accept(Optional.empty());
        } else {
            running.log().whenCurrent(current -> then.accept(current ? status() : Optional.empty()));
        }
    }

    /** Empty until the log has defined the pool. Its figures may be a second old, or one for each 60,000 units. */
    public Optional<PoolStatus> status() {
        if (running == null || !state.roster().defined()) {
            return Optional.empty();
        }
        ReplicatedLog log = running.log();
        long nowMillis = world.nowMillis();
        Allocation last = state.last();
        long wallAgeMillis = last.getEpoch() == 0 ? 0 : (world.clock().wallMicros() - last.getDueUs()) / 1_000;
        return Optional.of(new PoolStatus(
                state.settings(),
                planner.shards().enrolmentVersion(state.roster().version()),
                log.members(),
                log.leader(),
                ledger.tokenBase() + log.term(),
                log.caughtUp()
                        && running.peers().inReach(log.leader())
                        && running.peers().majorityInReach(),
                last.getEpoch(),
                last.getRevision(),
                state.hasHadTarget(),
                last.getSeq(),
                state.lastTargetWatts(),
                target.isFollowed(nowMillis) ? state.meanTargetWatts() : 0,
                last.getScheduledW(),
                nowMillis - target.dueMillis().orElse(nowMillis - wallAgeMillis) + last.getKeptMs(),
                feed.unitsWithUnstoredRecords() + planner.shards().unstoredUnits(),
                new BesideSchedule(
                                state.settings(),
                                last.getScheduledW(),
                                world.clock().wallSeconds())
                        .figures(figures.current(nowMillis)),
                notices.trouble(),
                state.hasHadTarget() && target.hasRunOut(nowMillis),
                world.clock().wallSeconds()));
    }

    private ShardStatus shardStatus() {
        return figures.status(world.nowMillis())
                .setUnstoredUnits(feed.unitsWithUnstoredRecords())
                .build();
    }

    /** See {@link Planner#troubles}. Empty from a replica that is not ready, whose units would all seem silent. */
    public Optional<Troubles> troubles(int offset, int limit) {
        if (running == null || status().filter(PoolStatus::ready).isEmpty()) {
            return Optional.empty();
        }
        running.attention().disturb();
        feed.skimmer().catchUp();
        return Optional.of(unitPlanner.troubles(world.nowMillis(), offset, limit));
    }

    // ---- From units ----

    public void hello(UnitLink link, Hello hello) {
        ticks.active();
        clients.hello(link, hello, rosterComplete());
    }

    private boolean rosterComplete() {
        return running != null
                && running.log().caughtUp()
                && state.roster().defined()
                && state.roster().version() >= wanted.getVersion();
    }

    /** @param readMillis read from the clock after the payload left the socket */
    public void reports(UnitLink link, ByteString payload, long readMillis) {
        ticks.active();
        if (running != null && (state.roster().defined() || !groups.isShard())) {
            running.reception().reports(link, payload, readMillis, rosterComplete());
        }
    }

    public void closed(UnitLink link) {
        if (running != null) {
            running.reception().closed(link);
        }
    }

    private void takeRecords(Report report) {
        if (running != null) {
            running.leadership().takeRecords(report);
        }
    }

    // ---- From the other replicas ----

    public void receive(int node, ByteString bytes) {
        PeerMessage message = Messages.parse(PeerMessage.parser(), bytes).orElse(PeerMessage.getDefaultInstance());
        if (running == null) {
            return;
        }
        if (!message.hasSummary()
                || message.getSummary().getRelayedCount() + message.getSummary().getOffersCount() > 0) {
            ticks.active();
        }
        switch (message.getKindCase()) {
            case SUMMARY -> summarized(running, node, message.getSummary());
            case FORWARD -> forwarder.received(node, message.getForward()).ifPresent(running.leadership()::offer);
            case REPLY -> forwarder.replied(message.getReply());
            case NOTICE -> notices.raise(message.getNotice().toBuilder());
            case LESSONS_FROM_SLOT -> tutor.teach(node, message.getLessonsFromSlot());
            case LESSONS -> tutor.learn(message.getLessons());
            case KIND_NOT_SET -> {} // From a newer release.
        }
    }

    private void summarized(Running now, int node, Summary summary) {
        now.peers().heard(node, summary);
        dating.heard(summary);
        judge.heard(summary, world.nowMillis());
        if (summary.hasFigures() && node == now.log().leader()) {
            figures.heard(summary.getFigures(), world.nowMillis());
        }
        now.reception().summarized(node, summary);
    }

    // ---- From the pool's other logs ----

    public void receiveFromGroup(int node, ByteString bytes) {
        GroupMessage message = Messages.parse(GroupMessage.parser(), bytes).orElse(GroupMessage.getDefaultInstance());
        if (running == null) {
            return;
        }
        Leadership leadership = running.leadership();
        if (message.hasGrant()) {
            ticks.active();
        }
        switch (message.getKindCase()) {
            case NEWS -> heard(node, message.getNews(), leadership);
            case CLOSE_BELOW ->
                leadership.shardLeader().ifPresent(leader -> leader.closeBelow(message.getCloseBelow()));
            case GRANT -> leadership.shardLeader().ifPresent(leader -> leader.granted(message.getGrant()));
            case CLOCK ->
                leadership.shardLeader().ifPresent(leader -> leader.reporter().heard(node, message.getClock()));
            case LATE_RECORDS -> leadership.records().ifPresent(records -> records.take(message.getLateRecords()));
            case HERITAGE_QUERY -> {
                if (leadership.isHeld()) {
                    inheritance.answer(message.getHeritageQuery());
                }
            }
            case HERITAGE -> inheritance.take(message.getHeritage());
            case RECEIPTS -> leadership.records().ifPresent(records -> records.stored(message.getReceipts()));
            case KIND_NOT_SET -> {} // From a newer release.
        }
    }

    private void heard(int node, ShardNews news, Leadership leadership) {
        leadership.heard(node, news, planner.shards().heard(node, news, world.nowMillis()));
        if (news.hasStatus() || news.getEcho().getProcessId() != world.processId()) {
            groups.send(node, news.getShard(), GroupMessage.newBuilder().setClock(world.readClock()));
        }
        acceptance.review(leadership.isHeld());
    }

    // ---- From the log ----

    @Override
    public void appended(long appendedTerm, ByteString bytes) {
        ticks.active();
        long nowMillis = world.nowMillis();
        Entry entry = uncommitted.add(bytes, nowMillis);
        if (entry.hasAllocation() && entry.getToken() == appendedTerm) {
            Allocation allocation = entry.getAllocation();
            fence.received(allocation, nowMillis);
            if (!groups.isShard()) {
                judge.watch().appended(allocation, nowMillis);
            }
        }
    }

    @Override
    public void apply(long appendedTerm, ByteString bytes) {
        Optional<Uncommitted.Arrival> arrival = uncommitted.take(bytes);
        Entry entry = arrival.map(Uncommitted.Arrival::entry).orElseGet(() -> Messages.trusted(Entry.parser(), bytes));
        if (entry.getToken() == appendedTerm) {
            replay(entry);
            boolean commanded = actOn(entry, arrival);
            ledger.record(entry, bytes);
            if (running != null) {
                running.leadership().committed(entry, commanded);
            }
        }
    }

    /** Rebuilds the same state on every replica, however old the entry. Nothing leaves the process. */
    private void replay(Entry entry) {
        switch (entry.getKindCase()) {
            case ENROLMENT -> enrol(entry.getEnrolment());
            case ALLOCATION -> state.apply(entry.getAllocation());
            case DELIVERIES -> state.apply(entry.getDeliveries());
            case NOTICE, LEDGER -> {}
            case KIND_NOT_SET -> throw new IllegalStateException("the log has an entry of a newer release: upgrade");
        }
    }

    /** Does what depends on when the entry came. Says whether it had commands that could still be applied. */
    private boolean actOn(Entry entry, Optional<Uncommitted.Arrival> arrival) {
        if (entry.hasNotice()) {
            notices.logged(
                    entry.getNotice(),
                    arrival.isPresent() && running != null && running.log().caughtUp());
            acceptance.logged(entry.getNotice());
        }
        if (!entry.hasAllocation()) {
            return false;
        }
        long nowMillis = world.nowMillis();
        target.committed(
                entry.getAllocation(),
                arrival.map(Uncommitted.Arrival::atMillis).orElse(nowMillis));
        if (running == null) {
            planner.commandsMissed(nowMillis);
            return false;
        }
        if (arrival.isPresent()) {
            acceptance.committed(entry.getAllocation(), running.peers().roundTripMillis());
        }
        return running.commander().committed(entry);
    }

    private void enrol(Enrolment enrolment) {
        state.apply(enrolment);
        clients.enrolled(enrolment.getUnitsList());
        leases.grow(state.roster().size());
        feed.grow(state.roster().size());
        figures.outdate();
        planner.enrol(enrolment.getSettings(), enrolment.getUnitsList(), world.nowMillis());
        enrolled.accept(enrolment.getUnitsList());
    }

    @Override
    public List<ByteString> snapshot() {
        return Stream.concat(state.snapshot().stream(), ledger.snapshot().stream())
                .toList();
    }

    @Override
    public void restore(List<ByteString> chunks) {
        if (running != null) {
            running.leadership().resign();
        }
        fence.restored(world.nowMillis());
        planner.commandsMissed(world.nowMillis());
        ledger.restore(state.restore(chunks, this::enrol));
        if (state.last().getEpoch() > 0) {
            target.committed(state.last(), world.nowMillis());
        }
    }

    // ---- Time ----

    private Consumer<Summary.Builder> leadersWord(long nowMillis) {
        Verdicts verdicts = judge.verdicts(nowMillis);
        Optional<ShardStatus> news = figures.news(nowMillis);
        return summary -> news.ifPresent(summary.setVerdicts(verdicts)::setFigures);
    }

    private void tick(long plannedMillis) {
        if (!(running
                instanceof
                Running(
                        ReplicatedLog log,
                        Peers peers,
                        Reception reception,
                        Leadership leadership,
                        var _,
                        Attention attention,
                        var _))) {
            return;
        }
        strain.ticked(plannedMillis, world.nowMillis());
        clients.announceIfRestored();
        leadership.follow();
        boolean leading = leadership.isHeld();
        if (target.isFollowed(world.nowMillis())) {
            ticks.active();
        }
        ticks.next(Cadence.gapMillis(world.nowMillis(), target.dueMillis(), leading));
        feed.skimmer().skim(attention.maySkim());
        takeHeldReports.run();
        long nowMillis = world.nowMillis();
        int leader = log.leader();
        boolean led = leader != world.node() && leader != ReplicatedLog.NOBODY;
        Role role = !peers.majorityInReach()
                ? Role.CUT_OFF
                : leading
                        ? Role.COORDINATOR
                        : feed.skimmer().isSkimming() && attention.isLeaderPrompt() ? Role.SKIMMING : Role.FOLLOWER;
        target.tick(nowMillis);
        // A share is no promise to anyone. Its pool judges the target, by all the shards' sums.
        if (!groups.isShard()) {
            boolean current = log.caughtUp() && !(role == Role.CUT_OFF && feed.targetIsReplaced());
            judge.tick(nowMillis, plannedMillis, role, current);
            acceptance.review(leading);
        }
        reception.tick(leading ? leadersWord(nowMillis) : _ -> {});
        leadership.tick(wanted, nowMillis);
        if (leading) {
            inheritance.ask(nowMillis);
        }
        if (led && peers.inReach(leader)) {
            tutor.ask(leader, nowMillis);
            notices.retry(notice -> world.send(leader, PeerMessage.newBuilder().setNotice(notice)));
        }
    }
}
