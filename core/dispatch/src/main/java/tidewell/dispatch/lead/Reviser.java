package tidewell.dispatch.lead;

import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import tidewell.dispatch.fence.ClockPairs;
import tidewell.dispatch.fence.PeerClock;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.links.Leases;
import tidewell.dispatch.overload.LoadShedder;
import tidewell.dispatch.overload.TargetReplacement;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.dispatch.planning.PlannerStarter;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.state.Proposer;
import tidewell.dispatch.status.ShownSeconds;
import tidewell.planner.model.Plan;
import tidewell.protocol.Aim;
import tidewell.protocol.Commanding;
import tidewell.protocol.KeepAlives;
import tidewell.protocol.Ledger;
import tidewell.protocol.Pools;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.AllocationOrBuilder;
import tidewell.protocol.log.ClockEcho;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;

/** Puts plans into the log as revisions, for one term: one at a time, and none until the fence has been waited out. */
public final class Reviser {
    /** A grant: no command may be applied after its end, which is at most its length after its pool last had a majority. */
    record Leave(long endMillis, int lengthMillis) {
        /** For a log that needs nobody's leave to command its units. */
        static final Leave NOT_NEEDED = new Leave(PeerClock.UNBOUNDED_MILLIS, 0);
    }

    /** After its pool has lost its majority, every unit is at its baseline within this time, however slow its clock. */
    private static final int AT_REST_MILLIS = (int) (Commanding.LONGEST_HOLD_MILLIS * (1 - ClockPairs.DRIFT));

    /** A revision this close before the next target would only be in its way. */
    static final int HUSH_MILLIS = 80;

    /** The pool's own window has room for a round trip of this length. */
    private static final int NEAR_ROUND_TRIP_MILLIS = 20;

    /** A window this long has room for the nodes' own delays. A shorter one has this much, and grows by the rest. */
    private static final int WHOLE_FENCE_MILLIS = 1_500;

    private static final int USUAL_DELAY_MILLIS = 150;
    private static final int SLOW_COMMIT_REMEMBERED_MILLIS = 5_000;

    /** A starved node's next commit may take so many times as long as its recent ones. */
    private static final int STARVED_COMMITS = 3;

    // What a successor needs before it can plan, with half as much again to spare.
    private static final int ELECTION_MILLIS = 200;
    private static final double REPLAY_MILLIS_PER_UNIT = 0.02;

    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final PoolState state;
    private final Ledger ledger;
    private final ReplicaPeers peers;
    private final TargetInForce target;
    private final Leases leases;
    private final LoadShedder shedder;
    private final ShownSeconds seconds;
    private final PlannerStarter plannerStarter;
    private final Proposer proposer;
    private final SuccessionWait succession;
    private final BooleanSupplier leapIsDue;

    /** Nothing inherited is ever sent, and the units have waited out the fence, so the first plan is a full one. */
    private boolean fullPlanDue = true;

    /** That of the last revision, which is 0 outside a shard. There is none before the first. */
    private long poolToken = -1;

    /** When the last of this term's windows ends. */
    private long windowsEndMillis = Long.MIN_VALUE;

    /** The shortest that would have done for the last revision. */
    private int neededMillis;

    // Before a planned handover: no window ends after the first, and none is opened after the second.
    private long closesMillis = PeerClock.UNBOUNDED_MILLIS;
    private long revisesUntilMillis = PeerClock.UNBOUNDED_MILLIS;

    private long commitMillis;
    private long commitForgottenMillis = Long.MIN_VALUE;

    public Reviser(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolState state,
            Ledger ledger,
            ReplicaPeers peers,
            TargetInForce target,
            Leases leases,
            LoadShedder shedder,
            ShownSeconds seconds,
            PlannerStarter plannerStarter,
            Proposer proposer,
            SuccessionWait succession,
            BooleanSupplier leapIsDue) {
        this.environment = environment;
        this.log = log;
        this.state = state;
        this.ledger = ledger;
        this.peers = peers;
        this.target = target;
        this.leases = leases;
        this.shedder = shedder;
        this.seconds = seconds;
        this.plannerStarter = plannerStarter;
        this.leapIsDue = leapIsDue;
        this.proposer = proposer;
        this.succession = succession;
    }

    /** What units see of this term. */
    long token() {
        return ledger.tokenBase() + proposer.token();
    }

    boolean stillLeads() {
        return log.leads() && log.term() == proposer.token();
    }

    /** The wait also lasts until the planner is made, which is usually sooner. */
    boolean fenceHasEnded() {
        return environment.nowMillis() >= succession.endMillis() && plannerStarter.isReady();
    }

