package tidewell.dashboard;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** A notice, as the page shows it. */
public record NoticeView(
        String pool, long epoch, String kind, boolean awaitingMeters, long watts, String cause, long ageMs) {
    private static final int KEPT_FOR_EACH_POOL = 3;

    /**
     * The first of these, and the first few of each pool, which a busy pool must not push out. Of those that tell the same,
     * as replicas and reminders do, only the first counts.
     */
    static List<NoticeView> newest(Stream<NoticeView> newestFirst, int most) {
        var told = new HashSet<List<Object>>();
        var countByPool = new HashMap<String, Integer>();
        var kept = new ArrayList<NoticeView>();
        newestFirst.forEachOrdered(notice -> {
            if (told.add(List.of(notice.pool, notice.epoch, notice.kind, notice.awaitingMeters))
                    && (countByPool.merge(notice.pool, 1, Integer::sum) <= KEPT_FOR_EACH_POOL || kept.size() < most)) {
                kept.add(notice);
            }
        });
        return kept;
    }

    static NoticeView of(Site.Heard heard) {
        var notice = heard.notice();
        return new NoticeView(
                heard.pool(),
                notice.getEpoch(),
                notice.getKind().name().toLowerCase(Locale.ROOT),
                notice.getAwaitingMeters(),
                notice.getWatts(),
                notice.getCause(),
                heard.ageMillis());
    }
}
