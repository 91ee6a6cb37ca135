package tidewell.dispatch.lead;

import java.util.Optional;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.links.LastZeros;
import tidewell.dispatch.overload.LoadShedder;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.dispatch.planning.PoolRest;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.verdict.PoolJudge;
import tidewell.planner.model.Plan;
import tidewell.protocol.Aim;
import tidewell.protocol.Ledger;
import tidewell.protocol.Pools;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.Stamp;
import tidewell.protocol.Timeline;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.PoolSettings;

/** Revises the target in force until the next one comes: it corrects the setpoints, follows the schedule, and winds down. */
final class StandingTarget {
    /** A shard numbers its own revisions, and may make them several times as fast as its pool. It must not run out. */
    private static final int MAX_REVISION_WITH_SHARDS = Stamp.MAX_REVISION / 8;

    /** A record that is full for less than this may only be waiting for a seal. */
    private static final int FULL_RECORD_MILLIS = 15_000;

    /** Long enough for an operator to send the newer target again. */
    private static final int TAKE_UP_MILLIS = 1_000;

    private final ReplicaEnvironment environment;
    private final PoolState state;
    private final PoolPlanner planner;
    private final Ledger ledger;
    private final ReplicaPeers peers;
    private final TargetInForce target;
    private final LoadShedder shedder;
    private final LastZeros lastZeros;
    private final Reviser reviser;
    private final PoolJudge judge;
    private final ScheduleSteps schedule;
    private final RevisionDrafts drafts;
    private final OperatorSilence silence;
    private long roomMillis;

    StandingTarget(
            ReplicaEnvironment environment,
            PoolState state,
            PoolPlanner planner,
            Ledger ledger,
            ReplicaPeers peers,
            TargetInForce target,
            LoadShedder shedder,
            LastZeros lastZeros,
            Reviser reviser,
            PoolJudge judge,
            ScheduleSteps schedule,
            RevisionDrafts drafts,
            OperatorSilence silence) {
        this.environment = environment;
        this.state = state;
        this.planner = planner;
        this.ledger = ledger;
        this.peers = peers;
        this.target = target;
        this.shedder = shedder;
        this.lastZeros = lastZeros;
        this.reviser = reviser;
        this.judge = judge;
        this.schedule = schedule;
        this.drafts = drafts;
        this.silence = silence;
        roomMillis = environment.nowMillis();
    }

    /** The target has run out, and the log must say so before it takes a setting that could bring the target back. */
    boolean owesTheEnd() {
        return target.mayFollow() && !state.last().hasRunOut() && target.hasRunOut(environment.nowMillis());
    }

    /** Proposes the next revision, if one is needed. */
    void revise(long nowMillis) {
        Allocation last = state.last();
        // The setpoints then run out by themselves, which takes no processor.
        boolean replaced = shedder.replacement().isKnown(last, nowMillis);
        // A schedule is owed whatever the operator sends, so it goes on without the target.
        boolean leftToSchedule = replaced && schedule.watts() != 0;
        boolean blind = (replaced && !leftToSchedule) || shedder.isPictureStale(nowMillis);
        if (blind && !owesTheEnd()) {
            return;
        }
        boolean takenUp = isOvertakenByNothing(nowMillis);
        if (!target.mayFollow() && !takenUp) {
            followScheduleAlone(nowMillis);
            return;
        }
        var next = new Draft(last, target.dueMillis().orElseThrow(), nowMillis);
        giveUpIfRecordIsFull(next.revision, next.ageMillis, nowMillis);
        if (replaced) {
            endAsReplaced(next, leftToSchedule);
        }
        drafts.limitToAward(next.revision);
        next.follows(drafts.advance(next.revision, next.ageMillis).targetWatts());
        if (needsNewEpoch(next, takenUp, nowMillis)) {
            drafts.carryOn(next.revision, next.ageMillis);
            next.beganEpoch(nowMillis);
        }
        aimAndPlan(next, blind, nowMillis)
                .ifPresent(plan -> drafts.propose(
                        next.revision, plan, next.dueMillis, next.revision.getTargetW() - next.aimWatts));
    }

    /** Its operator is not silent. */
    private void endAsReplaced(Draft next, boolean leftToSchedule) {
        int keepMillis = state.settings().getKeepTargetMs();
        var end = next.revision
                .getRunOutBuilder()
                .setKeepTargetMs(keepMillis)
                .setGivenUp(true)
                .setReplaced(true);
        if (leftToSchedule) {
            end.setKeepTargetMs(Math.clamp(next.ageMillis - 1, 0, keepMillis)).clearRampDownMs();
        }
    }

