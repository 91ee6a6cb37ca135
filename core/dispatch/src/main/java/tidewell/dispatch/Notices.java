package tidewell.dispatch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.log.Notice;

/** Tells the operator at once, and sees to it that each warning also reaches the log. Good news is only told. */
final class Notices {
    private static final int MAX_REMEMBERED = 4_096;
    private static final int RETRY_MILLIS = 1_000;
    /** Several summaries' worth, so that a follower may lose some. */
    private static final int MET_PASSED_ON_MILLIS = 500;

    /** A reminder is never logged, so it must not pass for a peer's warning that has the same number. */
    private record Key(long epoch, Notice.Kind kind, int repeat, boolean reminder) {
        static Key of(Notice notice) {
            return new Key(notice.getEpoch(), notice.getKind(), notice.getRepeat(), false);
        }
    }

    private record Timed(Notice notice, long atMillis) {}

    private final Surroundings world;
    private final PoolState state;
    private final Trouble trouble = new Trouble();
    private final SequencedSet<Key> told = new LinkedHashSet<>();
    /** With the time of the last try. */
    private final SequencedMap<Key, Timed> unlogged = new LinkedHashMap<>();

    private final Deque<Timed> latelyMet = new ArrayDeque<>();
    private long warnedMillis = -PeerClock.UNBOUNDED_MILLIS;

    Notices(Surroundings world, PoolState state) {
        this.world = world;
        this.state = state;
    }

    /** A notice of this node's, made now. */
    Notice.Builder draft(long epoch, Notice.Kind kind, long watts, String cause) {
        return Notice.newBuilder()
                .setEpoch(epoch)
                .setKind(kind)
                .setWatts(watts)
                .setCause(cause)
                .setRaisedUs(world.clock().wallMicros())
                .setNode(world.node());
    }

    /** The number for a notice that follows an epoch's first verdict. */
    int nextRepeat(long epoch) {
        return told.stream()
                        .filter(key -> key.epoch() == epoch)
                        .mapToInt(Key::repeat)
                        .max()
                        .orElse(0)
                + 1;
    }

    void raise(Notice.Builder draft) {
        Notice notice = withSeq(draft);
        if (tell(notice) && !NoticeKinds.isGoodNews(notice.getKind())) {
            unlogged.put(Key.of(notice), new Timed(notice, world.nowMillis() - RETRY_MILLIS));
            if (unlogged.size() > MAX_REMEMBERED) {
                unlogged.pollFirstEntry();
            }
        }
    }

    /** For the operator alone: it says nothing of the pool, and so is kept out of the record. */
    void remind(Notice.Builder draft) {
        post(new Key(draft.getEpoch(), draft.getKind(), draft.getRepeat(), true), withSeq(draft));
    }

    /** @param news false for an entry that is read back after a restart */
    void logged(Notice notice, boolean news) {
        if (news) {
            tell(withSeq(notice.toBuilder()));
        } else {
            post(Key.of(notice), withSeq(notice.toBuilder().setReplayed(true)));
        }
        unlogged.remove(Key.of(notice));
    }

    private Notice withSeq(Notice.Builder notice) {
        if (!notice.hasSeq()) {
            state.seqOf(notice.getEpoch()).ifPresent(notice::setSeq);
        }
        return notice.build();
    }

    private boolean tell(Notice notice) {
        if (!post(Key.of(notice), notice)) {
            return false;
        }
        long nowMillis = world.nowMillis();
        switch (notice.getKind()) {
            case SHORT, UNCONFIRMED -> {
                trouble.warned(notice, nowMillis);
                warnedMillis = state.isRecent(notice.getEpoch()) ? nowMillis : warnedMillis;
            }
            case MET -> {
                latelyMet.addLast(new Timed(notice, nowMillis));
                forgetMetBefore(nowMillis - MET_PASSED_ON_MILLIS);
                trouble.met(notice.getEpoch()).ifPresent(_ -> restored(notice.getEpoch()));
            }
            case OPERATOR_SILENT, RESTORED, UNRECOGNIZED -> {}
        }
        return true;
    }

    private boolean post(Key key, Notice notice) {
        if (!told.add(key)) {
            return false;
        }
        if (told.size() > MAX_REMEMBERED) {
            told.removeFirst();
        }
        world.notices().accept(notice);
        return true;
    }

    /** The meters show that power was in the band of the target in force, at this time or later. */
    void kept(long sinceMillis) {
        trouble.kept(sinceMillis).ifPresent(_ -> restored(state.last().getEpoch()));
    }

    /** No target is in force any more, so no warning stands. */
    void targetRanOut() {
        trouble.end();
    }

    private void restored(long epoch) {
        raise(draft(epoch, Notice.Kind.RESTORED, 0, "the meters show that the pool is back on its target")
                .setRepeat(nextRepeat(epoch)));
    }

    Optional<Notice> trouble() {
        return trouble.at(world.nowMillis());
    }

    boolean hasWarnedOf(long epoch) {
        return told.contains(new Key(epoch, Notice.Kind.SHORT, 0, false))
                || told.contains(new Key(epoch, Notice.Kind.UNCONFIRMED, 0, false));
    }

    /** When the operator was last warned about a target that was in force about then. */
    long warnedMillis() {
        return warnedMillis;
    }

    List<Notice> latelyMet() {
        forgetMetBefore(world.nowMillis() - MET_PASSED_ON_MILLIS);
        return latelyMet.stream().map(Timed::notice).toList();
    }

    private void forgetMetBefore(long oldestMillis) {
        latelyMet.removeIf(met -> met.atMillis() < oldestMillis);
    }

    /**
     * An entry was overwritten, and its epoch went to the target with this seq, which must get notices of its own. Those of
     * another target are void, since it was never accepted. A retry of the same one still owes them to the log.
     */
    void overwritten(long epoch, long seq) {
        told.removeIf(key -> key.epoch() == epoch);
        unlogged.values()
                .removeIf(waiting ->
                        waiting.notice().getEpoch() == epoch && waiting.notice().getSeq() != seq);
    }

    /** Passes on, once in a while, each notice of a committed epoch that the log still lacks. */
    void retry(Consumer<Notice> toLog) {
        long nowMillis = world.nowMillis();
        unlogged.replaceAll((key, waiting) -> {
            if (key.epoch() > state.last().getEpoch() || nowMillis - waiting.atMillis() < RETRY_MILLIS) {
                return waiting;
            }
            toLog.accept(waiting.notice());
            return new Timed(waiting.notice(), nowMillis);
        });
    }

    Stream<Long> unloggedEpochs() {
        return unlogged.keySet().stream().map(Key::epoch);
    }
}
