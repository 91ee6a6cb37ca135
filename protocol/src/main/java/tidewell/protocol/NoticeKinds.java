package tidewell.protocol;

import tidewell.protocol.log.Notice;

/** Tells warnings from good news, which is never logged, and which only the stream of verdicts carries. */
public final class NoticeKinds {
    private NoticeKinds() {}

    public static boolean isGoodNews(Notice.Kind kind) {
        return kind == Notice.Kind.MET || kind == Notice.Kind.RESTORED;
    }
}
