package tidewell.dispatch.notices;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tidewell.protocol.Clock;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.log.Notice;

/** Streams each of a pool's notices once, and keeps each warning until the log has it. Any thread may use it. */
public final class Outlet {
    private static final int MAX_REMEMBERED = 4_096;
    private static final int RETRY_MILLIS = 1_000;

    /** What clients drop repeats of. */
    private record Key(long epoch, Notice.Kind kind, int repeat) {
        static Key of(Notice notice) {
            return new Key(notice.getEpoch(), notice.getKind(), notice.getRepeat());
        }
    }

    private record Waiting(Notice notice, long tryMillis) {}

    private final int node;
    private final Clock clock;
    private final Consumer<Notice> stream;
    private final SequencedMap<Key, Notice> told = new LinkedHashMap<>();
    private final SequencedMap<Key, Waiting> unlogged = new LinkedHashMap<>();
    private final Restoration restoration = new Restoration();

    public Outlet(int node, Clock clock, Consumer<Notice> stream) {
        this.node = node;
        this.clock = clock;
        this.stream = stream;
    }

    /** A notice of this node's, made now. */
    public Notice.Builder draft(long epoch, Notice.Kind kind, long watts, String cause) {
        return Notice.newBuilder()
                .setEpoch(epoch)
                .setKind(kind)
                .setWatts(watts)
                .setCause(cause)
                .setRaisedUs(clock.wallMicros())
                .setNode(node);
    }

    public Restoration restoration() {
        return restoration;
    }

    /** False for a repeat. */
    public synchronized boolean tell(Notice notice) {
        return tell(notice, clock.nowMillis(), false);
    }

    /**
     * The coordinator logs its own notices, unless it is lost first. They are news, even if a replica that is behind has
     * taken their entries for old ones.
     */
    public synchronized void echo(Notice coordinators) {
        tell(coordinators, clock.nowMillis() + RETRY_MILLIS, true);
    }

    private boolean tell(Notice notice, long tryMillis, boolean news) {
        Notice twin = told.get(Key.of(notice));
        if (twin != null && !(news && twin.getReplayed())) {
            return false;
        }
        told.put(Key.of(notice), notice);
        if (twin == null && !NoticeKinds.isGoodNews(notice.getKind()) && notice.getEpoch() > 0) {
            unlogged.put(
                    Key.of(notice),
                    new Waiting(notice.toBuilder().clearReplayed().build(), tryMillis));
        }
        for (SequencedMap<Key, ?> kept : List.<SequencedMap<Key, ?>>of(told, unlogged)) {
            if (kept.size() > MAX_REMEMBERED) {
                kept.pollFirstEntry();
            }
        }
        if (!notice.getReplayed()) {
            restoration.told(notice, clock.nowMillis());
        }
        stream.accept(notice);
        return true;
    }

    /** @param news false for an entry that is read back after a restart */
    public synchronized void logged(Notice notice, boolean news) {
        tell(notice.toBuilder().setReplayed(!news).build());
        unlogged.remove(Key.of(notice));
    }

    /** Takes warnings that another replica has streamed, and says whether the log is done with them all. */
    public synchronized boolean log(List<Notice> old) {
        old.forEach(notice -> tell(notice.toBuilder().setReplayed(true).build()));
        return old.stream().map(Key::of).noneMatch(unlogged::containsKey);
    }

    /** Whether a target has had any notice for its verdict. */
    public synchronized boolean hasSpokenOf(long epoch) {
        return hasFinished(epoch) || verdict(epoch, Notice.Kind.UNCONFIRMED).isPresent();
    }

    /** Whether a target has had a notice that may be its last: any but one that awaits meters. */
    public synchronized boolean hasFinished(long epoch) {
        return hasClosed(epoch)
                || told.containsKey(new Key(epoch, Notice.Kind.UNCONFIRMED, Repeats.FINAL))
                || verdict(epoch, Notice.Kind.UNCONFIRMED)
                        .filter(NoticeKinds::isAlarm)
                        .isPresent();
    }

    /** Whether a target has had a notice that no readings can change. */
    public synchronized boolean hasClosed(long epoch) {
        return verdict(epoch, Notice.Kind.MET)
                .or(() -> verdict(epoch, Notice.Kind.SHORT))
                .or(() -> verdict(epoch, Notice.Kind.UNPROVED))
                .isPresent();
    }

    private Optional<Notice> verdict(long epoch, Notice.Kind kind) {
        return Optional.ofNullable(told.get(new Key(epoch, kind, Repeats.FIRST)));
    }

    /**
     * The warnings to offer to the log now. Each comes once in a while until it is {@link #logged}.
     *
     * @param committedEpoch later ones may yet go to another target
     * @param isVoid true for one whose epoch did
     */
    public synchronized List<Notice> dueForLog(long committedEpoch, Predicate<Notice> isVoid) {
        long nowMillis = clock.nowMillis();
        List<Notice> due = unlogged.values().stream()
                .filter(waiting -> waiting.notice().getEpoch() <= committedEpoch && waiting.tryMillis() <= nowMillis)
                .map(Waiting::notice)
                .toList();
        due.forEach(notice -> unlogged.compute(
                Key.of(notice), (_, _) -> isVoid.test(notice) ? null : new Waiting(notice, nowMillis + RETRY_MILLIS)));
        return due.stream().filter(isVoid.negate()).toList();
    }

    public synchronized List<Notice> unlogged() {
        return unlogged.values().stream().map(Waiting::notice).toList();
    }
}
