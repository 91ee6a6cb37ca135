package tidewell.protocol;

import tidewell.protocol.log.Notice;

/** Tells warnings from good news, which is never logged, and which only the stream of verdicts carries. */
public final class NoticeKinds {
    private NoticeKinds() {}

    public static boolean isGoodNews(Notice.Kind kind) {
        return kind == Notice.Kind.MET || kind == Notice.Kind.RESTORED || kind == Notice.Kind.UNPROVED;
    }

    public static boolean isAlarm(Notice notice) {
        return notice.getKind() == Notice.Kind.SHORT
                || (notice.getKind() == Notice.Kind.UNCONFIRMED && !notice.getAwaitingMeters());
    }
}
