package tidewell.dispatch;

import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.shares.ShardTable;
import tidewell.dispatch.wire.Grant;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.planner.Plan;
import tidewell.protocol.Award;
import tidewell.protocol.Pools;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;

/**
 * Turns targets into epochs and plans into revisions, for one term. The target and all its setpoints go into one entry,
 * and no command leaves until that entry is committed.
 */
final class Coordinator implements Leader {
    /** Two rounds, for the last zeros to leave. */
    private static final int RELEASING_MILLIS = 1_200;

    /** Past this, recording a target that moves nothing would hold up the one that does, and the queue would grow. */
    private static final int FAR_ROUND_TRIP_MILLIS = 200;

    /** A shard numbers its own revisions, and may make them several times as fast as its pool. It must not run out. */
    private static final int MAX_REVISION_WITH_SHARDS = Stamp.MAX_REVISION / 8;

    private final Parts parts;
    private final Surroundings world;
    private final PoolState state;
    private final Reviser reviser;
    private final Watch watch;
    private final Intake intake;
    private @Nullable Attempt proposed;
    private long proposedMillis;
    private boolean acceptedAny;

    Coordinator(Parts parts, Reviser reviser, Watch watch) {
        this.parts = parts;
        this.world = parts.world();
        this.state = parts.state();
        this.reviser = reviser;
        this.watch = watch;
        this.intake = new Intake(parts);
    }

    void offer(Attempt attempt) {
        intake.add(attempt);
        acceptNext();
    }

    @Override
    public void tick() {
        long nowMillis = world.nowMillis();
        acceptNext();
        // A target is held for as long as the fence wait lasts, since that has a known end.
        if (reviser.fenceHasEnded()) {
            intake.refuse(
                    attempt -> attempt.waitedTooLong(nowMillis), "the pool's log is not taking entries: try again");
        }
        if (proposed != null && nowMillis - proposedMillis >= Attempt.PATIENCE_MILLIS) {
            proposed.answer(new Answer.Unknown("a majority has not stored the target yet: try again"));
        }
        if (reviser.mayPropose()) {
            revise(nowMillis);
        }
    }

    @Override
    public void committed(Allocation allocation) {
        if (allocation.getSetpoints().getSharesCount() > 0) {
            grant(allocation);
        }
        if (proposed != null) {
            parts.acceptance().accept(proposed, new Answer.Accepted(allocation.getEpoch(), allocation.getOutdated()));
            intake.accepted();
            proposed = null;
        }
        // Only a commit shows that the operator is silent. A coordinator that was paused has merely not heard it.
        long ageMillis = (long) allocation.getAgeMs() + allocation.getKeptMs();
        if (!allocation.getOutdated() && ageMillis > state.settings().getKeepTargetMs()) {
            String cause = "no new target has come, so the pool ramps to zero";
            Notices notices = parts.notices();
            notices.raise(
                    notices.draft(allocation.getEpoch(), Notice.Kind.OPERATOR_SILENT, allocation.getTargetW(), cause));
        }
        world.loop().execute(this::acceptNext);
    }

    @Override
    public void resign() {
        intake.refuse(_ -> true, "this node no longer coordinates the pool: try again");
        if (proposed != null) {
            proposed.answer(new Answer.Unknown("the coordinator changed before the target was stored: try again"));
        }
    }

    private void acceptNext() {
        if (reviser.mayPropose()) {
            intake.next().ifPresent(this::accept);
        }
    }

    private void accept(Attempt attempt) {
        Optional<String> refusal = parts.ledger().refusal();
        if (refusal.isPresent()) {
            attempt.refuse(Answer.Cause.UNAVAILABLE, refusal.get());
            return;
        }
        long ageMillis = world.nowMillis() - attempt.dueMillis();
        PoolSettings pool = state.settings();
        boolean outdated = intake.hasNewerThan(attempt);
        if (outdated && parts.peers().roundTripMillis() > FAR_ROUND_TRIP_MILLIS) {
            attempt.refuse(Answer.Cause.CONFLICT, "a newer target came before this one's turn");
            return;
        }
        int offBeatMillis =
                Beat.behindMillis(pool, state.last(), parts.target().dueMillis(), attempt, outdated || !acceptedAny);
        OptionalLong tooOld = Beat.excessiveAgeMillis(pool, attempt, offBeatMillis, outdated, world.nowMillis());
        if (tooOld.isPresent()) {
            attempt.refuse(
                    Answer.Cause.INVALID,
                    "the target seems to have been due %d ms ago, too long to meet its deadline: send the next"
                            .formatted(tooOld.getAsLong()));
            return;
        }
        var allocation = Allocation.newBuilder()
                .setEpoch(Math.max(state.last().getEpoch(), parts.ledger().epochBase()) + 1)
                .setSeq(attempt.seq())
                .setTargetW(attempt.targetWatts())
                .setDueUs(world.clock().wallMicros() - ageMillis * 1_000)
                .setOffBeatMs(offBeatMillis)
                .setDeadlineMs(pool.getDeadlineMs())
                .setOutdated(outdated);
        long aimWatts = withinAward(allocation);
        Plan plan = new Plan(Setpoints.getDefaultInstance(), 0, 0, attempt.targetWatts());
        if (!outdated) {
            parts.target().aim(allocation.getEpoch(), aimWatts, attempt.latestDueMillis());
            plan = parts.planner().plan(world.nowMillis());
        }
        if (propose(allocation, plan, attempt.dueMillis(), allocation.getBeyondAwardW())) {
            proposed = attempt;
            proposedMillis = world.nowMillis();
            acceptedAny = true;
        } else {
            attempt.refuse(Answer.Cause.UNAVAILABLE, "the pool's log is not taking entries: try again");
        }
    }