    private boolean needsNewEpoch(Draft next, boolean takenUp, long nowMillis) {
        boolean heirWaits = heirWaits(next, nowMillis);
        return takenUp
                || isExhausted(next.last)
                || heirWaits
                // Within an epoch the planner can only wind down to zero, so under a schedule each new aim is a new
                // epoch.
                || (next.last.getScheduledW() != 0 && next.moved)
                || schedule.isDue(nowMillis - next.dueMillis);
    }

    private boolean isExhausted(Allocation last) {
        // After a leap, a shard may have forgotten which revisions of this epoch it has made.
        return last.getEpoch() <= ledger.epochBase()
                || last.getRevision()
                        >= (state.settings().getShardsCount() == 0 ? Stamp.MAX_REVISION : MAX_REVISION_WITH_SHARDS);
    }

    /** Units have gone to another log, which may command them only in a later epoch. */
    private boolean heirWaits(Draft next, long nowMillis) {
        long epoch = next.last.getEpoch();
        boolean loads = next.aimWatts != 0 || next.last.getScheduledW() != 0 || isPrequalifying();
        // Under a target of zero too, units get commands and make records of them, and logs file roll calls.
        // A returning unit may be sent a zero even under one that has run out.
        return schedule.hasWaited(nowMillis - next.dueMillis)
                && (((loads || !next.ranOut)
                                && planner.hasRetiredIn(
                                        epoch, state.retirements().newestEpoch()))
                        || ((loads || next.kept) && planner.awaitsEpochAfter(epoch)));
    }

    private Optional<Plan> aimAndPlan(Draft next, boolean blind, long nowMillis) {
        Allocation.Builder revision = next.revision;
        Aim aim = drafts.advance(revision, next.ageMillis);
        if (next.moved) {
            judge.openTargets().revised(revision.build(), nowMillis);
        }
        long aimDueMillis = next.dueMillis - Timeline.carriedMillis(state.settings(), revision);
        boolean newAim = target.aim(revision, aim, aimDueMillis);
        boolean atRest = !isPrequalifying()
                && PoolRest.hasBegun(state, planner, revision, nowMillis - next.dueMillis, nowMillis);
        if (next.ranOut && !newAim) {
            planner.aim(revision.getEpoch(), aim, aimDueMillis);
        }
        return blind ? Optional.of(Plan.nothingOf(aim.watts())) : plan(next, newAim, atRest, nowMillis);
    }

    /** Empty if the last revision still serves. */
    private Optional<Plan> plan(Draft next, boolean newAim, boolean atRest, long nowMillis) {
        if (shedder.replacement().isPresumed(nowMillis) && next.revision.getRevision() > 0 && !isPrequalifying()) {
            // No unit is commanded, but the log and the operator still learn that the target has run out.
            return next.ranOut ? Optional.of(Plan.nothingOf(next.aimWatts)) : Optional.empty();
        }
        boolean givesLastZeros =
                atRest && Timeline.settingsFor(state.settings(), next.revision).getShardsCount() == 0;
        if (givesLastZeros && reviser.fullPlanDue() && next.last.hasRunOut() && !planner.isLoaded(nowMillis)) {
            return Optional.of(lastZeros.takeOrNothing(state.roster()));
        }
        if (newAim || needsFullPlan(next)) {
            return Optional.of(planner.plan(nowMillis));
        }
        if (!atRest && !reviser.hushed(nowMillis) && !isPutOff(next.dueMillis, nowMillis)) {
            Optional<Plan> correction = planner.revise(nowMillis);
            if (correction.isEmpty() && !next.moved) {
                drafts.upheld(nowMillis);
            }
            return correction;
        }
        return givesLastZeros ? lastZeros.take(state.roster()) : Optional.empty();
    }

    private boolean needsFullPlan(Draft next) {
        return reviser.fullPlanDue()
                || next.ranOut
                || (next.kept
                        && next.aimWatts != 0
                        && next.last.getAllocatedW() == 0
                        && reviser.owesFigures(next.ageMillis))
                || (next.kept && !next.revision.getPhase().equals(next.last.getPhase()));
    }

    private boolean isPrequalifying() {
        return state.prequalificationStage(environment.clock(), ledger) != Prequalifications.Stage.OVER;
    }

