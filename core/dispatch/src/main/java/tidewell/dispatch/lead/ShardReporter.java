package tidewell.dispatch.lead;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.dispatch.peers.SiblingGroups;
import tidewell.dispatch.planning.PlannerStarter;
import tidewell.dispatch.shares.Aggregates;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.verdict.ReportBreaks;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.dispatch.wire.ShardNews;
import tidewell.dispatch.wire.ShardStatus;
import tidewell.dispatch.wire.Start;
import tidewell.dispatch.wire.Sums;
import tidewell.planner.Planner;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.Proof;
import tidewell.protocol.Aim;
import tidewell.protocol.Layout;
import tidewell.protocol.Ledger;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.ClockEcho;

/**
 * A shard leader's news for its pool, for one term. It goes to every replica of the pool, so that a target still gets
 * its verdict when the coordinator is lost.
 */
public final class ShardReporter {
    /** Every second tick. */
    private static final int SUMS_AFTER_MILLIS = 150;

    private static final int STATUS_AFTER_MILLIS = 950;

    /** Longer than the pool judges a target without renewing the grants. */
    private static final int PROVING_AFTER_GRANT_MILLIS = 20_000;

    /** A proof reads every unit. Late readings that show a miss must raise the pool's alarm within a second. */
    private static final int PROOF_AFTER_MILLIS = 350;

    /** The last ticks whose proofs reach the pool before its verdict stops waiting for meters, and before its last call. */
    private static final List<Integer> PROOFS_BEFORE_DEADLINE_MILLIS = List.of(480, 680);

    /** The targets of a deadline, at the shortest period. */
    private static final int STARTS_REPEATED = 8;

    /** As far back as a planner's proof goes. */
    private static final int AT_REST_TICKS = 64;

    private static final int MAX_OPEN_TARGETS = 2_048;

    /** Each of the pool's replicas answers once a second, so this is three answers on the slowest links. */
    private static final int UNANSWERED_MILLIS = 4_000;

    private record Echo(ClockEcho reading, long heardMillis) {}

    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final PoolState state;
    private final PoolPlanner poolPlanner;
    private final Ledger ledger;
    private final ReplicaPeers peers;
    private final SiblingGroups groups;
    private final PlannerStarter plannerStarter;
    private final Planner planner;
    private final Supplier<ShardStatus> status;
    private final BooleanSupplier awaitsRevision;
    private final ReportBreaks breaks;
    private final IsolationWatch isolation;
    private final SharesInForce shares;
    private final Deque<Start> starts = new ArrayDeque<>();
    private final Map<Integer, Echo> echoByNode = new HashMap<>();
    private final long startedMillis;
    private int coordinator = ReplicatedLog.NOBODY;
    private long coordinatorNamedMillis;
    private long sumsDueMillis;
    private long statusDueMillis;
    private long provingUntilMillis;
    private final NavigableSet<Long> proofsDueMillis = new TreeSet<>();
    private Proof proof = Proof.NONE;
    private long provedMillis = Long.MIN_VALUE / 2;
    private long grantedEpoch;
    private int wantedGrantMillis;
    private long closedBelow;
    private long closedEndMillis;

    public ShardReporter(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolState state,
            PoolPlanner poolPlanner,
            Ledger ledger,
            ReplicaPeers peers,
            SiblingGroups groups,
            PlannerStarter plannerStarter,
            Planner planner,
            Supplier<ShardStatus> status,
            BooleanSupplier awaitsRevision,
            ReportBreaks breaks,
            IsolationWatch isolation) {
        this.environment = environment;
        this.log = log;
        this.state = state;
        this.poolPlanner = poolPlanner;
        this.ledger = ledger;
        this.peers = peers;
        this.groups = groups;
        this.plannerStarter = plannerStarter;
        this.isolation = isolation;
        this.breaks = breaks;
        this.awaitsRevision = awaitsRevision;
        this.planner = planner;
        this.status = status;
        shares = new SharesInForce(Aim.of(state.last()).watts(), environment.nowMillis());
        startedMillis = sumsDueMillis = statusDueMillis = provingUntilMillis = environment.nowMillis();
    }

    void heard(int node, ClockEcho reading) {
        isolation.answered();
        echoByNode.put(node, new Echo(reading, environment.nowMillis()));
    }

    SharesInForce shares() {
        return shares;
    }

    /** One of the pool's replicas hears this coordinator. */
    void heardOf(int node) {
        coordinator = node;
        coordinatorNamedMillis = environment.nowMillis();
    }

    /** Another replica may reach the coordinator. */
    boolean shouldHandOver() {
        return isCutFromCoordinator() || isolation.givesUp();
    }

    /** The pool has a coordinator, and only the link to it is down. */
    private boolean isCutFromCoordinator() {
        Echo answer = echoByNode.get(coordinator);
        long answeredMillis = answer == null ? startedMillis : answer.heardMillis();
        return coordinator != ReplicatedLog.NOBODY && coordinatorNamedMillis - answeredMillis > UNANSWERED_MILLIS;
    }

    void granted(long epoch, long deadlineMillis) {
        provingUntilMillis = environment.nowMillis() + PROVING_AFTER_GRANT_MILLIS;
        if (epoch > grantedEpoch && proofsDueMillis.size() < 2 * MAX_OPEN_TARGETS) {
            if (grantedEpoch == 0) {
                // The target before this leader's first is still open.
                proveBy(deadlineMillis - state.settings().getPeriodMs());
            }
            grantedEpoch = epoch;
            proveBy(deadlineMillis);
        }
    }

