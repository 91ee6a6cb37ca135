package tidewell.settlement.series;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.statement.Edition;
import tidewell.settlement.statement.Quarters;
import tidewell.settlement.wire.Page;
import tidewell.settlement.wire.PagePlace;

/**
 * Which quarter-hours get a page now. A page is the series as it was worked out once, so that no reader has to go through
 * the units' rows. One that is lost before it is sealed is only worked out again.
 */
public final class QuarterSettling {
    /** Nearly all records of a quarter-hour are in by so long after its end. */
    private static final int RIPE_SECONDS = 180;

    /** No older quarter-hour is settled. */
    public static final int OLDEST_SECONDS = 26 * 3_600;

    /** So a segment from this long after a quarter-hour knows where its last page is. */
    static final int FILED_WITHIN_SECONDS = OLDEST_SECONDS + 3_600;

    /** Bounds the work of one turn, and the size of a cut. */
    public static final int MOST_PAGES = 4;

    /** With more of its commands unheard, a quarter-hour is settled again at 16 times its age: after 48 minutes, and 13 hours. */
    private static final double UNHEARD_SHARE = 0.001;

    private static final int AGE_RATIO = 16;

    /** One thread settles so many full shards in about a third of a quarter-hour. */
    private static final int LOGS_PER_THREAD = 12;

    private static final int CORES_PER_THREAD = 4;

    private QuarterSettling() {}

    /** The end of the newest quarter-hour that may be settled. */
    public static long ripeUntil(long nowSecond) {
        return Math.floorDiv(nowSecond - RIPE_SECONDS, Quarters.SECONDS) * Quarters.SECONDS;
    }

    /** Newest first. */
    public static List<Page> pagesDue(PoolRecord record, long nowSecond) throws IOException {
        int spare = Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD);
        return pagesDue(
                record, nowSecond, Math.min(spare, Math.ceilDiv(record.logs().size(), LOGS_PER_THREAD)));
    }

    /** The number of threads changes no figure. */
    public static List<Page> pagesDue(PoolRecord record, long nowSecond, int threads) throws IOException {
        var calendar = new Calendar(record.own());
        Map<Long, PagePlace> places = calendar.places(nowSecond, nowSecond);
        var pages = new ArrayList<Page>();
        long newest = ripeUntil(nowSecond) - Quarters.SECONDS;
        for (long from = newest;
                from > nowSecond - OLDEST_SECONDS && pages.size() < MOST_PAGES;
                from -= Quarters.SECONDS) {
            PagePlace place = places.get(from);
            if (place == null ? calendar.touches(from) : place.hasAgainS() && place.getAgainS() <= nowSecond) {
                var reckoning = new SeriesReckoning(record, from, 1).on(threads);
                Page.Builder page = reckoning.ofPool(true, Edition.CURRENT).page();
                if (reckoning.unheardShare() > UNHEARD_SHARE) {
                    page.setAgainS(from + Quarters.SECONDS + AGE_RATIO * (newest - from + RIPE_SECONDS));
                }
                pages.add(page.build());
            }
        }
        return pages;
    }
}
