package tidewell.dispatch.lead;

import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.fence.FenceWait;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.links.LastZeros;
import tidewell.dispatch.overload.CpuStrain;
import tidewell.dispatch.overload.LoadShedder;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.dispatch.planning.PoolRest;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.shares.ShardTable;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.wire.Grant;
import tidewell.planner.model.Plan;
import tidewell.protocol.Aim;
import tidewell.protocol.Ledger;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.Stamp;
import tidewell.protocol.Timeline;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.PoolSettings;

/**
 * Turns a shard's shares into revisions, for one term. It is the middle link of the fence: a revision bears the token
 * of a committed grant, and its window ends no later than that grant, which a new coordinator waits out.
 */
public final class ShardLeader implements Leader {
    /** With less of its grant left, too many of a revision's commands would come late. */
    private static final int SHORTEST_WINDOW_MILLIS = 500;

    /** What a grant should still leave of the pool's window when the next one comes. */
    private static final int WANTED_WINDOW_MILLIS = 1_000;

    /** A need for longer grants fades by this much with each grant that does not show it. */
    private static final int NEED_FADES_MILLIS = 25;

    /** About when a successor's close has come, if the coordinator stopped just as its target was due. */
    private static final int AWAITING_TARGET_MILLIS = 700;

    /** Several grants still come in this time. */
    private static final int BEFORE_REST_MILLIS = 1_000;

    /** A handover that has not happened by then has failed. */
    private static final int HAND_OVER_EVERY_MILLIS = 3_000;

    /** A grant, with its end and its target's due time on this process's clock, and that target's age when it left. */
    private record Held(Grant grant, long endMillis, long dueMillis, long ageMillis) {
        long epoch() {
            return grant.getRevision().getEpoch();
        }

        long stamp() {
            return Stamp.of(epoch(), grant.getRevision().getRevision());
        }
    }

    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final PoolState state;
    private final PoolPlanner planner;
    private final Ledger ledger;
    private final ReplicaPeers peers;
    private final TargetInForce target;
    private final LoadShedder shedder;
    private final LastZeros lastZeros;
    private final Reviser reviser;
    private final ShardReporter reporter;
    private final FenceWait fence;
    private @Nullable Held held;
    private long lowestToken;
    private long handOverAgainMillis = Long.MIN_VALUE;

    /** How old a grant's echo has lately been when the next grant came. */
    private long spentMillis;

    public ShardLeader(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolState state,
            PoolPlanner planner,
            Ledger ledger,
            ReplicaPeers peers,
            TargetInForce target,
            LoadShedder shedder,
            LastZeros lastZeros,
            Reviser reviser,
            ShardReporter reporter,
            FenceWait fence) {
        this.environment = environment;
        this.log = log;
        this.state = state;
        this.planner = planner;
        this.ledger = ledger;
        this.peers = peers;
        this.target = target;
        this.shedder = shedder;
        this.lastZeros = lastZeros;
        this.fence = fence;
        this.reviser = reviser;
        this.reporter = reporter;
    }

    ShardReporter reporter() {
        return reporter;
    }

    /** An echo of another process is on another clock. One pool's stamps rise across its coordinators. */
    void granted(Grant grant) {
        long ageMillis =
                (long) grant.getRevision().getAgeMs() + Timeline.carriedMillis(state.settings(), grant.getRevision());
        long dueMillis = environment.nowMillis() - ageMillis;
        var next = new Held(grant, grant.getEcho().getClockMs() + grant.getGrantMs(), dueMillis, ageMillis);
        if (grant.getEcho().getProcessId() != environment.processId()
                || (grant.getTerm() != 0 && grant.getTerm() != log.term())
                || grant.getToken() < lowestToken
                || (held != null && next.stamp() <= held.stamp())) {
            return;
        }
        if (comesTooLateToJoin(next)) {
            return;
        }
        measure(grant);
        held = held != null && held.epoch() == next.epoch()
                ? new Held(grant, next.endMillis(), Math.min(dueMillis, held.dueMillis()), ageMillis)
                : next;
        reporter.shares().granted(next.stamp(), grant.getShareW(), next.endMillis());
        reporter.granted(next.epoch(), dueMillis + grant.getRevision().getDeadlineMs());
        steer(false);
    }

