package tidewell.dispatch.planning;

import java.util.function.IntConsumer;
import tidewell.dispatch.overload.TickLength;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;

/**
 * When a replay has its next turn, and for how long. A large log's needs many, and must end before its units' holds do, even
 * on a node that takes over a whole site's logs. See journal/decisions/large-logs.md.
 */
record ReplayTurns(Loop loop, Clock clock) {
    static final int USUAL_MILLIS = 10;

    /** Far less than the silence after which another replica would stand for election. */
    private static final int LONGEST_MILLIS = 100;

    /** A large log's goes before ticks, and lasts as long as it has waited. New reports would otherwise outrun it. */
    void await(int units, IntConsumer turnOfMillis) {
        if (units < TickLength.LARGE_POOL_UNITS) {
            loop.executeRoutine(() -> turnOfMillis.accept(USUAL_MILLIS));
            return;
        }
        long askedMillis = clock.nowMillis();
        loop.execute(
                () -> turnOfMillis.accept(Math.clamp(clock.nowMillis() - askedMillis, USUAL_MILLIS, LONGEST_MILLIS)));
    }
}
