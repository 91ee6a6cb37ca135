package tidewell.dispatch.lead;

import java.util.OptionalLong;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.verdict.DurableAcceptance;
import tidewell.dispatch.verdict.PoolJudge;
import tidewell.planner.model.Plan;
import tidewell.protocol.Aim;
import tidewell.protocol.Award;
import tidewell.protocol.Ledger;
import tidewell.protocol.Pools;
import tidewell.protocol.Timeline;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.PoolSettings;

/** Completes and proposes a coordinator's revisions, whether they begin with a target, an order or the passing of time. */
final class RevisionDrafts {
    /** After this long with no renewal, the usual holds have all run out. A failover takes less. */
    private static final int LAPSED_MILLIS = 4_000;

    private final ReplicaEnvironment environment;
    private final PoolState state;
    private final Ledger ledger;
    private final TargetInForce target;
    private final DurableAcceptance acceptance;
    private final Reviser reviser;
    private final PoolJudge judge;
    private final ScheduleSteps schedule;
    /** When the newest revision was last found to need no other. */
    private long upheldMillis = Long.MIN_VALUE;

    private Award award = Award.NO_LIMIT;
    private long awardFellInEpoch;

    RevisionDrafts(
            ReplicaEnvironment environment,
            PoolState state,
            Ledger ledger,
            TargetInForce target,
            DurableAcceptance acceptance,
            Reviser reviser,
            PoolJudge judge,
            ScheduleSteps schedule) {
        this.environment = environment;
        this.state = state;
        this.ledger = ledger;
        this.target = target;
        this.acceptance = acceptance;
        this.reviser = reviser;
        this.judge = judge;
        this.schedule = schedule;
    }

    long nextEpoch() {
        return Math.max(state.last().getEpoch(), ledger.epochBase()) + 1;
    }

    /** Gives the revision its phase, and says what it steers to. */
    Aim advance(Allocation.Builder revision, long ageMillis) {
        Timeline.advance(
                revision,
                state.settings(),
                ageMillis,
                state.last(),
                environment.nowMillis() - LAPSED_MILLIS > Math.max(upheldMillis, earliestProposedMillis()),
                environment.clock().wallMicros());
        followAward(revision.getEpoch());
        revision.setSoughtFromEpoch(
                Math.max(revision.getSoughtFromEpoch(), Math.min(awardFellInEpoch, revision.getEpoch())));
        return Timeline.aim(revision);
    }

    /** Earlier targets were cut to the award of their own time. A new term does not know that one, and takes it for higher. */
    private void followAward(long epoch) {
        Award now = Award.limiting(state.settings(), environment.clock().wallSeconds());
        if (now.upWatts() < award.upWatts() || now.downWatts() < award.downWatts()) {
            awardFellInEpoch = epoch;
        }
        award = now;
    }

    /** The newest revision was found to need no other. */
    void upheld(long nowMillis) {
        upheldMillis = nowMillis;
    }

    /** Of the last revision. One that was read from the disk may be far older than its reading. */
    private long earliestProposedMillis() {
        OptionalLong dueMillis = target.dueMillis();
        return dueMillis.isPresent() ? dueMillis.getAsLong() + state.last().getAgeMs() : Long.MIN_VALUE;
    }

    void limitToAward(Allocation.Builder revision) {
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
    void carryOn(Allocation.Builder revision, long ageMillis) {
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

    boolean propose(Allocation.Builder allocation, Plan plan, long dueMillis, long givenUpWatts) {
        judge.openTargets().listIn(allocation);
        schedule.declareIn(allocation);
        allocation.addAllStoredEpochs(acceptance.unloggedStoredEpochs());
        return reviser.propose(allocation, plan, dueMillis, givenUpWatts, Reviser.Leave.NOT_NEEDED);
    }
}
