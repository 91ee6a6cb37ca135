package tidewell.dispatch.planning;

import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.fence.DueTime;
import tidewell.dispatch.fence.PeerClock;
import tidewell.dispatch.fence.PeerTimeConverter;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.TargetState;
import tidewell.protocol.Timeline;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.AllocationOrBuilder;

/** The newest accepted target: when it was due, how much of it is still followed, and where the planner is aimed. */
public final class TargetInForce {

    /** More than the targets that the settings allow within one deadline. */
    private static final int MAX_DATED = 2_048;

    private final PoolState state;
    private final PoolPlanner planner;
    private final PeerTimeConverter peerTimes;
    private final SequencedMap<Long, Long> dueMillisByEpoch = new LinkedHashMap<>();
    private long firstDueMillis = Long.MAX_VALUE;
    private Allocation newest = Allocation.getDefaultInstance();
    private @Nullable DueTime due;
    private long loggedByMillis;
    private long proposedByMillis;
    private boolean proposalDated;
    private boolean proposalCloselyDated;
    /** When a revision ended the target at the latest. It is far ahead until one has. */
    private long endedMillis = PeerClock.UNBOUNDED_MILLIS;

    public TargetInForce(PoolState state, PoolPlanner planner, PeerTimeConverter peerTimes) {
        this.state = state;
        this.planner = planner;
        this.peerTimes = peerTimes;
    }

    /** @param arrivedMillis when it reached this process, from a peer, the disk or a snapshot */
    public void committed(Allocation allocation, long arrivedMillis) {
        DueTime dated = peerTimes.of(allocation, arrivedMillis);
        proposedByMillis = dated.latestMillis() + allocation.getAgeMs();
        proposalDated = dated.isDated();
        proposalCloselyDated = dated.isClose();
        endedMillis = state().hasRunOut() ? Math.min(endedMillis, proposedByMillis) : PeerClock.UNBOUNDED_MILLIS;
        if (due == null || isNewValue(allocation)) {
            loggedByMillis = proposedByMillis;
        }
        boolean known = due != null
                && due.isDated()
                && allocation.getEpoch() == newest.getEpoch()
                && allocation.getBeyondAwardW() == newest.getBeyondAwardW();
        due = due != null && allocation.getEpoch() == newest.getEpoch() ? due.narrowedBy(dated) : dated;
        newest = allocation.toBuilder().clearSetpoints().build();
        firstDueMillis = Math.min(firstDueMillis, due.earliestMillis());
        remember(due);
        if (!known) {
            follow(due);
        }
        planner.seekFrom(allocation.getSoughtFromEpoch());
    }

    /** Neither a revision, nor an epoch that carries a target on, nor a repeat that holds a setpoint. */
    private boolean isNewValue(Allocation next) {
        boolean newTarget = next.getSeq() != newest.getSeq() || (next.getRevision() == 0 && next.getKeptMs() == 0);
        return next.getSetpointId() != newest.getSetpointId()
                || next.getOrder().getNumber() != newest.getOrder().getNumber()
                || (next.getSetpointId() <= Offer.UNKNOWN_ORIGIN && newTarget);
    }

    /** The latest that the newest revision can have been proposed. */
    public long proposedByMillis() {
        return proposedByMillis;
    }

    /** False if it can have been any time before that. */
    public boolean isProposalDated() {
        return proposalDated;
    }

    /** False if it can have been well before that. */
    public boolean isProposalCloselyDated() {
        return proposalCloselyDated;
    }

    /** See {@code LastTarget}. */
    public long loggedForMillis(long nowMillis) {
        return due == null ? PeerClock.UNBOUNDED_MILLIS : nowMillis - loggedByMillis;
    }

    /** A process that has just started learns its peers' clocks only after it has read their entries. */
    public void tick(long nowMillis) {
        if (due != null && !due.isDated()) {
            due = due.narrowedBy(peerTimes.of(newest, nowMillis));
            remember(due);
            follow(due);
        }
    }

    private void remember(DueTime since) {
        if (since.isDated()) {
            dueMillisByEpoch.put(newest.getEpoch(), since.earliestMillis());
        }
        if (dueMillisByEpoch.size() > MAX_DATED) {
            dueMillisByEpoch.pollFirstEntry();
        }
    }

    private void follow(DueTime since) {
        if (since.isDated() && !isOvertaken()) {
            aim(
                    newest,
                    Timeline.aim(state.last()),
                    since.latestMillis() - Timeline.carriedMillis(state.settings(), state.last()));
        }
    }

