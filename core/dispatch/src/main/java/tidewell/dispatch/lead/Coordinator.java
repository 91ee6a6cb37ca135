package tidewell.dispatch.lead;

import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Attempt;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.links.LastZeros;
import tidewell.dispatch.overload.CpuStrain;
import tidewell.dispatch.overload.LoadShedder;
import tidewell.dispatch.overload.PoolTriage;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.dispatch.peers.SiblingGroups;
import tidewell.dispatch.planning.PoolRest;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.planning.UnfollowedPart;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.verdict.DurableAcceptance;
import tidewell.dispatch.verdict.Notices;
import tidewell.dispatch.verdict.PoolJudge;
import tidewell.dispatch.wire.Grant;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.Plan;
import tidewell.protocol.Aim;
import tidewell.protocol.Award;
import tidewell.protocol.Ledger;
import tidewell.protocol.Pools;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.Stamp;
import tidewell.protocol.TargetState;
import tidewell.protocol.Timeline;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.PoolSettings;

/**
 * Turns targets into epochs and plans into revisions, for one term. The target and all its setpoints go into one entry,
 * and no command leaves until that entry is committed.
 */
public final class Coordinator implements Leader {
    /** A shard numbers its own revisions, and may make them several times as fast as its pool. It must not run out. */
    private static final int MAX_REVISION_WITH_SHARDS = Stamp.MAX_REVISION / 8;

    /** A record that is full for less than this may only be waiting for a seal. */
    private static final int FULL_RECORD_MILLIS = 15_000;

    /** Long enough for an operator to send the newer target again. */
    private static final int TAKE_UP_MILLIS = 1_000;

    /** After this long with no renewal, the usual holds have all run out. A failover takes less. */
    private static final int LAPSED_MILLIS = 4_000;

    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final PoolState state;
    private final PoolPlanner planner;
    private final Ledger ledger;
    private final ReplicaPeers peers;
    private final TargetInForce target;
    private final Notices notices;
    private final DurableAcceptance acceptance;
    private final SiblingGroups groups;
    private final LoadShedder shedder;
    private final LastZeros lastZeros;
    private final Reviser reviser;
    private final PoolJudge judge;
    private final TargetIntake intake;
    private final ControlRoomOrders controlRoom;
    private final ScheduleSteps schedule;
    private @Nullable Attempt proposed;
    private long proposedMillis;
    private boolean acceptedAny;
    private boolean operatorSilent;
    private boolean hasSpoken;
    private boolean provingLead;
    private long roomMillis;
    /** When the newest revision was last found to need no other. */
    private long upheldMillis = Long.MIN_VALUE;

    public Coordinator(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolState state,
            PoolPlanner planner,
            Ledger ledger,
            ReplicaPeers peers,
            TargetInForce target,
            Notices notices,
            DurableAcceptance acceptance,
            SiblingGroups groups,
            LoadShedder shedder,
            LastZeros lastZeros,
            Reviser reviser,
            PoolJudge judge,
            ControlRoomOrders controlRoom,
            TargetIntake intake,
            ScheduleSteps schedule) {
        this.environment = environment;
        this.log = log;
        this.state = state;
        this.planner = planner;
        this.ledger = ledger;
        this.peers = peers;
        this.target = target;
        this.notices = notices;
        this.acceptance = acceptance;
        this.groups = groups;
        this.shedder = shedder;
        this.lastZeros = lastZeros;
        this.reviser = reviser;
        this.judge = judge;
        this.controlRoom = controlRoom;
        this.intake = intake;
        this.schedule = schedule;
        operatorSilent = !state.hasHadTarget() || state.last().hasRunOut();
        roomMillis = environment.nowMillis();
    }

    PoolJudge judge() {
        return judge;
    }

    void offer(Attempt attempt) {
        intake.add(attempt.order().isPresent() ? attempt : attempt.observedBy(judge::answered));
        acceptNext();
    }

    @Override
    public void tick() {
        long nowMillis = environment.nowMillis();
        controlRoom.logRefusedSeq();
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
        if (reviser.mayPropose() && !provingLead && hasRunOutUnlogged()) {
            provingLead = true;
            log.whenCurrent(this::tellTheEnd);
        }
    }

    /** No revision is made of a target that cannot be followed, so none will show that it has run out. */
    private boolean hasRunOutUnlogged() {
        return !hasToldTheEnd() && !mayFollow() && target.hasRunOut(environment.nowMillis());
    }

