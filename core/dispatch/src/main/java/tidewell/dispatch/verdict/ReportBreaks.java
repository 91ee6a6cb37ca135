package tidewell.dispatch.verdict;

import java.util.function.LongPredicate;
import tidewell.dispatch.notices.NoticeWatchdog;
import tidewell.planner.model.Outlook;

/** When a replica last may have missed its units' reports: it started, stood still, was cut off or was behind. */
public final class ReportBreaks {
    /** A replica that stands still for this long has missed a report of each unit. Twice the gap of a resting one's ticks. */
    private static final int STANDSTILL_MILLIS = 800;

    private static final int CATCHING_UP_MILLIS = 30_000;

    private final LongPredicate hadEpochBy;
    private long wokeMillis;
    private long tickedMillis;
    private long lastMillis;
    private int idleMillis;

    /** @param hadEpochBy whether the pool may have had an epoch by a time */
    public ReportBreaks(long startedMillis, LongPredicate hadEpochBy) {
        this.hadEpochBy = hadEpochBy;
        wokeMillis = tickedMillis = lastMillis = startedMillis;
    }

    /**
     * @param inTouch it hears a majority, and is not behind
     * @param idleMillis the next tick is meant to be so much later than a resting replica's
     */
    public void tick(long nowMillis, boolean inTouch, int idleMillis) {
        lastMillis = inTouch ? lastMillis(nowMillis) : nowMillis;
        wokeMillis = wokeMillis(nowMillis);
        tickedMillis = nowMillis;
        this.idleMillis = idleMillis;
    }

    /** Some units were unheard until this time, for another reason. */
    public void missed(long untilMillis) {
        lastMillis = Math.max(lastMillis, untilMillis);
    }

    /** When it started, or last woke from a pause. */
    private long wokeMillis(long nowMillis) {
        return nowMillis - tickedMillis >= NoticeWatchdog.PAUSE_MILLIS ? nowMillis : wokeMillis;
    }

    /** It has too few readings of its own since then to know the power of a pool that was in service. */
    public boolean hasJustWoken(long nowMillis) {
        return hasWokenWithin(Outlook.FIRST_READINGS_MILLIS, nowMillis);
    }

    /** It has lately started or woken beside a pool that was in service, so its node may be busy with a backlog or cold code. */
    public boolean isCatchingUp(long nowMillis) {
        return hasWokenWithin(CATCHING_UP_MILLIS, nowMillis);
    }

    private boolean hasWokenWithin(long millis, long nowMillis) {
        return nowMillis < wokeMillis(nowMillis) + millis && hadEpochBy.test(wokeMillis(nowMillis));
    }

    public long lastMillis(long nowMillis) {
        return nowMillis - tickedMillis >= STANDSTILL_MILLIS + idleMillis ? nowMillis : lastMillis;
    }
}