    boolean mayPropose() {
        return fenceHasEnded()
                && isIdle()
                && !leapIsDue.getAsBoolean()
                && environment.nowMillis() <= revisesUntilMillis;
    }

    /**
     * Later windows end with those that are open now, so the pool is steered while its successor's wait runs out. Says
     * until when what is left of them will do for the units' links, and for the successor's replay.
     */
    long closeWindows() {
        long replayMillis = ELECTION_MILLIS
                + (long) (REPLAY_MILLIS_PER_UNIT * state.roster().size());
        closesMillis = Math.max(environment.nowMillis(), windowsEndMillis);
        revisesUntilMillis = closesMillis - Math.max(neededMillis, replayMillis);
        return revisesUntilMillis;
    }

    /** A handover may fail. */
    void reopenWindows() {
        closesMillis = revisesUntilMillis = PeerClock.UNBOUNDED_MILLIS;
    }

    boolean isIdle() {
        return proposer.idle(Entry.KindCase.ALLOCATION);
    }

    /** What a window needs beyond the pool's own. A follower's echo is half a round trip old at the proposal, and the commit takes another to come. */
    int allowanceMillis() {
        return Math.max(0, peers.roundTripMillis() - NEAR_ROUND_TRIP_MILLIS) * 3 / 2;
    }

    void committed(Allocation revision) {
        long nowMillis = environment.nowMillis();
        long tookMillis = nowMillis - revision.getEchoes(0).getClockMs();
        if (tookMillis >= commitMillis || nowMillis >= commitForgottenMillis) {
            commitMillis = Math.max(tookMillis, commitMillis / 2);
            commitForgottenMillis = nowMillis + SLOW_COMMIT_REMEMBERED_MILLIS;
        }
    }

    /** What slow commits and long ticks take of a window. Each unit has a holder among any majority. */
    private int delayMillis() {
        long millis = commitMillis + peers.majorityUnheardMillis() - allowanceMillis() - USUAL_DELAY_MILLIS;
        return Math.clamp(millis, 0, WHOLE_FENCE_MILLIS);
    }

    /** The same on a node that sheds revisions. Until it has timed a commit, that is all that a window can have. */
    private long starvedDelayMillis() {
        return commitForgottenMillis == Long.MIN_VALUE
                ? Pools.WIDEST_FENCE_MILLIS
                : STARVED_COMMITS * commitMillis + peers.majorityUnheardMillis();
    }

    boolean owesFigures(long targetAgeMillis) {
        return seconds.areOverdue(targetAgeMillis);
    }

    boolean fullPlanDue() {
        return fullPlanDue;
    }

    /** Whether the next target is about to arrive, so that the log should be left free for it. */
    boolean hushed(long nowMillis) {
        OptionalLong dueMillis = target.dueMillis();
        long untilNextMillis = dueMillis.orElse(nowMillis) + state.settings().getPeriodMs() - nowMillis;
        int hushMillis = Math.max(
                HUSH_MILLIS, Math.min(peers.roundTripMillis(), state.settings().getPeriodMs() / 2));
        // A forwarded target has half a round trip still to go, and the last may be dated as much too early.
        int wayMillis = Math.min(hushMillis, peers.roundTripMillis());
        int lateMillis = HUSH_MILLIS / 4 + (peers.areFar() ? wayMillis : wayMillis / 2);
        return dueMillis.isPresent() && untilNextMillis <= hushMillis && untilNextMillis > -lateMillis;
    }

