package tidewell.dispatch;

import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tidewell.planner.Plan;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;

/**
 * Turns targets into epochs and plans into revisions, for one term. The target and all its setpoints go into one entry,
 * and no command leaves until that entry is committed.
 */
final class Coordinator {
    /** A revision this close before the next target would only be in its way. */
    private static final int HUSH_MILLIS = 80;

    private static final int RAMP_STEP_MILLIS = 1_000;

    private final Parts parts;
    private final Surroundings world;
    private final PoolState state;
    private final Proposer proposer;
    private final Watch watch;
    private final Intake intake;
    private final long fenceEndMillis;
    private @Nullable Attempt proposed;
    private boolean acceptedAny;

    /** Nothing inherited is ever sent, and the units have waited out the fence, so the first plan is a full one. */
    private boolean fullPlanDue = true;

    Coordinator(Parts parts, Proposer proposer, Watch watch, long fenceEndMillis) {
        this.parts = parts;
        this.world = parts.world();
        this.state = parts.state();
        this.proposer = proposer;
        this.watch = watch;
        this.intake = new Intake(state, parts.log());
        this.fenceEndMillis = fenceEndMillis;
    }

    void offer(Attempt attempt) {
        intake.add(attempt);
        acceptNext();
    }

    void tick() {
        long nowMillis = world.nowMillis();
        intake.refuse(attempt -> attempt.waitedTooLong(nowMillis), "the pool's log is not taking entries: try again");
        if (proposed != null && proposed.waitedTooLong(nowMillis)) {
            proposed.answer(new Answer.Unknown("a majority has not stored the target yet: try again"));
        }
        acceptNext();
        if (mayAllocate()) {
            revise(nowMillis);
        }
    }

    /** One of this term's allocations is committed. */
    void committed(Allocation allocation) {
        if (proposed != null) {
            proposed.answer(new Answer.Accepted(allocation.getEpoch()));
            proposed = null;
        }
        // Only a commit shows that the operator is silent. A coordinator that was paused has merely not heard it.
        if (!allocation.getOutdated() && shareToFollow(allocation.getAgeMs()) < 1) {
            String cause = "no new target has come, so the pool ramps to zero";
            parts.notices().raise(allocation.getEpoch(), Notice.Kind.OPERATOR_SILENT, allocation.getTargetW(), cause);
        }
        world.loop().execute(this::acceptNext);
    }

    void resign() {
        intake.refuse(_ -> true, "this node no longer coordinates the pool: try again");
        if (proposed != null) {
            proposed.answer(new Answer.Unknown("the coordinator changed before the target was stored: try again"));
        }
    }

    /** Whether the next target is about to arrive, so that the log should be left free for it. */
    boolean hushed(long nowMillis) {
        OptionalLong dueMillis = parts.target().dueMillis(state.last());
        long untilNextMillis = dueMillis.orElse(nowMillis) + state.settings().getPeriodMs() - nowMillis;
        return dueMillis.isPresent() && untilNextMillis <= HUSH_MILLIS && untilNextMillis > -HUSH_MILLIS / 4;
    }

    private boolean mayAllocate() {
        return world.nowMillis() >= fenceEndMillis && proposer.idle(Entry.KindCase.ALLOCATION);
    }

    private void acceptNext() {
        if (mayAllocate()) {
            intake.next().ifPresent(this::accept);
        }
    }

    private void accept(Attempt attempt) {
        long ageMillis = world.nowMillis() - attempt.dueMillis();
        PoolSettings pool = state.settings();
        boolean outdated = intake.hasNewerThan(attempt);
        int offBeatMillis = Beat.behindMillis(
                pool, state.last(), parts.target().dueMillis(state.last()), attempt, outdated || !acceptedAny);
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
        Plan plan = new Plan(Setpoints.getDefaultInstance(), 0, 0, attempt.targetWatts());
        if (!outdated) {
            parts.target().aim(allocation.getEpoch(), attempt.targetWatts(), attempt.dueMillis());
            plan = parts.planner().plan(world.nowMillis());
        }
        if (propose(allocation, plan, attempt.dueMillis(), 0)) {
            proposed = attempt;
            acceptedAny = true;
        } else {
            attempt.refuse(Answer.Cause.UNAVAILABLE, "the pool's log is not taking entries: try again");
        }
    }

    private void revise(long nowMillis) {
        Allocation last = state.last();
        OptionalLong due = parts.target().dueMillis(last);
        if (due.isEmpty() || last.getOutdated() || last.getRevision() == Stamp.MAX_REVISION) {
            return;
        }
        double share = shareToFollow(nowMillis - due.getAsLong());
        long aimWatts = Math.round(last.getTargetW() * share);
        boolean newAim = parts.target().aim(last.getEpoch(), aimWatts, due.getAsLong());
        Optional<Plan> plan = Optional.empty();
        if (newAim || fullPlanDue) {
            plan = Optional.of(parts.planner().plan(nowMillis));
        } else if (share > 0 && !hushed(nowMillis)) {
            plan = parts.planner().revise(nowMillis);
        }
        var revision = last.toBuilder().setRevision(last.getRevision() + 1);
        plan.ifPresent(split -> propose(revision, split, due.getAsLong(), last.getTargetW() - aimWatts));
    }

    /** All of a target while the operator may only be late, and then less by steps, down to nothing. */
    private double shareToFollow(long ageMillis) {
        long silentMillis = ageMillis - state.settings().getKeepTargetMs();
        if (silentMillis <= 0) {
            return 1;
        }
        double rampedMillis = (double) Math.ceilDiv(silentMillis, RAMP_STEP_MILLIS) * RAMP_STEP_MILLIS;
        return Math.max(0, 1 - rampedMillis / Math.max(1, state.settings().getRampDownMs()));
    }

    private boolean propose(Allocation.Builder allocation, Plan plan, long dueMillis, long givenUpWatts) {
        allocation
                .setSetpoints(plan.setpoints())
                .setAllocatedW(plan.allocatedWatts())
                .setHeldW(plan.heldWatts())
                .setShortW(plan.shortWatts() + givenUpWatts)
                .setNode(world.node())
                .setProposedUs(world.clock().wallMicros())
                .setAgeMs(Math.clamp(world.nowMillis() - dueMillis, 0, Integer.MAX_VALUE))
                .setFenceMs(
                        Math.max(state.settings().getFenceMs(), plan.setpoints().getFenceMs()))
                .clearOpenEpochs()
                .addAllOpenEpochs(watch.newestOpenEpochs())
                .addAllEchoes(parts.peers().echoes());
        boolean appended = proposer.propose(Entry.newBuilder().setAllocation(allocation));
        fullPlanDue = !appended;
        return appended;
    }
}