    /** A predecessor may have been lost between the revision that ended the target, and its notice. */
    private boolean hasToldTheEnd() {
        return operatorSilent && (hasSpoken || !state.isEndUntold());
    }

    /** The target has run out, and the log must say so before it takes a setting that could bring the target back. */
    boolean owesTheEnd() {
        return mayFollow() && !state.last().hasRunOut() && target.hasRunOut(environment.nowMillis());
    }

    private boolean isOvertaken() {
        return target.state() instanceof TargetState.Overtaken;
    }

    private boolean mayFollow() {
        return target.dueMillis().isPresent() && !isOvertaken();
    }

    /** Only one that still leads may speak, since a successor may have done so. */
    private void tellTheEnd(boolean current) {
        provingLead = false;
        if (current && reviser.stillLeads() && hasRunOutUnlogged() && reviser.isIdle()) {
            operatorSilent = hasSpoken = true;
            tellOfSilence();
        }
    }

    @Override
    public void committed(Allocation allocation) {
        if (allocation.getSetpoints().getSharesCount() > 0) {
            grant(allocation);
        }
        controlRoom.committed(allocation);
        if (proposed != null && proposed.order().isPresent()) {
            // It stands whether or not a shard hears of it: one that does not gets no more grants.
            proposed.answer(new Answer.Accepted(allocation.getEpoch()));
            proposed = null;
        } else if (proposed != null) {
            acceptance.accept(proposed, new Answer.Accepted(allocation.getEpoch(), allocation.getOutdated()));
            proposed = null;
        }
        // Only a commit shows that the operator is silent. A coordinator that was paused has merely not heard it.
        boolean wasSilent = hasToldTheEnd();
        hasSpoken = true;
        operatorSilent = state.last().hasRunOut();
        if (state.last().getRunOut().getGivenUp()) {
            if (!wasSilent && !state.last().getRunOut().getReplaced()) {
                tellOfGivingUp(allocation, "the record is full, so the target is given up and the pool ramps to zero");
            }
        } else if (operatorSilent && !(wasSilent && allocation.getKeptMs() > 0) && !allocation.getOutdated()) {
            tellOfSilence();
        }
        environment.loop().execute(this::acceptNext);
    }

    private void tellOfGivingUp(Allocation target, String cause) {
        Outlook outlook = UnfollowedPart.of(target, target.getTargetW(), cause).alone();
        notices.raiseLater(Notices.withSeqOf(target, notices.warning(target, outlook)));
    }

    private void tellOfSilence() {
        Allocation last = state.last();
        if (last.hasOrder()) {
            return;
        }
        String cause =
                "no new target has come, so the pool ramps to " + (last.getScheduledW() == 0 ? "zero" : "its schedule");
        notices.raise(notices.draft(last.getEpoch(), Notice.Kind.OPERATOR_SILENT, state.lastTargetWatts(), cause)
                .setSeq(last.getSeq()));
    }

    @Override
    public void resign() {
        intake.refuse(_ -> true, "this node no longer coordinates the pool: try again");
        if (proposed != null) {
            proposed.answer(new Answer.Unknown("the coordinator changed before the target was stored: try again"));
        }
    }

    /** It goes on past those that it refuses, or a revision would take the turn of the target behind them. */
    private void acceptNext() {
        while (reviser.mayPropose()) {
            Optional<Attempt> next = intake.next();
            if (next.isEmpty()) {
                return;
            }
            accept(next.get());
        }
    }

