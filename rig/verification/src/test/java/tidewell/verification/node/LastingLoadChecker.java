package tidewell.verification.node;

import java.util.List;
import java.util.function.LongSupplier;
import tidewell.verification.world.Check;
import tidewell.verification.world.Timeline;

/** Holds true power against bounds, aims and verdicts from now on. An alarm excuses nothing. */
final class LastingLoadChecker {
    private static final int LOOK_MILLIS = 100;

    /** The longest deadline that a pool has here. */
    private static final int BORNE_MILLIS = 6_000;

    private final Town town;
    private final Timeline timeline;
    private final int sign;

    /** @param sign of every target */
    LastingLoadChecker(Town town, int sign) {
        this.town = town;
        this.sign = sign;
        timeline = town.timeline;
        for (Books books : town.pools.values()) {
            watch(Check.NO_DOUBLE_DELIVERY, books.name + " is beyond its aim", () -> watts(books) - mostWatts(books));
            watch(Check.NO_DOUBLE_DELIVERY, books.name + " is against its aim", () -> -watts(books) - 3_000);
        }
    }

    /** The list may grow. */
    void holdTo(String name, List<Home> homes, long boundWatts) {
        watch(
                Check.WITHIN_LIMITS,
                name + " is over its bound",
                () -> sign * homes.stream().mapToLong(Home::watts).sum() - boundWatts * 103 / 100);
    }

    private long watts(Books books) {
        return sign * books.power(timeline.nowMicros(), timeline.nowMicros()).getMax();
    }

    /** The band's edge of the furthest target that the pool may still follow. One that it has missed leaves the last in force. */
    private long mostWatts(Books books) {
        long watts = 0;
        for (Books.Asked target : books.targets.reversed()) {
            watts = Math.max(watts, sign * target.watts);
            if (target.acceptedMicros < timeline.nowMicros()) {
                break;
            }
        }
        return watts + Math.round(books.widestBandWatts(watts));
    }

    private void watch(Check check, String what, LongSupplier excessWatts) {
        int[] overMillis = {0};
        timeline.every(LOOK_MILLIS, () -> {
            long watts = excessWatts.getAsLong();
            overMillis[0] = watts > 0 ? overMillis[0] + LOOK_MILLIS : 0;
            timeline.require(
                    overMillis[0] != BORNE_MILLIS + LOOK_MILLIS, check, "%s for over a deadline, by %d W", what, watts);
        });
    }

    void checkVerdicts() {
        for (Books books : town.pools.values()) {
            for (Books.Told told : books.notices) {
                if (told.kind().equals("met") && told.seq() != null) {
                    Books.Asked target = books.targets.get(Math.toIntExact(told.seq()));
                    town.count("targets said to be met");
                    timeline.require(
                            books.touches(
                                    target,
                                    0,
                                    target.dueMicros,
                                    books.deadlineMicros(target) + NoticeChecker.WAY_MICROS),
                            Check.TRUE_NOTICES,
                            "%s: %s was said to be met, and power was %s",
                            books.name,
                            target,
                            books.power(target.dueMicros, books.deadlineMicros(target)));
                }
            }
        }
    }
}
