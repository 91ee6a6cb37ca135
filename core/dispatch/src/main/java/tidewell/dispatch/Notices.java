package tidewell.dispatch;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tidewell.protocol.log.Notice;

/** Tells the operator at once, and sees to it that each notice also reaches the log. */
final class Notices {
    private static final int MAX_REMEMBERED = 4_096;
    private static final int RETRY_MILLIS = 1_000;

    private record Key(long epoch, Notice.Kind kind) {
        static Key of(Notice notice) {
            return new Key(notice.getEpoch(), notice.getKind());
        }
    }

    private record Unlogged(Notice notice, long triedMillis) {}

    private final Surroundings world;
    private final SequencedSet<Key> told = new LinkedHashSet<>();
    private final SequencedMap<Key, Unlogged> unlogged = new LinkedHashMap<>();

    Notices(Surroundings world) {
        this.world = world;
    }

    void raise(long epoch, Notice.Kind kind, long watts, String cause) {
        raise(Notice.newBuilder()
                .setEpoch(epoch)
                .setKind(kind)
                .setWatts(watts)
                .setCause(cause)
                .setRaisedUs(world.clock().wallMicros())
                .setNode(world.node())
                .build());
    }

    void raise(Notice notice) {
        if (tell(notice)) {
            unlogged.put(Key.of(notice), new Unlogged(notice, world.nowMillis() - RETRY_MILLIS));
            if (unlogged.size() > MAX_REMEMBERED) {
                unlogged.pollFirstEntry();
            }
        }
    }

    void logged(Notice notice) {
        tell(notice);
        unlogged.remove(Key.of(notice));
    }

    private boolean tell(Notice notice) {
        if (!told.add(Key.of(notice))) {
            return false;
        }
        if (told.size() > MAX_REMEMBERED) {
            told.removeFirst();
        }
        world.notices().accept(notice);
        return true;
    }

    /** An entry was overwritten and its epoch went to another target, which must get notices of its own. */
    void forget(long epoch) {
        told.removeIf(key -> key.epoch() == epoch);
        unlogged.keySet().removeIf(key -> key.epoch() == epoch);
    }

    /** Passes on, once in a while, each notice of a committed epoch that the log still lacks. */
    void retry(long lastEpoch, Consumer<Notice> toLog) {
        long nowMillis = world.nowMillis();
        unlogged.replaceAll((key, waiting) -> {
            if (key.epoch() > lastEpoch || nowMillis - waiting.triedMillis() < RETRY_MILLIS) {
                return waiting;
            }
            toLog.accept(waiting.notice());
            return new Unlogged(waiting.notice(), nowMillis);
        });
    }

    Stream<Long> unloggedEpochs() {
        return unlogged.keySet().stream().map(Key::epoch);
    }
}