    private void accept(Attempt attempt) {
        Optional<String> refusal = attempt.order().map(controlRoom::refusal).orElseGet(ledger::refusal);
        if (refusal.isPresent()) {
            attempt.refuse(Answer.Cause.UNAVAILABLE, refusal.get());
            return;
        }
        if (attempt.order().isPresent()) {
            await(attempt, obey(attempt.order().get(), environment.nowMillis()));
            return;
        }
        if (attempt.wasMisread(state.settings())) {
            // A retry over HTTP is read anew. A station's is not, and its master is better told at once.
            attempt.refuse(
                    attempt.setpointId() == Offer.OWN_SEQ ? Answer.Cause.UNAVAILABLE : Answer.Cause.INVALID,
                    "the pool's sign or address has changed since the node that took this last heard of them: send it again");
            return;
        }
        PoolSettings pool = state.settings();
        boolean outdated = intake.hasNewerThan(attempt);
        // Recording a target that moves nothing would then hold up the one that does, and the queue would grow.
        if (outdated && peers.areFar()) {
            // A station takes a conflict for proof that its seq is spent, and the newer target may yet be refused.
            attempt.refuse(
                    attempt.isSetpoint() ? Answer.Cause.UNAVAILABLE : Answer.Cause.CONFLICT,
                    "a newer target came before this one's turn");
            return;
        }
        int offBeatMillis = TargetBeat.behindMillis(state, target.targetDueMillis(), attempt, outdated || !acceptedAny);
        OptionalLong tooOld =
                TargetBeat.excessiveAgeMillis(pool, attempt, offBeatMillis, outdated, environment.nowMillis());
        if (tooOld.isEmpty() && shedder.sheds(CpuStrain.Work.REPORTS, environment.nowMillis())) {
            tooOld = TargetBeat.excessiveAgeUnderStrainMillis(pool, attempt, environment.nowMillis());
        }
        if (tooOld.isPresent()) {
            attempt.refuse(
                    Answer.Cause.INVALID,
                    "the target seems to have been due %d ms ago, too long for its deadline or its keep: send the next"
                            .formatted(tooOld.getAsLong()));
            return;
        }
        if (shedder.turn().takesNoTarget(environment.nowMillis())) {
            attempt.refuse(Answer.Cause.UNAVAILABLE, PoolTriage.REFUSAL);
            return;
        }
        if (!outdated && shedder.isPictureStale(environment.nowMillis())) {
            attempt.refuse(
                    Answer.Cause.UNAVAILABLE, "this node is too far behind to command the pool's units: try again");
            return;
        }
        var allocation = Allocation.newBuilder()
                .setEpoch(nextEpoch())
                .setSeq(attempt.seq())
                .setTargetW(attempt.targetWatts())
                .setSetpointId(attempt.setpointId())
                .setDueUs(environment.clock().wallMicros()
                        - (environment.nowMillis() - attempt.dueMillis() - attempt.slackMillis()) * 1_000)
                .setOffBeatMs(offBeatMillis)
                .setDeadlineMs(pool.getDeadlineMs())
                .setScheduledW(schedule.watts())
                .setOutdated(outdated);
        limitToAward(allocation);
        Aim aim = advance(allocation, 0);
        Plan plan = Plan.nothingOf(attempt.targetWatts() + aim.scheduledWatts());
        if (!outdated) {
            target.aim(allocation.getEpoch(), aim, attempt.latestDueMillis());
            plan = planner.plan(environment.nowMillis());
        }
        await(attempt, propose(allocation, plan, attempt.dueMillis(), allocation.getBeyondAwardW()));
    }

    private boolean obey(Order order, long nowMillis) {
        var first = controlRoom.begin(order, nextEpoch(), nowMillis).setScheduledW(schedule.wattsUnder(order));
        limitToAward(first);
        Aim aim = advance(first, first.getKeptMs());
        target.aim(first.getEpoch(), aim, nowMillis);
        boolean blind = order.getKind() != Order.Kind.STOP && shedder.isPictureStale(nowMillis);
        Plan plan = blind ? Plan.nothingOf(aim.watts()) : planner.plan(nowMillis);
        return propose(first, plan, nowMillis, first.getTargetW() - aim.targetWatts());
    }

    private void await(Attempt attempt, boolean appended) {
        if (appended) {
            proposed = attempt;
            proposedMillis = environment.nowMillis();
            acceptedAny = true;
        } else {
            attempt.refuse(Answer.Cause.UNAVAILABLE, "the pool's log is not taking entries: try again");
        }
    }