    /**
     * Aims the planner by the log alone again. A proposal that was turned down, or whose term is over, may lose its epoch to
     * another target. If it is committed after all, it is followed like any other leader's.
     */
    public void withdrawProposal() {
        planner.withdrawAimsAfter(newest.getEpoch());
        if (due != null) {
            follow(due);
        }
    }

    /** By the log. Only a coordinator that can commit moves it on. */
    public TargetState state() {
        return TargetState.of(state.last());
    }

    public boolean isOvertaken() {
        return state() instanceof TargetState.Overtaken;
    }

    /** Its age is known, and no newer one has overtaken it. */
    public boolean mayFollow() {
        return dueMillis().isPresent() && !isOvertaken();
    }

    /** The earliest that the newest epoch can have been due. Empty for one that may be days old, which is not followed. */
    public OptionalLong dueMillis() {
        return due != null && due.isDated() ? OptionalLong.of(due.earliestMillis()) : OptionalLong.empty();
    }

    /** The same for any recent epoch that is committed. */
    public OptionalLong dueMillis(long epoch) {
        Long dueMillis = dueMillisByEpoch.get(epoch);
        return dueMillis == null ? OptionalLong.empty() : OptionalLong.of(dueMillis);
    }

    /** Whether the pool may have had an epoch by then. */
    public boolean anyDueBy(long atMillis) {
        return firstDueMillis <= atMillis;
    }

    /** The part of the operator's target that the planner is aimed at. */
    public long aimedWatts() {
        return planner.aimed().aim().targetWatts();
    }

    /** How much more the planner is aimed at than the log has committed. */
    public long proposedWatts() {
        return planner.aimed().epoch() > state.last().getEpoch()
                ? planner.aimed().aim().watts() - Timeline.aim(state.last()).watts()
                : 0;
    }

    /** When the operator's target was due at the earliest. It is older if that epoch only carries it on. */
    public OptionalLong targetDueMillis() {
        return dueMillis().isPresent() && state.hasHadTarget()
                ? OptionalLong.of(dueMillis().getAsLong() - newest.getKeptMs())
                : OptionalLong.empty();
    }

    /** How old the operator's target is at least. */
    public long leastAgeMillis(long nowMillis) {
        return due == null ? 0 : nowMillis - due.latestMillis() + newest.getKeptMs();
    }

    /** The same, or once it has run out, the time since its ramp ended. That is negative until then. */
    public long steadyForMillis(long nowMillis) {
        if (!hasRunOut(nowMillis)) {
            return leastAgeMillis(nowMillis);
        }
        // A cut of the keep puts the ramp in the past, though the pool leaves the target only now.
        long woundDownMillis = Pools.woundDownAfterMillis(Timeline.settingsFor(state.settings(), state.last()));
        return Math.min(leastAgeMillis(nowMillis) - woundDownMillis, nowMillis - endedMillis);
    }

    /** No new target has come in time, or the pool has given this one up. */
    public boolean hasRunOut(long nowMillis) {
        return state().hasRunOut()
                || leastAgeMillis(nowMillis) > state.settings().getKeepTargetMs();
    }

    /** The operator still counts on it, also if the pool has given it up before its time. */
    public boolean isAsked(long nowMillis) {
        long ageMillis = leastAgeMillis(nowMillis);
        return ageMillis <= state.settings().getKeepTargetMs() && Timeline.mayStillBeAsked(state.last(), ageMillis);
    }

    /** The coordinator is steering to all of it. */
    public boolean isFollowed(long nowMillis) {
        return dueMillis().isPresent() && state() instanceof TargetState.Following && !hasRunOut(nowMillis);
    }

    /**
     * Whether the planner's corridor at this time still reaches back to the former target, though the deadline may have
     * passed. An entry of a process that is gone can seem as young as its arrival.
     */
    public boolean wasCorridorTooWide(long atMillis) {
        int deadlineMillis = state.settings().getDeadlineMs();
        return due != null
                && planner.aimed().epoch() == newest.getEpoch()
                && atMillis < planner.aimed().dueMillis() + deadlineMillis
                && atMillis > due.earliestMillis() + deadlineMillis + DueTime.CLOSE_MILLIS;
    }

    /** Says whether the aim changed. */
    public boolean aim(AllocationOrBuilder revision, Aim aim, long targetDueMillis) {
        boolean changes = revision.getEpoch() != planner.aimed().epoch()
                || !aim.equals(planner.aimed().aim());
        if (changes) {
            planner.aim(revision.getEpoch(), aim, targetDueMillis);
        }
        planner.seekFrom(revision.getSoughtFromEpoch());
        return changes;
    }
}
