package tidewell.dispatch.status;

import java.util.Optional;
import tidewell.dispatch.wire.Alarm;

/** A pool at the edge of its cover crosses it with each unit that comes or goes. So such trouble shows at once, and ends only once it is clearly over. */
public final class LingeringLack {
    /** Cover with this much to spare ends a lack at once. */
    private static final double CLEAR_SHARE = 0.1;

    private static final int LACK_MILLIS = 60_000;
    private static final int SPENDING_MILLIS = 10_000;

    /**
     * What a status goes on showing, though its figures no longer do.
     *
     * @param spentReserveWatts the last amount that was over the band, or 0
     * @param alarmNeedsAPerson the alarm that stands has done so before, and so does until it ends
     */
    public record Troubles(
            Optional<LackOfCover> up, Optional<LackOfCover> down, long spentReserveWatts, boolean alarmNeedsAPerson) {
        public static final Troubles NONE = new Troubles(Optional.empty(), Optional.empty(), 0, false);
    }

    private static final class Way {
        private Optional<LackOfCover> held = Optional.empty();
        private long seenMillis;

        Optional<LackOfCover> after(PoolStatus bare, int sign, long nowMillis) {
            Optional<LackOfCover> now = bare.lack(sign);
            Optional<LackOfCover> near = bare.lackOf(sign, 1 + CLEAR_SHARE);
            if (weight(now) >= weight(held) || weight(near) < weight(held) || nowMillis - seenMillis > LACK_MILLIS) {
                held = now;
                seenMillis = nowMillis;
            } else if (weight(near) == weight(held)) {
                // What it lacked may be ample by now, and something else be at the edge.
                held = near;
            }
            return held;
        }

        private static int weight(Optional<LackOfCover> lack) {
            return lack.map(kind -> kind == LackOfCover.UNTESTED ? 1 : 2).orElse(0);
        }
    }

    private final Way up = new Way();
    private final Way down = new Way();
    private long spendingUntilMillis = Long.MIN_VALUE;
    private long spentWatts;
    private Optional<Long> seriousAlarm = Optional.empty();

    LingeringLack() {}

    /** @param bare a status in which nothing lingers */
    Troubles after(PoolStatus bare, long nowMillis) {
        if (!bare.ready()) {
            return Troubles.NONE;
        }
        if (bare.isSpendingReserve()) {
            spendingUntilMillis = nowMillis + SPENDING_MILLIS;
            spentWatts = bare.spentReserveWatts();
        }
        Optional<Long> alarm = bare.alarm().map(Alarm::getId);
        seriousAlarm = alarm.equals(seriousAlarm) || Attention.alarmNeedsAPerson(bare) ? alarm : Optional.empty();
        return new Troubles(
                up.after(bare, 1, nowMillis),
                down.after(bare, -1, nowMillis),
                nowMillis < spendingUntilMillis ? spentWatts : 0,
                seriousAlarm.isPresent());
    }
}
