package tidewell.dispatch;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tidewell.planner.Plan;
import tidewell.protocol.Award;
import tidewell.protocol.Clock;
import tidewell.protocol.Pools;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.ClockEcho;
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

    /** The planner goes on correcting for this long after a ramp has reached zero. */
    private static final int SETTLING_MILLIS = 3_000;
    /** The pool's own window has room for a round trip of this length. */
    private static final int NEAR_ROUND_TRIP_MILLIS = 20;

    private final Parts parts;
    private final Surroundings world;
    private final PoolState state;
    private final Proposer proposer;
    private final Watch watch;
    private final Intake intake;
    private final long fenceEndMillis;
    private @Nullable Attempt proposed;
    private long proposedMillis;
    private boolean acceptedAny;

    /** Nothing inherited is ever sent, and the units have waited out the fence, so the first plan is a full one. */
    private boolean fullPlanDue = true;

    Coordinator(Parts parts, Proposer proposer, Watch watch, long fenceEndMillis) {
        this.parts = parts;
        this.world = parts.world();
        this.state = parts.state();
        this.proposer = proposer;
        this.watch = watch;
        this.intake = new Intake(parts);
        this.fenceEndMillis = fenceEndMillis;
    }

    void offer(Attempt attempt) {
        intake.add(attempt);
        acceptNext();
    }

    void tick() {
        long nowMillis = world.nowMillis();
        acceptNext();
        // A target is held for as long as the fence wait lasts, since that has a known end.
        if (nowMillis >= fenceEndMillis) {
            intake.refuse(
                    attempt -> attempt.waitedTooLong(nowMillis), "the pool's log is not taking entries: try again");
        }
        if (proposed != null && nowMillis - proposedMillis >= Attempt.PATIENCE_MILLIS) {
            proposed.answer(new Answer.Unknown("a majority has not stored the target yet: try again"));
        }
        if (mayAllocate()) {
            revise(nowMillis);
        }
    }

    /** One of this term's allocations is committed. */
    void committed(Allocation allocation) {
        if (proposed != null) {
            proposed.answer(new Answer.Accepted(allocation.getEpoch(), allocation.getOutdated()));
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

    void resign() {
        intake.refuse(_ -> true, "this node no longer coordinates the pool: try again");
        if (proposed != null) {
            proposed.answer(new Answer.Unknown("the coordinator changed before the target was stored: try again"));
        }
    }

    /** Whether the next target is about to arrive, so that the log should be left free for it. */
    boolean hushed(long nowMillis) {
        OptionalLong dueMillis = parts.target().dueMillis();
        long untilNextMillis = dueMillis.orElse(nowMillis) + state.settings().getPeriodMs() - nowMillis;
        int hushMillis = Math.max(
                HUSH_MILLIS,
                Math.min(parts.peers().roundTripMillis(), state.settings().getPeriodMs() / 2));
        return dueMillis.isPresent() && untilNextMillis <= hushMillis && untilNextMillis > -HUSH_MILLIS / 4;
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
        Optional<String> refusal = parts.ledger().refusal();
        if (refusal.isPresent()) {
            attempt.refuse(Answer.Cause.UNAVAILABLE, refusal.get());
            return;
        }
        long ageMillis = world.nowMillis() - attempt.dueMillis();
        PoolSettings pool = state.settings();
        boolean outdated = intake.hasNewerThan(attempt);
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
        if (last.getRevision() == Stamp.MAX_REVISION) {
            carryOn(revision, ageMillis);
            dueMillis = nowMillis;
        }
        long aimWatts = Math.round(withinAward(revision) * TargetInForce.shareToFollow(pool, ageMillis));
        if (aimWatts != last.getTargetW()) {
            watch.close(last.getEpoch(), nowMillis);
        }
        boolean newAim = parts.target().aim(revision.getEpoch(), aimWatts, dueMillis);
        boolean atRest = ageMillis > (long) pool.getKeepTargetMs() + pool.getRampDownMs() + SETTLING_MILLIS;
        // A target of zero needs no ramp, but the log must still show that it has run out.
        boolean ranOut = ageMillis > pool.getKeepTargetMs()
                && (long) last.getAgeMs() + last.getKeptMs() <= pool.getKeepTargetMs();
        Optional<Plan> plan = Optional.empty();
        if (newAim || fullPlanDue || ranOut) {
            plan = Optional.of(parts.planner().plan(nowMillis));
        } else if (!atRest && !hushed(nowMillis)) {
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
        requireSound(plan.setpoints());
        List<ClockEcho> echoes = parts.peers().echoes();
        // A follower's echo is half a round trip old at the proposal, and the commit takes another to come.
        int allowanceMillis = Math.max(0, parts.peers().roundTripMillis() - NEAR_ROUND_TRIP_MILLIS) * 3 / 2;
        allocation
                .setSetpoints(plan.setpoints())
                .setAllocatedW(plan.allocatedWatts())
                .setHeldW(plan.heldWatts())
                .setShortW(shortWatts(allocation.getTargetW(), plan, givenUpWatts))
                .setNode(world.node())
                .setProposedUs(world.clock().wallMicros())
                .setTimeInDoubt(world.clock().wallTrust() == Clock.Trust.DISPUTED)
                .setAgeMs(Math.clamp(echoes.getFirst().getClockMs() - dueMillis, 0, Integer.MAX_VALUE))
                .setFenceMs(
                        Math.max(state.settings().getFenceMs(), plan.setpoints().getFenceMs()) + allowanceMillis)
                .setCommitAllowanceMs(allowanceMillis)
                .clearOpenEpochs()
                .addAllOpenEpochs(watch.newestOpenEpochs())
                .addAllEchoes(echoes);
        boolean appended = proposer.propose(Entry.newBuilder().setAllocation(allocation));
        fullPlanDue = !appended;
        return appended;
    }

    /** Allocated, held and short sum to the target within its band, whatever the planner left out. */
    private long shortWatts(long targetWatts, Plan plan, long givenUpWatts) {
        long restWatts = targetWatts - plan.allocatedWatts() - plan.heldWatts();
        long statedWatts = plan.shortWatts() + givenUpWatts;
        return Math.abs(restWatts - statedWatts) < Pools.bandWatts(state.settings(), targetWatts)
                ? statedWatts
                : restWatts;
    }

    /** An unsound plan must stop this replica, since in the log it would stop them all. */
    private void requireSound(Setpoints setpoints) {
        int count = setpoints.getSlotsCount();
        boolean sound = setpoints.getWattsCount() == count
                && setpoints.getHoldMsCount() == count
                && (setpoints.getPaceMsCount() == 0 || setpoints.getPaceMsCount() == count)
                && (count == 0 || state.roster().has(setpoints.getSlots(count - 1)));
        if (!sound) {
            throw new IllegalStateException("a plan's lists differ in length, or name a slot that is not enrolled");
        }
    }
}
