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
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.verdict.DurableAcceptance;
import tidewell.dispatch.verdict.Notices;
import tidewell.dispatch.verdict.PoolJudge;
import tidewell.dispatch.wire.Grant;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.planner.model.Plan;
import tidewell.protocol.Aim;
import tidewell.protocol.Ledger;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.PoolSettings;

/**
 * Turns targets and orders into epochs, for one term, and has {@link StandingTarget} revise them. The target and all its
 * setpoints go into one entry, and no command leaves until that entry is committed.
 */
public final class Coordinator implements Leader {
    private final ReplicaEnvironment environment;
    private final PoolState state;
    private final PoolPlanner planner;
    private final Ledger ledger;
    private final ReplicaPeers peers;
    private final TargetInForce target;
    private final DurableAcceptance acceptance;
    private final SiblingGroups groups;
    private final LoadShedder shedder;
    private final Reviser reviser;
    private final PoolJudge judge;
    private final TargetIntake intake;
    private final ControlRoomOrders controlRoom;
    private final ScheduleSteps schedule;
    private final RevisionDrafts drafts;
    private final OperatorSilence silence;
    private final StandingTarget standing;
    private @Nullable Attempt proposed;
    private long proposedMillis;
    private boolean acceptedAny;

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
        this.state = state;
        this.planner = planner;
        this.ledger = ledger;
        this.peers = peers;
        this.target = target;
        this.acceptance = acceptance;
        this.groups = groups;
        this.shedder = shedder;
        this.reviser = reviser;
        this.judge = judge;
        this.controlRoom = controlRoom;
        this.intake = intake;
        this.schedule = schedule;
        drafts = new RevisionDrafts(environment, state, ledger, target, acceptance, reviser, judge, schedule);
        silence = new OperatorSilence(environment, log, state, target, notices, reviser);
        standing = new StandingTarget(
                environment,
                state,
                planner,
                ledger,
                peers,
                target,
                shedder,
                lastZeros,
                reviser,
                judge,
                schedule,
                drafts,
                silence);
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
        silence.tick();
    }

    private void revise(long nowMillis) {
        Optional<Order> order = controlRoom.due(nowMillis);
        if (order.isPresent() && controlRoom.refusal(order.get()).isEmpty()) {
            obey(order.get(), nowMillis);
        } else {
            standing.revise(nowMillis);
        }
    }

    boolean owesTheEnd() {
        return standing.owesTheEnd();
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
        silence.committed(allocation);
        environment.loop().execute(this::acceptNext);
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
                .setEpoch(drafts.nextEpoch())
                .setSeq(attempt.seq())
                .setTargetW(attempt.targetWatts())
                .setSetpointId(attempt.setpointId())
                .setDueUs(environment.clock().wallMicros()
                        - (environment.nowMillis() - attempt.dueMillis() - attempt.slackMillis()) * 1_000)
                .setOffBeatMs(offBeatMillis)
                .setDeadlineMs(pool.getDeadlineMs())
                .setScheduledW(schedule.watts())
                .setOutdated(outdated);
        drafts.limitToAward(allocation);
        Aim aim = drafts.advance(allocation, 0);
        Plan plan = Plan.nothingOf(attempt.targetWatts() + aim.scheduledWatts());
        if (!outdated) {
            target.aim(allocation, aim, attempt.latestDueMillis());
            plan = planner.plan(environment.nowMillis());
        }
        await(attempt, drafts.propose(allocation, plan, attempt.dueMillis(), allocation.getBeyondAwardW()));
    }

    private boolean obey(Order order, long nowMillis) {
        var first = controlRoom.begin(order, drafts.nextEpoch(), nowMillis).setScheduledW(schedule.wattsUnder(order));
        drafts.limitToAward(first);
        Aim aim = drafts.advance(first, first.getKeptMs());
        target.aim(first, aim, nowMillis);
        boolean blind = order.getKind() != Order.Kind.STOP && shedder.isPictureStale(nowMillis);
        Plan plan = blind ? Plan.nothingOf(aim.watts()) : planner.plan(nowMillis);
        return drafts.propose(first, plan, nowMillis, first.getTargetW() - aim.targetWatts());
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
