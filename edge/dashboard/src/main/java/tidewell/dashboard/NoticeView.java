package tidewell.dashboard;

import java.util.Locale;

/** A notice, as the page shows it. */
public record NoticeView(String pool, long epoch, String kind, long watts, String cause, long ageMs) {
    static NoticeView of(Site.Heard heard) {
        var notice = heard.notice();
        return new NoticeView(
                heard.pool(),
                notice.getEpoch(),
                notice.getKind().name().toLowerCase(Locale.ROOT),
                notice.getWatts(),
                notice.getCause(),
                heard.ageMillis());
    }
}
