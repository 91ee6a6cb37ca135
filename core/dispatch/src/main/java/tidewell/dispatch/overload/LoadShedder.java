package tidewell.dispatch.overload;

import java.util.Collections;
import java.util.function.Supplier;
import tidewell.dispatch.host.Attempt;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.overload.CpuStrain.Work;
import tidewell.dispatch.state.PoolState;
import tidewell.planner.model.Hindrance;
import tidewell.protocol.Orders;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Setpoints;

/** How one replica does with fewer reports and revisions, while its node's {@link CpuStrain} sheds them or it is behind with its reports. */
public final class LoadShedder {
    private static final int QUICKEST_PACE_MILLIS = 500;
    /** Any slower, and a target could not be proved by its deadline. */
    private static final int PROVING_PACE_MILLIS = 2_000;
    /** A unit still acknowledges each new setpoint at once. */
    private static final int SLOWEST_PACE_MILLIS = 4_000;

    /** A shard's grants are counted from its news, which must not wait much longer. */
    private static final int LONGEST_REST_MILLIS = 250;

    private static final int REVISION_GAP_MILLIS = 900;
    // The processor is kept for a target from this long before it is due, until this long after.
    private static final int KEPT_BEFORE_MILLIS = 500;
    private static final int KEPT_AFTER_MILLIS = 1_200;
    /** A pool that was set aside has had its next target by then, and so does not go back to an old one. */
    private static final int RETURNING_MILLIS = 8_000;

    private final Supplier<CpuStrain> strain;
    private final TriageTurn turn;
    private final ReadThrough readThrough = new ReadThrough();
    private final TargetReplacement replacement =
            new TargetReplacement(this::isPoolStarved, nowMillis -> sheds(Work.REVISIONS, nowMillis));
    private long restEndsMillis = Long.MIN_VALUE;
    private long revisedMillis = Long.MIN_VALUE;
    private long peerStarvedMillis = Long.MIN_VALUE;

    public LoadShedder(Supplier<CpuStrain> strain, TriageTurn turn) {
        this.turn = turn;
        this.strain = strain;
    }

    public boolean sheds(Work work, long nowMillis) {
        return isInTriage(nowMillis)
                || strain.get().sheds(work, nowMillis)
                || (work != Work.REVISIONS && (relievesAPeer(nowMillis) || readThrough.isBehind(nowMillis)));
    }

    private boolean isInTriage(long nowMillis) {
        return turn.othersAreSetAside() || turn.wasSetAsideWithin(RETURNING_MILLIS, nowMillis);
    }

    /** A peer has no say in the reports that starve it. If this node has room, though, the pool can do without that peer. */
    private boolean relievesAPeer(long nowMillis) {
        return nowMillis < peerStarvedMillis + ReadThrough.STALE_MILLIS
                && strain.get().sheds(Work.READING, nowMillis);
    }

    /** What this replica tells its peers. */
    public boolean isStarved(long nowMillis) {
        return strain.get().isStarved(nowMillis) || turn.othersAreSetAside();
    }

    /** Whether its own node starves the pool, or a peer's. */
    public boolean isPoolStarved(long nowMillis) {
        return isInTriage(nowMillis) || strain.get().isStarved(nowMillis) || relievesAPeer(nowMillis);
    }

    public TriageTurn turn() {
        return turn;
    }

    public void peerIsStarved(long nowMillis) {
        peerStarvedMillis = nowMillis;
    }

    /** Passes over what a node with any processor would refuse. */
    public void offered(Attempt attempt, PoolState pool, long nowMillis) {
        if (attempt.order().isEmpty()
                && !Orders.overrides(pool.order())
                && Offer.absurdity(attempt.targetWatts(), pool.settings()).isEmpty()) {
            offered(attempt.seq(), nowMillis);
        }
    }

    /** Whether or not it is accepted. */
    public void offered(long seq, long nowMillis) {
        replacement.offered(seq, nowMillis);
        turn.offered(seq, nowMillis);
    }

    /** If so, a target that runs out does not show that the operator is silent. */
    public boolean turnsTargetsAway(Allocation last, long nowMillis) {
        return turn.wasSetAsideWithin(RETURNING_MILLIS, nowMillis) || replacement.isKnown(last, nowMillis);
    }

    public TargetReplacement replacement() {
        return replacement;
    }

    public ReadThrough readThrough() {
        return readThrough;
    }

    /** Once a tick has taken the reports that waited. */
    public Hindrance reportsTaken(long nowMillis) {
        readThrough.tick(sheds(Work.READING, nowMillis), nowMillis);
        return new Hindrance(
                readThrough.millis(),
                sheds(Work.READING, nowMillis),
                isPoolStarved(nowMillis),
                revisionGapMillis(nowMillis));
    }

    /** Reports have gone unread for so long that nothing may be planned. */
    public boolean isPictureStale(long nowMillis) {
        return turn.takesNoTarget(nowMillis) || (isPoolStarved(nowMillis) && readThrough.isStale(nowMillis));
    }

    /** The least time between two reports of a unit that the planner is to hear, or 0. */
    public int reportGapMillis(long nowMillis) {
        if (sheds(Work.REVISIONS, nowMillis) || strain.get().isBehind(nowMillis)) {
            return SLOWEST_PACE_MILLIS;
        }
        if (isPoolStarved(nowMillis)) {
            return PROVING_PACE_MILLIS;
        }
        return sheds(Work.REPORTS, nowMillis) ? 2 * QUICKEST_PACE_MILLIS : 0;
    }

    /** Work that walks all units is followed by twice as long for reports, or a slow tick would run into the next. */
    public void worked(long fromMillis, long toMillis) {
        restEndsMillis =
                Math.max(restEndsMillis, toMillis + Math.min(2 * (toMillis - fromMillis), LONGEST_REST_MILLIS));
    }

    public boolean wantsRest(long nowMillis) {
        return sheds(Work.REPORTS, nowMillis) && nowMillis < restEndsMillis;
    }

    private int revisionGapMillis(long nowMillis) {
        return sheds(Work.REVISIONS, nowMillis) ? REVISION_GAP_MILLIS : 0;
    }

    /** A revision that is close to the next target would hold that up, and be replaced before it had any effect. */
    public boolean putsOffRevision(long nextTargetMillis, boolean sparseTicks, long nowMillis) {
        boolean nearTarget =
                nowMillis > nextTargetMillis - KEPT_BEFORE_MILLIS && nowMillis < nextTargetMillis + KEPT_AFTER_MILLIS;
        return sheds(Work.REVISIONS, nowMillis)
                && (nearTarget || (!sparseTicks && nowMillis < revisedMillis + REVISION_GAP_MILLIS));
    }

    /** Takes note of a revision, and gives its setpoints with the paces that the node can afford. */
    public Setpoints revised(Setpoints planned, long nowMillis) {
        revisedMillis = nowMillis;
        int gapMillis = reportGapMillis(nowMillis);
        if (gapMillis == 0) {
            return planned;
        }
        var paced = planned.toBuilder();
        paced.addAllPaceMs(Collections.nCopies(planned.getSlotsCount() - planned.getPaceMsCount(), 0));
        for (int i = 0; i < paced.getPaceMsCount(); i++) {
            int paceMillis = paced.getPaceMs(i);
            paced.setPaceMs(
                    i,
                    Math.max(
                            paceMillis,
                            Math.clamp(2L * paceMillis, gapMillis, Math.max(gapMillis, PROVING_PACE_MILLIS))));
        }
        return paced.build();
    }
}
