package tidewell.planner.verdict;

import java.util.stream.LongStream;
import tidewell.planner.model.CorridorStanding;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.Proof;
import tidewell.planner.model.ShortfallSize;
import tidewell.planner.model.StrayPower;
import tidewell.planner.survey.RecentTargets;

/** Judges the pool's power against the corridor, however old its target is. */
final class CorridorLapses {
    /** The estimate must be off for this long. A correction takes nearly as long to show. */
    static final int OFF_MILLIS = 1_500;

    /** Units that report seldom are missed late. So a pool that is dark waits no longer than this after the first were. */
    private static final int DARK_MILLIS = 1_300;
    /** The counters' hindsight is asked about the time from so long ago, which leaves time to tell of a lapse. */
    private static final int HINDSIGHT_MILLIS = 3_000;
    /** Hindsight knows nothing of how silent units run down, which takes this long after their holds. */
    private static final int RUN_DOWN_MILLIS = 5_000;
    /** Readings that rule the corridor out must do so for this long. */
    private static final int RULED_OUT_MILLIS = 1_000;

    /** Older readings say too little of the present. */
    private static final int LATEST_READING_MILLIS = 8_000;

    private static final long ON_TRACK = Long.MAX_VALUE;

    private final Corridor corridor;
    private long offSinceMillis = ON_TRACK;
    private long silentSinceMillis = ON_TRACK;
    private long silentUntilMillis = Long.MIN_VALUE;

    CorridorLapses(Corridor corridor) {
        this.corridor = corridor;
    }

    /** Power is off if either estimate is outside the corridor, or stray power may take it there, or the units that answer cannot give the target. */
    void see(long nowMillis, Estimate estimate, TargetSupply supply) {
        boolean off = corridor.wayBack(estimate.watts()[0], nowMillis) != 0
                || corridor.wayBack(estimate.watts()[0] + estimate.leanWatts(), nowMillis) != 0
                || corridor.wayBack(estimate.withoutSilentWatts()[0], nowMillis) != 0
                || mayStrayOutside(estimate, nowMillis)
                || corridor.isOutlastedBy(estimate.stray().lastingWatts())
                || isUnanswered(supply);
        offSinceMillis = off ? Math.min(offSinceMillis, nowMillis) : ON_TRACK;
        boolean silent =
                Math.abs((double) supply.sums().heldWatts()) > supply.target().bandWatts || isUnanswered(supply);
        silentSinceMillis = silent ? Math.min(silentSinceMillis, nowMillis) : ON_TRACK;
        silentUntilMillis = silent ? nowMillis : silentUntilMillis;
        if (isDark(supply) && silentSinceMillis <= nowMillis - DARK_MILLIS) {
            offSinceMillis = Math.min(offSinceMillis, nowMillis - OFF_MILLIS);
        }
    }

    private boolean mayStrayOutside(Estimate estimate, long nowMillis) {
        return corridor.wayBack(estimate.watts()[0] + estimate.stray().upWatts(), nowMillis) != 0
                || corridor.wayBack(estimate.watts()[0] - estimate.stray().downWatts(), nowMillis) != 0;
    }

    private boolean isDark(TargetSupply supply) {
        return isUnanswered(supply) && supply.unansweredWatts() > Math.abs(supply.target().watts) / 2;
    }

    private boolean isUnanswered(TargetSupply supply) {
        return supply.unansweredWatts() > supply.target().bandWatts && !corridor.isWindingDown();
    }

    CorridorStanding standing(long nowMillis, Proof proof, Estimate estimate, TargetSupply supply) {
        long insideMillis = corridor.insideMillis(proof);
        boolean off = offSinceMillis <= nowMillis - OFF_MILLIS;
        Outlook outlook = off
                ? offTrack(nowMillis, proof, estimate, supply, insideMillis)
                : onTrack(nowMillis, proof, estimate, supply);
        return new CorridorStanding(
                insideMillis,
                outlook,
                offSinceMillis != ON_TRACK,
                isDark(supply),
                isDark(supply) && !off ? offTrack(nowMillis, proof, estimate, supply, insideMillis) : outlook);
    }

    private Outlook onTrack(long nowMillis, Proof proof, Estimate estimate, TargetSupply supply) {
        ShortfallSize size = ShortfallSizes.now(supply.target().watts - estimate.watts()[0], nowMillis, proof, supply);
        return wasCountedOutside(nowMillis, proof, estimate, supply.target())
                ? new Outlook.Unconfirmed(size, "by the energy counters, the pool has not kept to its target", false)
                : new Outlook.Unconfirmed(size, Verdicts.ON_TRACK, true);
    }

