package tidewell.verification.node;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The values that a setting may have had. One counts from when it is asked for, until a later one is confirmed. */
final class Setting<T> {
    private record Span<T>(T value, long fromMicros, long untilMicros) {}

    private final List<Span<T>> spans = new ArrayList<>();

    Setting(T first) {
        asked(first, Long.MIN_VALUE);
    }

    void asked(T value, long nowMicros) {
        spans.add(new Span<>(value, nowMicros, Books.NEVER));
    }

    /** The one that was last asked for. */
    void confirmed(long nowMicros) {
        spans.subList(0, spans.size() - 1)
                .replaceAll(
                        span -> new Span<>(span.value(), span.fromMicros(), Math.min(span.untilMicros(), nowMicros)));
    }

    /** A restore may bring back any that it has had since then. */
    void reopen(long sinceMicros, long nowMicros) {
        between(sinceMicros, nowMicros).distinct().toList().forEach(value -> asked(value, nowMicros));
    }

    Stream<T> between(long fromMicros, long toMicros) {
        return spans.stream()
                .filter(span -> span.fromMicros() <= toMicros && span.untilMicros() >= fromMicros)
                .map(Span::value);
    }
}