    private void revise(long nowMillis) {
        Optional<Order> order = controlRoom.due(nowMillis);
        if (order.isPresent() && controlRoom.refusal(order.get()).isEmpty()) {
            obey(order.get(), nowMillis);
            return;
        }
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
        if (!mayFollow() && !takenUp) {
            followScheduleAlone(nowMillis);
            return;
        }
        long dueMillis = target.dueMillis().orElseThrow();
        long ageMillis = nowMillis - dueMillis + last.getKeptMs();
        var revision = last.toBuilder().setRevision(last.getRevision() + 1).clearOutdated();
        giveUpIfRecordIsFull(revision, ageMillis, nowMillis);
        if (replaced) {
            // Its operator is not silent.
            int keepMillis = state.settings().getKeepTargetMs();
            var end = revision.getRunOutBuilder()
                    .setKeepTargetMs(keepMillis)
                    .setGivenUp(true)
                    .setReplaced(true);
            if (leftToSchedule) {
                end.setKeepTargetMs(Math.clamp(ageMillis - 1, 0, keepMillis)).clearRampDownMs();
            }
        }
        limitToAward(revision);
        long aimWatts = advance(revision, ageMillis).targetWatts();
        // A target of zero needs no ramp, but the log and the planner must still learn that it has run out.
        boolean kept = !revision.hasRunOut();
        boolean ranOut = !kept && !last.hasRunOut();
        // Within an epoch the planner can only wind down to zero, so under a schedule each new aim is a new epoch.
        boolean scheduled = last.getScheduledW() != 0;
        boolean moved = ranOut
                || aimWatts != last.getPhase().getFollowedW()
                || revision.getBeyondAwardW() != last.getBeyondAwardW();
        // After a leap, a shard may have forgotten which revisions of this epoch it has made.
        boolean exhausted = last.getEpoch() <= ledger.epochBase()
                || last.getRevision()
                        >= (state.settings().getShardsCount() == 0 ? Stamp.MAX_REVISION : MAX_REVISION_WITH_SHARDS);
        boolean loads = aimWatts != 0
                || scheduled
                || state.prequalificationStage(environment.clock(), ledger) != Prequalifications.Stage.OVER;
        // Under a target of zero too, units get commands and make records of them, and logs file roll calls.
        // A returning unit may be sent a zero even under one that has run out.
        boolean heirWaits = schedule.hasWaited(nowMillis - dueMillis)
                && (((loads || !ranOut)
                                && planner.hasRetiredIn(
                                        last.getEpoch(), state.retirements().newestEpoch()))
                        || ((loads || kept) && planner.awaitsEpochAfter(last.getEpoch())));
        if (takenUp || exhausted || heirWaits || (scheduled && moved) || schedule.isDue(nowMillis - dueMillis)) {
            carryOn(revision, ageMillis);
            dueMillis = nowMillis;
            ranOut = false;
        }
        Aim aim = advance(revision, ageMillis);
        if (moved) {
            judge.openTargets().revised(revision.build(), nowMillis);
        }
        long aimDueMillis = dueMillis - Timeline.carriedMillis(state.settings(), revision);
        boolean newAim = target.aim(revision.getEpoch(), aim, aimDueMillis);
        boolean atRest = state.prequalificationStage(environment.clock(), ledger) == Prequalifications.Stage.OVER
                && PoolRest.hasBegun(state, planner, revision, nowMillis - dueMillis, nowMillis);
        if (ranOut && !newAim) {
            planner.aim(revision.getEpoch(), aim, aimDueMillis);
        }
        boolean givesLastZeros =
                atRest && Timeline.settingsFor(state.settings(), revision).getShardsCount() == 0;
        Optional<Plan> plan = Optional.empty();
        if (blind) {
            plan = Optional.of(Plan.nothingOf(aim.watts()));
        } else if (shedder.replacement().isPresumed(nowMillis)
                && revision.getRevision() > 0
                && state.prequalificationStage(environment.clock(), ledger) == Prequalifications.Stage.OVER) {
            // No unit is commanded, but the log and the operator still learn that the target has run out.
            plan = ranOut ? Optional.of(Plan.nothingOf(aimWatts)) : plan;
        } else if (givesLastZeros && reviser.fullPlanDue() && last.hasRunOut() && !planner.isLoaded(nowMillis)) {
            plan = Optional.of(lastZeros.takeOrNothing(state.roster()));
        } else if (newAim
                || reviser.fullPlanDue()
                || ranOut
                || (kept && aimWatts != 0 && last.getAllocatedW() == 0 && reviser.owesFigures(ageMillis))
                || (kept && !revision.getPhase().equals(last.getPhase()))) {
            plan = Optional.of(planner.plan(nowMillis));
        } else if (!atRest && !reviser.hushed(nowMillis) && !isPutOff(dueMillis, nowMillis)) {
            plan = planner.revise(nowMillis);
            upheldMillis = plan.isEmpty() && !moved ? nowMillis : upheldMillis;
        } else if (givesLastZeros) {
            plan = lastZeros.take(state.roster());
        }
        if (plan.isPresent()) {
            propose(revision, plan.get(), dueMillis, revision.getTargetW() - aimWatts);
        }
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
        return isOvertaken()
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
        boolean none = state.prequalificationStage(environment.clock(), ledger) == Prequalifications.Stage.OVER
                && schedule.watts() == 0
                && !schedule.hasBaselineToDeclare()
                && last.getScheduledW() == 0;
        // An overtaken target whose age is known is about to be replaced, or else taken up.
        if (none || (isOvertaken() && (target.dueMillis().isPresent() || !schedule.hasWaited(leastAgeMillis)))) {
            return;
        }
        if (!operatorSilent && !isOvertaken()) {
            tellOfGivingUp(last, UnfollowedPart.AGE_UNKNOWN);
        }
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
            carryOn(first, leastAgeMillis);
        } else {
            carryOn(first, Math.max(leastAgeMillis, Pools.woundDownAfterMillis(pool) + 1));
        }
        target.aim(first.getEpoch(), advance(first, first.getKeptMs()), nowMillis);
        propose(first, planner.plan(nowMillis), nowMillis, first.getTargetW());
    }

    private long nextEpoch() {
        return Math.max(state.last().getEpoch(), ledger.epochBase()) + 1;
    }

    /** Gives the revision its phase, and says what it steers to. */
    private Aim advance(Allocation.Builder revision, long ageMillis) {
        Timeline.advance(
                revision,
                state.settings(),
                ageMillis,
                state.last(),
                environment.nowMillis() - LAPSED_MILLIS > Math.max(upheldMillis, earliestProposedMillis()),
                environment.clock().wallMicros());
        return Timeline.aim(revision);
    }

    /** Of the last revision. One that was read from the disk may be far older than its reading. */
    private long earliestProposedMillis() {
        OptionalLong dueMillis = target.dueMillis();
        return dueMillis.isPresent() ? dueMillis.getAsLong() + state.last().getAgeMs() : Long.MIN_VALUE;
    }

    private void limitToAward(Allocation.Builder revision) {
        PoolSettings pool = state.settings();
        long watts = pool.getLimitToAward() && revision.getDroppedDueUs() == 0
                ? Award.at(pool, environment.clock().wallSeconds()).limit(revision.getTargetW())
                : revision.getTargetW();
        revision.setBeyondAwardW(revision.getTargetW() - watts);
    }

    /**
     * An epoch has only so many revisions, one scheduled power, and one log for each unit. A target that outlasts any of
     * them goes on as the next.
     */
    private void carryOn(Allocation.Builder revision, long ageMillis) {
        // An epoch that is made for the schedule outlives the target. Any other has its value, though none of it is
        // followed.
        boolean scheduled = revision.getScheduledW() != 0 || schedule.watts() != 0;
        boolean asked = revision.getRunOut().getGivenUp()
                && ageMillis <= state.settings().getKeepTargetMs()
                && Timeline.mayStillBeAsked(state.last(), ageMillis);
        if (scheduled
                && !asked
                && ageMillis > Pools.woundDownAfterMillis(Timeline.settingsFor(state.settings(), revision))) {
            revision.clearTargetW().clearBeyondAwardW();
        }
        revision.setEpoch(nextEpoch())
                .setScheduledW(schedule.watts())
                .setRevision(0)
                .setKeptMs(Math.clamp(ageMillis, 1, Integer.MAX_VALUE))
                .setDueUs(environment.clock().wallMicros())
                .setOffBeatMs(0);
    }

    private boolean propose(Allocation.Builder allocation, Plan plan, long dueMillis, long givenUpWatts) {
        judge.openTargets().listIn(allocation);
        schedule.declareIn(allocation);
        allocation.addAllStoredEpochs(acceptance.unloggedStoredEpochs());
        return reviser.propose(allocation, plan, dueMillis, givenUpWatts, Reviser.Leave.NOT_NEEDED);
    }

    /** No grant leaves before its revision is committed, or a successor might not know to wait for it. */
    private void grant(Allocation allocation) {
        long ageMillis = allocation.getAgeMs()
                + environment.nowMillis()
                - allocation.getEchoes(0).getClockMs();
        var grant = Grant.newBuilder()
                .setToken(reviser.token())
                .setRevision(
                        state.last().toBuilder().clearEchoes().setAgeMs(Math.clamp(ageMillis, 0, Integer.MAX_VALUE)))
                .setGrantMs(Math.min(
                        allocation.getFenceMs(), allocation.getSetpoints().getFenceMs()));
        for (PoolPlanner.Grantee to : planner.grantees()) {
            grant.setShareW(to.shareWatts()).setEcho(to.echo()).setTerm(to.term());
            groups.send(to.node(), to.shard(), GroupMessage.newBuilder().setGrant(grant));
        }
    }
}
