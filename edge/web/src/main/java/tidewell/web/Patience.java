package tidewell.web;

import java.time.Duration;
import java.util.function.Consumer;

/** How long a client repeats a request that a node cannot serve yet. Any thread may use it. */
final class Patience {
    private final Duration usual;
    private volatile Duration extra = Duration.ZERO;
    private volatile Consumer<String> onWait = _ -> {};

    Patience(Duration usual) {
        this.usual = usual;
    }

    /** Until a request has waited so long in vain, since many more may fail for the same cause. */
    void extendTo(Duration whole, Consumer<String> toldOfWait) {
        extra = whole.compareTo(usual) > 0 ? whole.minus(usual) : Duration.ZERO;
        onWait = toldOfWait;
    }

    /** That of one request. */
    final class Wait {
        private final long beganNanos = System.nanoTime();
        private boolean told;

        /** Whether the request is to fail with this problem. */
        boolean isOver(String problem) {
            Duration beyond = Duration.ofNanos(System.nanoTime() - beganNanos).minus(usual);
            if (beyond.compareTo(extra) > 0) {
                extra = Duration.ZERO;
                return true;
            }
            if (beyond.isPositive() && !told) {
                told = true;
                onWait.accept("waiting for up to %d s more: %s"
                        .formatted(extra.minus(beyond).toSeconds() + 1, problem));
            }
            return false;
        }
    }
}