    boolean propose(Allocation.Builder allocation, Plan planned, long dueMillis, long givenUpWatts, Leave leave) {
        requireSound(planned.setpoints());
        Plan plan = unloadedUnderAStop(allocation, planned);
        List<ClockEcho> echoes = peers.echoes();
        int askedMillis = plan.setpoints().getFenceMs();
        int linksMillis = askedMillis == 0 ? state.settings().getFenceMs() : askedMillis;
        int wantedMillis = Math.max(state.settings().getFenceMs(), linksMillis);
        wantedMillis = Math.max(wantedMillis, Math.min(wantedMillis + delayMillis(), WHOLE_FENCE_MILLIS));
        int starvedMillis = shedder.isPoolStarved(environment.nowMillis())
                ? (int) Math.min(Pools.wideFenceMillis(state.settings()), linksMillis + starvedDelayMillis())
                : 0;
        int allowanceMillis = Math.max(allowanceMillis(), starvedMillis - wantedMillis);
        wantedMillis += allowanceMillis;
        neededMillis = Math.min(wantedMillis, Math.max(starvedMillis, linksMillis + delayMillis() + allowanceMillis()));
        // Every echo was read before now, so a window of what is left closes in time on any holder.
        double leftMillis =
                (Math.min(leave.endMillis(), closesMillis) - environment.nowMillis()) * (1 - ClockPairs.DRIFT) - 1;
        int fenceMillis = (int) Math.clamp(leftMillis, 0, wantedMillis);
        windowsEndMillis = Math.max(windowsEndMillis, environment.nowMillis() + fenceMillis);
        if (poolToken != allocation.getPoolToken()) {
            poolToken = allocation.getPoolToken();
            leases.tokenChanged();
        }
        Setpoints own = shedder.revised(state.heirs().withoutTheirUnits(plan.setpoints()), environment.nowMillis());
        TargetReplacement replacement = shedder.replacement();
        replacement.follow(allocation, dueMillis, state.settings());
        // A hold may begin at the very end of its window.
        own = withHoldsCut(
                replacement.holdCutMillis(environment.nowMillis()),
                Math.min(
                        replacement.longestHoldMillis(environment.nowMillis(), commitMillis),
                        AT_REST_MILLIS - Math.max(fenceMillis, leave.lengthMillis())),
                own);
        long stamp = Stamp.of(allocation.getEpoch(), allocation.getRevision());
        allocation
                .setSetpoints(KeepAlives.packed(leases.logged(own, stamp, fenceMillis, environment.nowMillis())))
                .setAllocatedW(plan.allocatedWatts())
                .setHeldW(plan.heldWatts())
                .setIfHeardW(plan.ifHeardWatts())
                .setUnknownW(plan.unknownWatts())
                .setShortW(shortWatts(state.settings(), allocation, plan, givenUpWatts))
                .setNode(environment.node())
                .setProposedUs(environment.clock().wallMicros())
                .setTimeInDoubt(environment.clock().isInDoubt())
                .setAgeMs(Math.clamp(echoes.getFirst().getClockMs() - dueMillis, 0, Integer.MAX_VALUE))
                .setFenceMs(fenceMillis)
                .setCommitAllowanceMs(Math.max(0, allowanceMillis - (wantedMillis - fenceMillis)))
                .addAllEchoes(echoes);
        seconds.putIn(allocation);
        boolean appended = proposer.propose(Entry.newBuilder().setAllocation(allocation));
        fullPlanDue = !appended;
        if (appended) {
            seconds.proposed();
        } else {
            target.withdrawProposal();
        }
        return appended;
    }

    /** A stop loads no unit. The planner would keep some against each other, and a test's until the log has the stop. */
    private static Plan unloadedUnderAStop(AllocationOrBuilder revision, Plan plan) {
        if (revision.getOrder().getKind() != Order.Kind.STOP) {
            return plan;
        }
        Setpoints zeros = plan.setpoints().toBuilder()
                .clearWatts()
                .addAllWatts(Collections.nCopies(plan.setpoints().getWattsCount(), 0))
                .build();
        return new Plan(zeros, 0, plan.heldWatts(), 0, plan.ifHeardWatts(), plan.unknownWatts());
    }

    private static Setpoints withHoldsCut(int byMillis, int longestMillis, Setpoints planned) {
        Setpoints.Builder cut = null;
        for (int i = 0; i < planned.getHoldMsCount(); i++) {
            int plannedMillis = planned.getHoldMs(i);
            int holdMillis = Math.min(Math.max(plannedMillis - byMillis, plannedMillis / 2), longestMillis);
            if (holdMillis < plannedMillis) {
                cut = (cut == null ? planned.toBuilder() : cut).setHoldMs(i, holdMillis);
            }
        }
        return cut == null ? planned : cut.build();
    }

    /** Allocated, held and short sum to all that was asked, within its band, whatever the planner left out. */
    static long shortWatts(PoolSettings log, AllocationOrBuilder revision, Plan plan, long givenUpWatts) {
        var asked = new Aim(revision.getTargetW(), revision.getScheduledW());
        double bandWatts = asked.bandWatts(log);
        if (log.hasShard()) {
            // A share can be larger than its pool's target, while other shards oppose it.
            bandWatts = Math.min(bandWatts, Pools.bandWatts(log, revision.getPoolTargetW()));
        }
        long restWatts = asked.watts() - plan.allocatedWatts() - plan.heldWatts();
        long statedWatts = plan.shortWatts() + givenUpWatts;
        return Math.abs(restWatts - statedWatts) < bandWatts ? statedWatts : restWatts;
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