    private void revise(long nowMillis) {
        Allocation last = state.last();
        OptionalLong due = parts.target().dueMillis();
        if (due.isEmpty() || last.getOutdated()) {
            return;
        }
        PoolSettings pool = state.settings();
        long dueMillis = due.getAsLong();
        long ageMillis = nowMillis - dueMillis + last.getKeptMs();
        var revision = last.toBuilder().setRevision(last.getRevision() + 1);
        if (last.getRevision() >= (pool.getShardsCount() == 0 ? Stamp.MAX_REVISION : MAX_REVISION_WITH_SHARDS)) {
            carryOn(revision, ageMillis);
            dueMillis = nowMillis;
        }
        long aimWatts = Math.round(withinAward(revision) * TargetInForce.shareToFollow(pool, ageMillis));
        if (aimWatts != last.getTargetW()) {
            watch.close(last.getEpoch(), nowMillis);
        }
        boolean newAim = parts.target().aim(revision.getEpoch(), aimWatts, dueMillis);
        boolean atRest = ageMillis > Pools.releasedAfterMillis(pool) + RELEASING_MILLIS;
        // A target of zero needs no ramp, but the log and the planner must still learn that it has run out.
        boolean ranOut = ageMillis > pool.getKeepTargetMs()
                && (long) last.getAgeMs() + last.getKeptMs() <= pool.getKeepTargetMs();
        if (ranOut && !newAim) {
            parts.planner().aim(revision.getEpoch(), aimWatts, dueMillis);
        }
        Optional<Plan> plan = Optional.empty();
        if (newAim || reviser.fullPlanDue() || ranOut) {
            plan = Optional.of(parts.planner().plan(nowMillis));
        } else if (!atRest && !reviser.hushed(nowMillis)) {
            plan = parts.planner().revise(nowMillis);
        }
        if (plan.isPresent()) {
            propose(revision, plan.get(), dueMillis, last.getTargetW() - aimWatts);
        }
    }

    /** The part of its target that the pool follows now. The revision notes the rest. */
    private long withinAward(Allocation.Builder revision) {
        PoolSettings pool = state.settings();
        long watts = pool.getLimitToAward()
                ? Award.at(pool, world.clock().wallSeconds()).limit(revision.getTargetW())
                : revision.getTargetW();
        revision.setBeyondAwardW(revision.getTargetW() - watts);
        return watts;
    }

    /** An epoch has only so many revisions. A target that outlasts them goes on as the next epoch. */
    private void carryOn(Allocation.Builder revision, long ageMillis) {
        revision.setEpoch(revision.getEpoch() + 1)
                .setRevision(0)
                .setKeptMs(Math.clamp(ageMillis, 1, Integer.MAX_VALUE))
                .setDueUs(world.clock().wallMicros())
                .setOffBeatMs(0);
    }

    private boolean propose(Allocation.Builder allocation, Plan plan, long dueMillis, long givenUpWatts) {
        allocation.clearOpenEpochs().addAllOpenEpochs(watch.newestOpenEpochs());
        return reviser.propose(allocation, plan, dueMillis, givenUpWatts, Reviser.NO_END);
    }

    /** No grant leaves before its revision is committed, or a successor might not know to wait for it. */
    private void grant(Allocation allocation) {
        long ageMillis = allocation.getAgeMs()
                + world.nowMillis()
                - allocation.getEchoes(0).getClockMs();
        var grant = Grant.newBuilder()
                .setToken(reviser.token())
                .setRevision(
                        state.last().toBuilder().clearEchoes().setAgeMs(Math.clamp(ageMillis, 0, Integer.MAX_VALUE)))
                .setGrantMs(Math.min(allocation.getFenceMs(), ShardTable.LONGEST_GRANT_MILLIS));
        for (PoolPlanner.Grantee to : parts.planner().grantees()) {
            grant.setShareW(to.shareWatts()).setEcho(to.echo());
            parts.groups().send(to.node(), to.shard(), GroupMessage.newBuilder().setGrant(grant));
        }
    }
}