    /** The deadline as it is known here is late by the grant's way, and the news has as far to go. */
    private void proveBy(long deadlineMillis) {
        long lastMillis = deadlineMillis - peers.roundTripMillis();
        PROOFS_BEFORE_DEADLINE_MILLIS.forEach(leadMillis -> proofsDueMillis.add(lastMillis - leadMillis));
    }

    void wantGrantsOf(int millis) {
        wantedGrantMillis = millis;
    }

    long closedBelow() {
        return closedBelow;
    }

    /** A successor waits for this, so it is told at once. */
    void closed(long belowToken, long endMillis) {
        closedBelow = belowToken;
        closedEndMillis = endMillis;
        send(ShardNews.newBuilder());
    }

    /** The operator's answer waits for an epoch's first revision, so that is told at once, and again by each new leader. */
    void committed(Allocation allocation) {
        boolean newShare = shares.committed(Aim.of(allocation).watts(), environment.nowMillis());
        boolean newEpoch = starts.isEmpty() || starts.getLast().getEpoch() != allocation.getEpoch();
        if (newEpoch) {
            starts.addLast(Start.newBuilder()
                    .setEpoch(allocation.getEpoch())
                    .setAllocatedW(allocation.getAllocatedW())
                    .build());
            if (starts.size() > STARTS_REPEATED) {
                starts.removeFirst();
            }
        }
        // Other shards may be waiting for the load that this one has given up.
        if (newEpoch || newShare) {
            send(ShardNews.newBuilder());
        }
    }

    /** A shard that can commit nothing falls silent, so that the others cover for it. */
    void tick() {
        long nowMillis = environment.nowMillis();
        boolean deadlineNear = proofsDueMillis.removeIf(dueMillis -> dueMillis <= nowMillis);
        if ((nowMillis < sumsDueMillis && !deadlineNear)
                || !state.roster().defined()
                || !peers.majorityInReach()
                || ledger.refusal().isPresent()) {
            return;
        }
        sumsDueMillis = nowMillis + SUMS_AFTER_MILLIS;
        isolation.asked();
        if (!plannerStarter.isReady()) {
            // It could not steer yet anyway, so it is not lost unless its planner takes longer.
            if (nowMillis < startedMillis + state.settings().getFenceMs()) {
                send(ShardNews.newBuilder());
            }
            return;
        }
        if (isUnused()) {
            proof = Proof.atRest(nowMillis - AT_REST_TICKS * Proof.TICK_MILLIS, AT_REST_TICKS);
        } else if (nowMillis >= provingUntilMillis) {
            proof = Proof.NONE;
        } else if (deadlineNear || nowMillis >= provedMillis + PROOF_AFTER_MILLIS) {
            // A planner proves nothing before its first commit.
            Proof newer = planner.proof(nowMillis);
            proof = newer.ticks() > 0 ? newer : proof;
            provedMillis = newer.ticks() > 0 ? nowMillis : provedMillis;
        }
        Aggregate aggregate = planner.aggregate(nowMillis);
        proof = isUnused() ? proof.with(aggregate.stray()) : proof;
        Sums.Builder sums = Aggregates.of(aggregate, proof);
        var news = ShardNews.newBuilder()
                .setSums(sums.setWantedFenceMs(Math.max(sums.getWantedFenceMs(), wantedGrantMillis))
                        .setLingeringW(Aggregates.lingeringWatts(planner))
                        .addAllRunDownW(poolPlanner.runDownWatts(nowMillis)));
        if (nowMillis >= statusDueMillis) {
            statusDueMillis = nowMillis + STATUS_AFTER_MILLIS;
            news.setStatus(status.get());
        }
        send(news);
    }

    /** Its parent's commands have run out before it takes over, and it has been allowed none of its own. */
    boolean isUnused() {
        return state.settings().getShard().getInheritedSlots() > 0
                && state.last().getEpoch() == 0
                && grantedEpoch == 0;
    }

    private void send(ShardNews.Builder news) {
        ClockEcho clock = environment.readClock();
        news.setShard(groups.shard())
                .setTerm(log.term())
                .setClock(clock)
                .setAfterEpoch(state.afterEpoch())
                .setAwaitsRevision(awaitsRevision.getAsBoolean())
                .setRetiredInEpoch(state.retirements().newestEpoch())
                .setUnbrokenMs(clock.getClockMs() - breaks.lastMillis(clock.getClockMs()))
                .setSteering(shares.at(clock.getClockMs()))
                .setClosedBelow(closedBelow)
                .setOpenMs(
                        closedBelow == 0 ? 0 : Math.clamp(closedEndMillis - clock.getClockMs(), 0, Integer.MAX_VALUE))
                .addAllStarts(starts);
        for (Layout.Holder replica : groups.poolReplicas()) {
            Echo echo = echoByNode.get(replica.node());
            news.clearEcho().clearEchoHeldMs();
            if (echo != null) {
                news.setEcho(echo.reading())
                        .setEchoHeldMs(Math.clamp(clock.getClockMs() - echo.heardMillis(), 0, Integer.MAX_VALUE));
            }
            groups.send(replica.node(), Shards.NONE, GroupMessage.newBuilder().setNews(news));
        }
    }
}
