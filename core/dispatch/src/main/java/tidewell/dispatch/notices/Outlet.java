package tidewell.dispatch.notices;

import java.util.LinkedHashMap;
import java.util.List;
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

    /** How far the notices of a target's verdict have come. */
    private enum Stage {
        UNSPOKEN,
        AWAITS_METERS,
        FINISHED,
        CLOSED;

        static Stage after(Notice notice) {
            boolean first = notice.getRepeat() == Repeats.FIRST;
            return switch (notice.getKind()) {
                case MET, SHORT, UNPROVED -> first ? CLOSED : UNSPOKEN;
                case UNCONFIRMED ->
                    !Repeats.isVerdict(notice)
                            ? UNSPOKEN
                            : first && !NoticeKinds.isAlarm(notice) ? AWAITS_METERS : FINISHED;
                case OPERATOR_SILENT, RESTORED, OVERRIDDEN, UNRECOGNIZED -> UNSPOKEN;
            };
        }
    }

    private record Waiting(Notice notice, long tryMillis) {}

    private final int node;
    private final Clock clock;
    private final Consumer<Notice> stream;

    /** Whether each was only read back from the log. */
    private final SequencedMap<Key, Boolean> told = new LinkedHashMap<>();

    private final SequencedMap<Long, Stage> stageByEpoch = new LinkedHashMap<>();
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
        Boolean twinWasReplayed = told.get(Key.of(notice));
        if (twinWasReplayed != null && !(news && twinWasReplayed)) {
            return false;
        }
        told.put(Key.of(notice), notice.getReplayed());
        if (!hasReached(notice.getEpoch(), Stage.after(notice))) {
            stageByEpoch.put(notice.getEpoch(), Stage.after(notice));
        }
        if (twinWasReplayed == null && !NoticeKinds.isGoodNews(notice.getKind()) && notice.getEpoch() > 0) {
            unlogged.put(
                    Key.of(notice),
                    new Waiting(notice.toBuilder().clearReplayed().build(), tryMillis));
        }
        for (SequencedMap<?, ?> kept : List.<SequencedMap<?, ?>>of(told, stageByEpoch, unlogged)) {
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
        return hasReached(epoch, Stage.AWAITS_METERS);
    }

    /** Whether a target has had a notice that may be its last: any but one that awaits meters. */
    public synchronized boolean hasFinished(long epoch) {
        return hasReached(epoch, Stage.FINISHED);
    }

    /** Whether a target has had a notice that no readings can change. */
    public synchronized boolean hasClosed(long epoch) {
        return hasReached(epoch, Stage.CLOSED);
    }

    private boolean hasReached(long epoch, Stage stage) {
        return stageByEpoch.getOrDefault(epoch, Stage.UNSPOKEN).compareTo(stage) >= 0;
    }

    /**
     * The warnings to offer to the log now. Each comes once in a while until it is {@link #logged}.
     *
     * @param committedEpoch later ones may yet go to another target
     * @param isVoid true for one whose epoch did
     */
    public synchronized List<Notice> dueForLog(long committedEpoch, Predicate<Notice> isVoid) {
        if (unlogged.isEmpty()) {
            return List.of();
        }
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
        return unlogged.isEmpty()
                ? List.of()
                : unlogged.values().stream().map(Waiting::notice).toList();
    }
}
