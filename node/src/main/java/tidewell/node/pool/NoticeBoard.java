package tidewell.node.pool;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import tidewell.protocol.Clock;
import tidewell.protocol.log.Notice;

/** The latest notices of all the pools that this process hosts, numbered from 1. Any thread may use it. */
public final class NoticeBoard {
    public static final int KEPT = 20_000;

    /** A notice, and when it came here. */
    public record Posted(long number, String pool, Notice notice, long postedMillis) {}

    private final Clock clock;
    private final Deque<Posted> kept = new ArrayDeque<>();
    private final BiConsumer<String, Notice> observer;
    private long last;

    public NoticeBoard(Clock clock, BiConsumer<String, Notice> observer) {
        this.observer = observer;
        this.clock = clock;
    }

    public synchronized void post(String pool, Notice notice) {
        kept.addLast(new Posted(++last, pool, notice, clock.nowMillis()));
        if (kept.size() > KEPT) {
            kept.removeFirst();
        }
        notifyAll();
        observer.accept(pool, notice);
    }

    /** How many have been posted. */
    public synchronized long count() {
        return last;
    }

    /** At most this many, newest first. */
    public synchronized List<Posted> newest(int most) {
        return kept.reversed().stream().limit(most).toList();
    }

    /** The number after which all notices are younger than this. */
    public synchronized long numberBefore(Duration age) {
        return last - within(age).size();
    }

    /** Those that are younger than this, oldest first. */
    public synchronized List<Posted> within(Duration age) {
        long sinceMillis = clock.nowMillis() - age.toMillis();
        return kept.reversed().stream()
                .takeWhile(posted -> posted.postedMillis() >= sinceMillis)
                .toList()
                .reversed();
    }

    /** Those after this number that are still kept, oldest first. With none, it waits a while for one. */
    public synchronized List<Posted> after(long number, Duration patience) throws InterruptedException {
        long giveUpMillis = clock.nowMillis() + patience.toMillis();
        for (long left = patience.toMillis(); last <= number && left > 0; left = giveUpMillis - clock.nowMillis()) {
            wait(left);
        }
        return kept.reversed().stream()
                .takeWhile(posted -> posted.number() > number)
                .toList()
                .reversed();
    }
}
