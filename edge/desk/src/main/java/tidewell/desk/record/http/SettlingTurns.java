package tidewell.desk.record.http;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import tidewell.protocol.Clock;
import tidewell.settlement.series.QuarterSettling;

/**
 * When each pool's quarter-hours are settled: just before its next segment ends, which then takes the pages along. So the
 * work is spread as the cuts are. Any thread may use it.
 */
final class SettlingTurns {
    private static final long BEFORE_MARK_MILLIS = 30_000;
    private static final long LONGEST_WAIT_SECONDS = 3_600;

    private final Clock clock;
    private final BooleanSupplier givesWay;

    /** By pool, the end of the newest quarter-hour that has had its turn. */
    private final Map<String, Long> settledUntil = new ConcurrentHashMap<>();

    /** A node that has just started has more urgent work than what was ripe before. */
    private final long ripeAtStart;

    SettlingTurns(Clock clock, BooleanSupplier givesWay) {
        this.clock = clock;
        this.givesWay = givesWay;
        ripeAtStart = ripeUntil();
    }

    boolean isDue(String pool, long millisUntilMark) {
        return millisUntilMark <= BEFORE_MARK_MILLIS && settledUntil(pool) != ripeUntil() && !mustWait(pool);
    }

    /** For a strained node, also in the middle of a turn. */
    boolean mustWait(String pool) {
        return Math.abs(ripeUntil() - settledUntil(pool)) < LONGEST_WAIT_SECONDS && givesWay.getAsBoolean();
    }

    /** Of a turn that began at this second. */
    void ended(String pool, long begunSecond) {
        settledUntil.put(pool, QuarterSettling.ripeUntil(begunSecond));
    }

    private long settledUntil(String pool) {
        return settledUntil.getOrDefault(pool, ripeAtStart);
    }

    private long ripeUntil() {
        return QuarterSettling.ripeUntil(clock.wallSeconds());
    }
}
