package tidewell.desk.record.http;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Holds all queries together to a fifth of the time, while their node is short of processor. Any thread may use it. */
public final class QueryPace {
    public static final QueryPace FULL = new QueryPace(() -> 0, () -> false);

    private static final int REST_PER_WORK = 4;
    private static final long LONGEST_REST_MILLIS = 5_000;

    private final LongSupplier clockMillis;
    private final BooleanSupplier givesWay;
    private long restEndsMillis = Long.MIN_VALUE;

    public QueryPace(LongSupplier clockMillis, BooleanSupplier givesWay) {
        this.clockMillis = clockMillis;
        this.givesWay = givesWay;
    }

    /** Waits until work may begin, and says when that was. */
    long begin() throws InterruptedException {
        long restMillis = restMillis();
        if (restMillis > 0) {
            Thread.sleep(restMillis);
        }
        return clockMillis.getAsLong();
    }

    synchronized long restMillis() {
        long nowMillis = clockMillis.getAsLong();
        return Math.max(restEndsMillis, nowMillis) - nowMillis;
    }

    synchronized void workedSince(long begunMillis) {
        if (givesWay.getAsBoolean()) {
            long nowMillis = clockMillis.getAsLong();
            restEndsMillis =
                    nowMillis + Math.min(restMillis() + REST_PER_WORK * (nowMillis - begunMillis), LONGEST_REST_MILLIS);
        }
    }
}
