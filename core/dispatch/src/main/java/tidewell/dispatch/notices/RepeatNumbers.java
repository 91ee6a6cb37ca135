package tidewell.dispatch.notices;

import java.util.OptionalLong;
import tidewell.protocol.Clock;
import tidewell.protocol.log.Notice;

/**
 * The {@code repeat} of a notice, by which clients tell it from the others of its epoch and kind. It comes from the time
 * and is never counted, since no replica knows what the others have told, or what it told itself before a restart. Two
 * replicas that say the same at the same moment give it the same number.
 */
public final class RepeatNumbers {
    /** A target's verdict. */
    public static final int FIRST = 0;

    /** An alarm that may follow a verdict which awaited meters. */
    public static final int FINAL = 1;

    /** Less than the lead of a last call, so that a warning which is dropped as a copy leaves no deadline without one. */
    private static final int STEP_MILLIS = 250;

    /** The steps of an epoch's age have the numbers below this many, and those of the wall clock the ones above. */
    private static final int STEPS = (1 << 28) - 1;

    private RepeatNumbers() {}

    /** For a node's own alarm under epoch 0. No replica marks a notice of that epoch, so the numbers of marked ones are free. */
    public static int ofRemoteWatchdog(Clock clock) {
        return ofRemoteWatchdog(clock.wallMicros());
    }

    /** The same, for one that was raised at this time. */
    public static int ofRemoteWatchdog(long wallMicros) {
        return numbered(stepAt(wallMicros), true);
    }

    /** @param dueMillis the epoch's. Empty if it is not known, or if the epoch may yet go to another target */
    public static int at(Clock clock, OptionalLong dueMillis, boolean awaitingMeters) {
        long step = dueMillis.isPresent()
                ? Math.floorMod((clock.nowMillis() - dueMillis.getAsLong()) / STEP_MILLIS, STEPS)
                : stepAt(clock.wallMicros());
        return numbered(step, awaitingMeters);
    }

    private static long stepAt(long wallMicros) {
        return (long) STEPS + Math.floorMod(wallMicros / 1_000 / STEP_MILLIS, STEPS);
    }

    private static int numbered(long step, boolean awaitingMeters) {
        return Math.toIntExact(FINAL + 1 + 2 * step + (awaitingMeters ? 1 : 0));
    }

    /** Whether it says if a target was reached in time, and not if it is kept. */
    public static boolean isVerdict(Notice notice) {
        return notice.getRepeat() <= FINAL;
    }
}