    /** A new shard that is not needed yet starts with the next target. Its revision 0 of this one would be late. */
    private boolean comesTooLateToJoin(Held first) {
        return reporter.isUnused()
                && first.grant().getShareW() == 0
                && first.grant().getRevision().getRevision() > 0
                && first.ageMillis() < state.settings().getPeriodMs();
    }

    /** Slow links use up a grant before it comes, and again before the next does. */
    private void measure(Grant grant) {
        long wayMillis = environment.nowMillis() - grant.getEcho().getClockMs();
        spentMillis = Math.max(spentMillis - NEED_FADES_MILLIS, spentMillis(wayMillis));
        wantGrantsFor(spentMillis);
    }

    private static long spentMillis(long wayMillis) {
        long untilNextMillis = Math.max(PoolPlanner.RENEWED_EVERY_MILLIS, wayMillis / 2);
        return Math.min(ShardTable.LONGEST_GRANT_MILLIS, wayMillis + untilNextMillis);
    }

    private void wantGrantsFor(long spentMillis) {
        reporter.wantGrantsOf((int) spentMillis + reviser.allowanceMillis() + WANTED_WINDOW_MILLIS);
    }

    /** With no grant to measure, the next is expected to take a round trip for the pool's commit, and one for the way. */
    private void expectSlowGrant(long nowMillis) {
        if (peers.areFar() && (held == null || held.endMillis() < nowMillis)) {
            wantGrantsFor(Math.max(spentMillis, spentMillis(2L * peers.roundTripMillis())));
        }
    }

    /** A new coordinator has this token. */
    void closeBelow(long token) {
        lowestToken = Math.max(lowestToken, token);
        if (held != null && held.grant().getToken() < lowestToken) {
            held = null;
        }
        answerClose();
    }

    /** A revision that is in flight may not have reached the fence yet. */
    private void answerClose() {
        if (lowestToken > reporter.closedBelow() && reviser.isIdle()) {
            reporter.closed(lowestToken, fence.endMillis(state.largestFenceMillis()));
        }
    }

    @Override
    public void tick() {
        long startMillis = environment.nowMillis();
        expectSlowGrant(startMillis);
        if (!shedder.wantsRest(startMillis)) {
            steer(true);
            reporter.tick();
            shedder.worked(startMillis, environment.nowMillis());
        }
        if (startMillis >= handOverAgainMillis && reporter.shouldHandOver()) {
            handOverAgainMillis = startMillis + HAND_OVER_EVERY_MILLIS;
            handOver();
        }
    }

    /** To the next replica in turn, so that all are tried. */
    private void handOver() {
        log.members().stream()
                .filter(node -> node != environment.node() && peers.inReach(node))
                .min(Comparator.comparing((Integer node) -> node < environment.node())
                        .thenComparing(node -> node))
                .ifPresent(log::handOver);
    }

    @Override
    public void committed(Allocation allocation) {
        reporter.committed(allocation);
        answerClose();
        environment.loop().execute(() -> steer(false));
    }

    @Override
    public void resign() {
        held = null;
    }