    private Outlook offTrack(long nowMillis, Proof proof, Estimate estimate, TargetSupply supply, long insideMillis) {
        RecentTargets.Target target = supply.target();
        double watts = estimate.watts()[0];
        double missingWatts = target.watts - watts;
        int wayBack = corridor.wayBack(watts, nowMillis - RULED_OUT_MILLIS);
        // Where readings that are set aside would make up most of the lack, the estimate is no size for a short.
        boolean sized =
                (wayBack > 0 ? estimate.stray().downWatts() : estimate.stray().upWatts())
                        <= Math.max(target.bandWatts, Math.abs(missingWatts));
        if (supply.isBeyondRated()
                || (wayBack == supply.sign() && supply.isBeyondAll())
                || (wayBack != 0 && sized && wasLastReadOutside(proof, wayBack, insideMillis))) {
            // The estimate of a pool that is steered blind has its silent units follow.
            double lackWatts = ShortfallSize.larger(
                    unreportedWatts(missingWatts, target, proof),
                    isDark(supply) ? supply.sign() * Math.max(0, supply.unansweredWatts()) : 0);
            return new Outlook.Shortfall(
                    ShortfallSizes.now(lackWatts, nowMillis, proof, supply),
                    supply.causeOr("the units are not keeping to the target"));
        }
        double lastingWatts = estimate.stray().lastingWatts();
        if (corridor.isOutlastedBy(lastingWatts)) {
            return new Outlook.Unconfirmed(
                    ShortfallSizes.now(ShortfallSize.larger(missingWatts, -lastingWatts), nowMillis, proof, supply),
                    StrayPower.CAUSE,
                    false);
        }
        String cause = corridor.wayBack(watts, nowMillis) != 0
                ? "by the estimate, the pool is not keeping to its target"
                : mayStrayOutside(estimate, nowMillis) ? StrayPower.CAUSE : supply.doubt();
        double strayWatts = ShortfallSize.larger(
                missingWatts - estimate.stray().upWatts(),
                missingWatts + estimate.stray().downWatts());
        double doubtWatts = ShortfallSize.larger(strayWatts, target.watts - estimate.withoutSilentWatts()[0]);
        return isUnanswered(supply)
                ? new Outlook.Unconfirmed(
                        ShortfallSizes.now(
                                ShortfallSize.larger(doubtWatts, supply.sign() * supply.unansweredWatts()),
                                nowMillis,
                                proof,
                                supply),
                        supply.cause(),
                        false)
                : new Outlook.Unconfirmed(ShortfallSizes.now(doubtWatts, nowMillis, proof, supply), cause, false);
    }

    /** Steering keeps the estimate on the target, also while it is wrong. So hindsight stands until power is surely back. */
    private boolean wasCountedOutside(long nowMillis, Proof proof, Estimate estimate, RecentTargets.Target target) {
        long sinceMillis = nowMillis - HINDSIGHT_MILLIS;
        Proof.Extremes counted = proof.counted(sinceMillis, sinceMillis + OFF_MILLIS);
        int wayBack = corridor.wayBack(counted.lowWatts(), sinceMillis);
        double doubtedWatts = estimate.watts()[0] - wayBack * (estimate.doubtWatts() + target.bandWatts);
        return wayBack != 0
                && sinceMillis > silentUntilMillis + RUN_DOWN_MILLIS
                && wayBack == corridor.wayBack(counted.highWatts(), sinceMillis)
                && wayBack == corridor.wayBack(doubtedWatts, nowMillis);
    }

    /** A pool that is short tries units that have failed again. So what it lacks shrinks only as they report. */
    private static double unreportedWatts(double missingWatts, RecentTargets.Target target, Proof proof) {
        Proof.Extremes counted = proof.counted(proof.endMillis(), proof.endMillis());
        return missingWatts > 0
                ? Math.max(missingWatts, target.watts - counted.lowWatts())
                : Math.min(missingWatts, target.watts - counted.highWatts());
    }

    /** Late meters never rule out the newest second. It is enough that they have done so since their last proof. */
    private boolean wasLastReadOutside(Proof proof, int wayBack, long insideMillis) {
        long sinceMillis = Math.max(insideMillis, proof.endMillis() - LATEST_READING_MILLIS) + RULED_OUT_MILLIS;
        return LongStream.iterate(
                        proof.endMillis(), millis -> millis >= sinceMillis, millis -> millis - Proof.TICK_MILLIS)
                .anyMatch(millis -> {
                    Proof.Extremes possible = proof.possible(millis - RULED_OUT_MILLIS, millis);
                    double edgeWatts = corridor.edgeWatts(-wayBack, millis - RULED_OUT_MILLIS);
                    return wayBack > 0 ? possible.highWatts() < edgeWatts : possible.lowWatts() > edgeWatts;
                });
    }
}
