package tidewell.node.pool;

import java.util.List;
import java.util.function.BiConsumer;
import tidewell.protocol.Clock;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.log.Notice;

/**
 * The latest notices of all the pools that this process hosts, numbered from 1. Verdicts are those and the good news,
 * which is far commoner and must not push warnings out. Any thread may use it.
 */
public final class NoticeBoard {
    public static final int KEPT = 20_000;

    /** A notice, and when it came here. */
    public record Posted(long number, String pool, Notice notice, long postedMillis) {
        /** False for one that was only read back from the log. */
        public boolean isNews() {
            return !notice.getReplayed();
        }
    }

    private final NoticeBulletin warnings;
    private final NoticeBulletin verdicts;
    private final BiConsumer<String, Notice> observer;

    public NoticeBoard(Clock clock, BiConsumer<String, Notice> observer) {
        this.observer = observer;
        warnings = new NoticeBulletin(clock);
        verdicts = new NoticeBulletin(clock);
    }

    public void post(String pool, Notice notice) {
        verdicts.post(pool, notice);
        if (!NoticeKinds.isGoodNews(notice.getKind())) {
            warnings.post(pool, notice);
            if (!notice.getReplayed()) {
                observer.accept(pool, notice);
            }
        }
    }

    public NoticeBulletin warnings() {
        return warnings;
    }

    public NoticeBulletin verdicts() {
        return verdicts;
    }

    /** At most this many warnings, newest first. */
    public List<Posted> newest(int most) {
        return warnings.newest(most);
    }
}