    /** @param correcting false to act only on a share that is new */
    private void steer(boolean correcting) {
        long nowMillis = environment.nowMillis();
        Held share = held;
        if (share == null || !reviser.mayPropose() || !mayFollow(share, nowMillis)) {
            return;
        }
        Allocation last = state.last();
        boolean newEpoch = share.epoch() > last.getEpoch();
        if (!correcting && !newEpoch && !reviser.fullPlanDue() && shedder.sheds(CpuStrain.Work.REPORTS, nowMillis)) {
            // Shares are amended at every grant while units seem to come and go, and each costs a whole plan.
            return;
        }
        PoolSettings shard = state.settings();
        Aim aim = Timeline.aim(share.grant().getRevision())
                .share(share.grant().getShareW(), shard.getShard().getModulus());
        boolean newAim = target.aim(share.grant().getRevision(), aim, share.dueMillis());
        planner.aimedAtShare(aim, Aim.of(share.grant().getRevision()).watts());
        // A share of zero stays as it is when the pool winds down, but the planner must still learn of that.
        int keepMillis =
                Timeline.settingsFor(shard, share.grant().getRevision()).getKeepTargetMs();
        if (!newAim && share.ageMillis() > keepMillis && last.getAgeMs() <= keepMillis) {
            planner.aim(share.epoch(), aim, share.dueMillis());
            newAim = true;
        }
        Optional<Plan> plan = Optional.empty();
        boolean rests = !newEpoch && comesToRest(share, nowMillis) && !planner.isLoaded(nowMillis);
        if (isBlind(share, nowMillis)) {
            // Its pool has accepted the target, and must learn that this share is short.
            plan = newEpoch || newAim ? Optional.of(Plan.nothingOf(aim.watts())) : plan;
        } else if (rests && reviser.fullPlanDue()) {
            plan = Optional.of(lastZeros.takeOrNothing(state.roster()));
        } else if (newEpoch || newAim || reviser.fullPlanDue()) {
            plan = Optional.of(planner.plan(nowMillis));
        } else if (correcting && !awaitsTarget(share, nowMillis)) {
            plan = lastZeros(share, nowMillis).or(() -> rests ? Optional.empty() : planner.revise(nowMillis));
        }
        Allocation.Builder revision = revisionOf(share.grant(), aim).setRevision(newEpoch ? 0 : last.getRevision() + 1);
        plan.ifPresent(split -> {
            reporter.shares().proposed(aim.watts(), share.endMillis());
            reviser.propose(
                    revision,
                    split,
                    share.dueMillis(),
                    0,
                    new Reviser.Leave(share.endMillis(), share.grant().getGrantMs()));
        });
    }

    /** A stop needs no picture of the units. */
    private boolean isBlind(Held share, long nowMillis) {
        return shedder.isPictureStale(nowMillis)
                && share.grant().getRevision().getOrder().getKind() != Order.Kind.STOP;
    }

    /** A pool at rest grants nothing, so a shard gives them just before. */
    private Optional<Plan> lastZeros(Held share, long nowMillis) {
        return comesToRest(share, nowMillis) ? lastZeros.take(state.roster()) : Optional.empty();
    }

    private boolean comesToRest(Held share, long nowMillis) {
        Allocation pools = share.grant().getRevision();
        long epochAgeMillis = pools.getAgeMs() + nowMillis - share.dueMillis() - share.ageMillis();
        return state.prequalificationStage(environment.clock(), ledger) != Prequalifications.Stage.STEERED
                && PoolRest.hasBegun(state, planner, pools, epochAgeMillis + BEFORE_REST_MILLIS, nowMillis);
    }

    /**
     * The log is left free for the next share. If the coordinator has not been heard since that was due, it may be lost,
     * and every window that is opened now would hold up its successor.
     */
    private boolean awaitsTarget(Held share, long nowMillis) {
        int periodMillis = state.settings().getPeriodMs();
        long overdueMillis = nowMillis - share.dueMillis() - periodMillis;
        return share.ageMillis() < periodMillis
                && overdueMillis >= -Reviser.HUSH_MILLIS
                && overdueMillis < AWAITING_TARGET_MILLIS + peers.roundTripMillis();
    }

    private boolean mayFollow(Held share, long nowMillis) {
        return share.endMillis() - nowMillis >= SHORTEST_WINDOW_MILLIS
                && Stamp.of(share.epoch(), Stamp.MAX_REVISION) > state.lastStamp()
                && share.epoch() > state.afterEpoch()
                && share.epoch() > state.settings().getLeap()
                && ledger.refusal().isEmpty();
    }

    private static Allocation.Builder revisionOf(Grant grant, Aim share) {
        Allocation pools = grant.getRevision();
        var revision = Allocation.newBuilder();
        if (pools.hasOrder()) {
            revision.getOrderBuilder()
                    .setNumber(pools.getOrder().getNumber())
                    .setKind(pools.getOrder().getKind());
        }
        return revision.setEpoch(pools.getEpoch())
                .setSeq(pools.getSeq())
                .setDueUs(pools.getDueUs())
                .setDeadlineMs(pools.getDeadlineMs())
                .setTargetW(share.targetWatts())
                .setScheduledW(share.scheduledWatts())
                .setPoolScheduledW(pools.getScheduledW())
                .setSoughtFromEpoch(pools.getSoughtFromEpoch())
                .setPoolTargetW(pools.getTargetW())
                .setPoolToken(grant.getToken());
    }
}
