package tidewell.dispatch;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.wire.Grant;
import tidewell.planner.Plan;
import tidewell.protocol.Aim;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.PoolSettings;

/**
 * Turns a shard's shares into revisions, for one term. It is the middle link of the fence: a revision bears the token
 * of a committed grant, and its window ends no later than that grant, which a new coordinator waits out.
 */
final class ShardLeader implements Leader {
    /** With less of its grant left, too many of a revision's commands would come late. */
    private static final int SHORTEST_WINDOW_MILLIS = 500;

    /** A grant, with its end and its target's due time on this process's clock. */
    private record Held(Grant grant, long endMillis, long dueMillis) {
        long epoch() {
            return grant.getRevision().getEpoch();
        }

        long stamp() {
            return Stamp.of(epoch(), grant.getRevision().getRevision());
        }
    }

    private final Parts parts;
    private final Surroundings world;
    private final Reviser reviser;
    private final ShardReporter reporter;
    private @Nullable Held held;

    ShardLeader(Parts parts, Reviser reviser, ShardReporter reporter) {
        this.parts = parts;
        this.world = parts.world();
        this.reviser = reviser;
        this.reporter = reporter;
    }

    ShardReporter reporter() {
        return reporter;
    }

    /** An echo of another process is on another clock. One pool's stamps rise across its coordinators. */
    void granted(Grant grant) {
        long dueMillis = world.nowMillis() - grant.getRevision().getAgeMs();
        var next = new Held(grant, grant.getEcho().getClockMs() + grant.getGrantMs(), dueMillis);
        if (grant.getEcho().getProcessId() != world.processId() || (held != null && next.stamp() <= held.stamp())) {
            return;
        }
        held = held != null && held.epoch() == next.epoch()
                ? new Held(grant, next.endMillis(), Math.min(dueMillis, held.dueMillis()))
                : next;
        reporter.granted();
        steer(false);
    }

    @Override
    public void tick() {
        steer(true);
        reporter.tick();
    }

    @Override
    public void committed(Allocation allocation) {
        reporter.committed(allocation);
        world.loop().execute(() -> steer(false));
    }

    @Override
    public void resign() {
        held = null;
    }

    /** @param correcting false to act only on a share that is new */
    private void steer(boolean correcting) {
        long nowMillis = world.nowMillis();
        Held share = held;
        if (share == null || !reviser.mayPropose() || !mayFollow(share, nowMillis)) {
            return;
        }
        Allocation last = parts.state().last();
        boolean newEpoch = share.epoch() > last.getEpoch();
        PoolSettings shard = parts.state().settings();
        Aim aim = TargetInForce.followed(shard, share.grant().getRevision())
                .share(share.grant().getShareW(), shard.getShard().getModulus());
        boolean newAim = parts.target().aim(share.epoch(), aim, share.dueMillis());
        // A share of zero stays as it is when the pool winds down, but the planner must still learn of that.
        int keepMillis = shard.getKeepTargetMs();
        if (!newAim && share.grant().getRevision().getAgeMs() > keepMillis && last.getAgeMs() <= keepMillis) {
            parts.planner().aim(share.epoch(), aim, share.dueMillis());
            newAim = true;
        }
        Optional<Plan> plan = Optional.empty();
        if (newEpoch || newAim || reviser.fullPlanDue()) {
            plan = Optional.of(parts.planner().plan(nowMillis));
        } else if (correcting && !reviser.hushed(nowMillis)) {
            plan = parts.planner().revise(nowMillis);
        }
        Allocation.Builder revision = revisionOf(share.grant(), aim).setRevision(newEpoch ? 0 : last.getRevision() + 1);
        plan.ifPresent(split -> reviser.propose(revision, split, share.dueMillis(), 0, share.endMillis()));
    }

    private boolean mayFollow(Held share, long nowMillis) {
        return share.endMillis() - nowMillis >= SHORTEST_WINDOW_MILLIS
                && Stamp.of(share.epoch(), Stamp.MAX_REVISION) > parts.state().lastStamp()
                && share.epoch() > parts.state().afterEpoch()
                && parts.ledger().refusal().isEmpty();
    }

    private static Allocation.Builder revisionOf(Grant grant, Aim share) {
        Allocation pools = grant.getRevision();
        return Allocation.newBuilder()
                .setEpoch(pools.getEpoch())
                .setSeq(pools.getSeq())
                .setDueUs(pools.getDueUs())
                .setDeadlineMs(pools.getDeadlineMs())
                .setTargetW(share.targetWatts())
                .setScheduledW(share.scheduledWatts())
                .setPoolScheduledW(pools.getScheduledW())
                .setPoolTargetW(pools.getTargetW())
                .setPoolToken(grant.getToken());
    }
}