    /** The grants of a pool with shards cost little, and would run out. */
    private boolean isPutOff(long dueMillis, long nowMillis) {
        PoolSettings pool = state.settings();
        return pool.getShardsCount() == 0
                && (shedder.putsOffRevision(dueMillis + pool.getPeriodMs(), peers.ticksSparsely(), nowMillis)
                        || shedder.replacement().isWorthAwaiting(state.last(), pool, nowMillis));
    }

    /** The newer target was refused after all, or lost with a coordinator, and none has come since. So this is the newest. */
    private boolean isOvertakenByNothing(long nowMillis) {
        return target.isOvertaken()
                && target.dueMillis().isPresent()
                && nowMillis - target.proposedByMillis() >= TAKE_UP_MILLIS;
    }

    /** Every revision takes room in the record, and no target of zero could be accepted to end them. */
    private void giveUpIfRecordIsFull(Allocation.Builder revision, long ageMillis, long nowMillis) {
        PoolSettings pool = state.settings();
        if (ledger.refusal().isEmpty()) {
            roomMillis = nowMillis;
        } else if (nowMillis - roomMillis > FULL_RECORD_MILLIS
                && !revision.hasRunOut()
                && ageMillis <= pool.getKeepTargetMs()) {
            revision.getRunOutBuilder()
                    .setKeepTargetMs(Math.toIntExact(ageMillis - 1))
                    .setRampDownMs(pool.getRampDownMs())
                    .setGivenUp(true);
        }
    }

    /** No target can be followed: none has come yet, its age was lost in a restart, or a newer one overtook it. */
    private void followScheduleAlone(long nowMillis) {
        Allocation last = state.last();
        long leastAgeMillis = target.leastAgeMillis(nowMillis);
        boolean none = !isPrequalifying()
                && schedule.watts() == 0
                && !schedule.hasBaselineToDeclare()
                && last.getScheduledW() == 0;
        // An overtaken target whose age is known is about to be replaced, or else taken up.
        if (none || (target.isOvertaken() && (target.dueMillis().isPresent() || !schedule.hasWaited(leastAgeMillis)))) {
            return;
        }
        silence.dropped(last);
        var first = Allocation.newBuilder()
                .setSeq(last.getSeq())
                .setDeadlineMs(state.settings().getDeadlineMs());
        if (last.hasOrder()) {
            first.setOrder(last.getOrder());
        }
        if (last.hasRunOut()) {
            first.setRunOut(last.getRunOut());
        }
        PoolSettings pool = Timeline.settingsFor(state.settings(), first);
        if (state.hasHadTarget() && target.isAsked(nowMillis)) {
            long dueMicros = last.getDueUs() - last.getKeptMs() * 1_000L;
            first.setTargetW(last.getTargetW())
                    .setDroppedDueUs(last.getDroppedDueUs() != 0 ? last.getDroppedDueUs() : dueMicros);
            drafts.carryOn(first, leastAgeMillis);
        } else {
            drafts.carryOn(first, Math.max(leastAgeMillis, Pools.woundDownAfterMillis(pool) + 1));
        }
        target.aim(first, drafts.advance(first, first.getKeptMs()), nowMillis);
        drafts.propose(first, planner.plan(nowMillis), nowMillis, first.getTargetW());
    }

    /** The next revision while it is worked out, and how it differs from the last. */
    private static final class Draft {
        final Allocation last;
        final Allocation.Builder revision;
        /** Of the operator's target, which may be older than the epoch. */
        final long ageMillis;

        long dueMillis;
        /** The part of the target that is followed. */
        long aimWatts;
        /** The target has not run out. */
        boolean kept;
        /** It has, and this revision is the first of its epoch to say so. */
        boolean ranOut;

        boolean moved;

        Draft(Allocation last, long dueMillis, long nowMillis) {
            this.last = last;
            this.dueMillis = dueMillis;
            ageMillis = nowMillis - dueMillis + last.getKeptMs();
            revision = last.toBuilder().setRevision(last.getRevision() + 1).clearOutdated();
        }

        void follows(long watts) {
            aimWatts = watts;
            // A target of zero needs no ramp, but the log and the planner must still learn that it has run out.
            kept = !revision.hasRunOut();
            ranOut = !kept && !last.hasRunOut();
            moved = ranOut
                    || watts != last.getPhase().getFollowedW()
                    || revision.getBeyondAwardW() != last.getBeyondAwardW();
        }

        void beganEpoch(long nowMillis) {
            dueMillis = nowMillis;
            ranOut = false;
        }
    }
}
