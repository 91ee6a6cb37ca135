package tidewell.planner.verdict;

import java.util.Optional;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.ShortfallSize;
import tidewell.planner.model.StrayPower;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;

/**
 * Judges a pool that has wound down. Nothing is asked of it, so it owes no proof. But power that its units still give, or
 * may give, is as unasked as ever. What idle units draw is not, since none is loaded to make up for that.
 */
public final class UnrestJudge {
    /** The last of slow units' power takes so long to die away, and needs no person. It gets marked notices. */
    private static final int TAIL_MILLIS = 30_000;

    /** The estimate of a tail can be off by half a band. */
    private static final double TOLD_TAIL_BANDS = 0.5;

    private static final String TAIL = "it is not known yet whether the last of the pool's power has died away";

    private static final long STILL = Long.MAX_VALUE;

    private long offSinceMillis = STILL;
    private long seenMillis = Long.MIN_VALUE;
    private boolean dyingAway;

    /** @param woundDownMillis when this planner last judged a pool that was not at rest */
    Optional<Outlook> outlook(PoolSettings pool, long nowMillis, long woundDownMillis, Aggregate sums) {
        double bandWatts = Pools.bandWatts(pool, 0);
        double tailWatts = woundDownMillis > nowMillis - TAIL_MILLIS ? Pools.bandWatts(pool, pool.getSoldW()) : 0;
        StrayPower stray = sums.stray();
        // Counters are read only under a command, and would show a draw a second time.
        double readWatts = ShortfallSize.larger(
                (double) Aggregate.at(sums.forecastWatts(), 0), (double) (stray.ownWatts() - stray.drawWatts()));
        double watts = Math.abs(readWatts) > tailWatts ? readWatts : 0;
        double givenWatts = beyondDraw(watts, stray);
        double worstWatts = ShortfallSize.larger(
                beyondDraw(watts + stray.upWatts(), stray), beyondDraw(watts - stray.downWatts(), stray));
        // Power that is off as the rest begins has had its time.
        long sinceMillis =
                seenMillis < nowMillis - CorridorLapses.OFF_MILLIS ? nowMillis - CorridorLapses.OFF_MILLIS : nowMillis;
        offSinceMillis = Math.abs(worstWatts) > bandWatts ? Math.min(offSinceMillis, sinceMillis) : STILL;
        dyingAway |= woundDownMillis > seenMillis;
        seenMillis = nowMillis;
        if (offSinceMillis > nowMillis - CorridorLapses.OFF_MILLIS) {
            dyingAway = tailWatts > 0
                    && Math.abs(beyondDraw(readWatts, stray)) > (dyingAway ? TOLD_TAIL_BANDS : 1) * bandWatts;
            return dyingAway
                    ? Optional.of(new Outlook.Unconfirmed(ShortfallSize.unbounded(-Math.round(readWatts)), TAIL, true))
                    : Optional.empty();
        }
        String cause =
                Math.abs(givenWatts) > bandWatts ? "the pool has wound down, and its units go on" : StrayPower.CAUSE;
        return Optional.of(new Outlook.Unconfirmed(ShortfallSize.unbounded(-Math.round(worstWatts)), cause, false));
    }

    /** A new planner gives no size until its readings count, and no all-clear until those would have raised an alarm. */
    public static Optional<Outlook> afterReadingFor(double millis, Optional<Outlook> found) {
        boolean sure = millis > Outlook.FIRST_READINGS_MILLIS + (found.isPresent() ? 0 : 2 * CorridorLapses.OFF_MILLIS);
        return sure ? found : Optional.of(Outlook.Unconfirmed.tooSoon(false));
    }

    private static double beyondDraw(double watts, StrayPower stray) {
        return watts - Math.clamp(watts, (double) -stray.drawWatts(), 0);
    }
}
