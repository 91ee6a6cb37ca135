package tidewell.node.pool;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import tidewell.node.pool.NoticeBoard.Posted;
import tidewell.protocol.Clock;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.log.Notice;

/** One numbered series of notices, of which the latest are kept for listeners. Any thread may use it. */
public final class NoticeBulletin {
    private final Clock clock;
    private final Deque<Posted> kept = new ArrayDeque<>();
    private long last;
    private long lastAlarm;
    private CountDownLatch next = new CountDownLatch(1);
    private CountDownLatch nextAlarm = new CountDownLatch(1);

    NoticeBulletin(Clock clock) {
        this.clock = clock;
    }

    /** A listener that is woken may take this thread's core, so no lock is held by then. */
    void post(String pool, Notice notice) {
        keep(pool, notice).forEach(CountDownLatch::countDown);
    }

    private synchronized List<CountDownLatch> keep(String pool, Notice notice) {
        kept.addLast(new Posted(++last, pool, notice, clock.nowMillis()));
        if (kept.size() > NoticeBoard.KEPT) {
            kept.removeFirst();
        }
        boolean routine = NoticeKinds.isGoodNews(notice.getKind()) || notice.getAwaitingMeters();
        List<CountDownLatch> awaited = routine ? List.of(next) : List.of(next, nextAlarm);
        next = new CountDownLatch(1);
        if (!routine) {
            lastAlarm = last;
            nextAlarm = new CountDownLatch(1);
        }
        return awaited;
    }

    /** The wall clock's time so long ago. */
    public long microsBefore(Duration age) {
        return clock.wallMicros() - TimeUnit.MICROSECONDS.convert(age);
    }

    /** How many have been posted. */
    public synchronized long count() {
        return last;
    }

    synchronized List<Posted> newest(int most) {
        return kept.reversed().stream().filter(Posted::isNews).limit(most).toList();
    }

    /** The number after which all were posted within this time. */
    public synchronized long numberBefore(Duration age) {
        return last - within(age).size();
    }

    synchronized List<Posted> within(Duration age) {
        long sinceMillis = clock.nowMillis() - age.toMillis();
        return kept.reversed().stream()
                .takeWhile(posted -> posted.postedMillis() >= sinceMillis)
                .toList()
                .reversed();
    }

    /** Those after this number that are still kept, oldest first. With none, it waits a while for one. */
    public List<Posted> after(long number, Duration patience) throws InterruptedException {
        newsAfter(number).await(patience.toMillis(), TimeUnit.MILLISECONDS);
        return after(number);
    }

    /** Waits so long, unless any after this number is more than good news or a wait for meters. */
    public void rest(long number, Duration time) throws InterruptedException {
        alarmAfter(number).await(time.toMillis(), TimeUnit.MILLISECONDS);
    }

    private synchronized CountDownLatch alarmAfter(long number) {
        return lastAlarm > number ? new CountDownLatch(0) : nextAlarm;
    }

    private synchronized CountDownLatch newsAfter(long number) {
        return last > number ? new CountDownLatch(0) : next;
    }

    private synchronized List<Posted> after(long number) {
        return kept.reversed().stream()
                .takeWhile(posted -> posted.number() > number)
                .toList()
                .reversed();
    }
}
