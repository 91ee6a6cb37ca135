package tidewell.planner.figures;

import java.time.Duration;
import tidewell.planner.model.Figures;
import tidewell.protocol.Award;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.log.PoolSettings;

/**
 * The power to trade for one quarter-hour, so that a pool stays able to deliver both ways. It is positive for a sale,
 * and stands in place of whatever is scheduled for then. See journal/decisions/energy-schedule.md.
 */
public record Proposal(long fromSecond, long watts) {
    /** Beyond this, the present charge says too little. */
    public static final int MAX_NOTICE_MINUTES = 240;

    /** The pool is brought back over this time. Quicker would trade back and forth. */
    private static final double HORIZON_HOURS = 1;

    /** Nothing is traded to remove a surplus of up to this share of the pool's energy, since targets often do that. */
    private static final double TOLERATED_SHARE = 0.1;

    /** Trade and award together take no more of the usable power. Keeping within firm power let pools run full. */
    private static final double TRADABLE_SHARE = 0.9;

    private static final double HOUR_SECONDS = 3_600;
    private static final int LOT_WATTS = 1_000;

    /**
     * What the units have and do, whatever is scheduled.
     *
     * @param drainWatts what they discharge for their owners, and have lately for targets
     */
    public record Stock(
            long upWattHours, long downWattHours, long usableUpWatts, long usableDownWatts, long drainWatts) {
        /** From figures that are {@linkplain BesideSchedule beside} this scheduled power. */
        public static Stock of(Figures figures, long scheduledWatts, long meanTargetWatts) {
            return new Stock(
                    figures.up().energyWattHours(),
                    figures.down().energyWattHours(),
                    figures.up().usableWatts() + scheduledWatts,
                    figures.down().usableWatts() - scheduledWatts,
                    figures.baselineWatts() - scheduledWatts + meanTargetWatts);
        }
    }

    /** For the first quarter-hour that begins after the notice. The drain is expected to go on. */
    public static Proposal next(PoolSettings pool, Stock stock, long nowSecond, Duration notice) {
        long fromSecond = Math.ceilDiv(nowSecond + notice.toSeconds(), Award.QUARTER_SECONDS) * Award.QUARTER_SECONDS;
        double waitHours = (fromSecond - nowSecond) / HOUR_SECONDS;
        double surplusWattHours = (stock.upWattHours - stock.downWattHours) / 2.0
                - EnergySchedule.meanWatts(pool, nowSecond * 1_000, fromSecond * 1_000) * waitHours
                - stock.drainWatts * (waitHours + HORIZON_HOURS);
        double toleratedWattHours = TOLERATED_SHARE * (stock.upWattHours + stock.downWattHours);
        double watts = (surplusWattHours - Math.clamp(surplusWattHours, -toleratedWattHours, toleratedWattHours))
                / HORIZON_HOURS;
        Award award = Award.at(pool, fromSecond);
        double affordableWatts = Math.clamp(
                watts,
                -Math.clamp(TRADABLE_SHARE * stock.usableDownWatts - award.downWatts(), 0, (double) pool.getSoldW()),
                Math.clamp(TRADABLE_SHARE * stock.usableUpWatts - award.upWatts(), 0, (double) pool.getSoldW()));
        return new Proposal(fromSecond, ((long) (affordableWatts / LOT_WATTS)) * LOT_WATTS);
    }

    public long untilSecond() {
        return fromSecond + Award.QUARTER_SECONDS;
    }
}
