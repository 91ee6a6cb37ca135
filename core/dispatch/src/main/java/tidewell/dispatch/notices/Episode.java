package tidewell.dispatch.notices;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.wire.Alarm;
import tidewell.protocol.Clock;

/**
 * A pool's newest alarm. It begins with the first reason, and ends once there has been none for a while, so that trouble
 * which comes and goes is one alarm. Any thread may use it.
 */
public final class Episode {
    /** Longer than a deadline, in which a reason that lasts is given again. */
    public static final int CALM_MILLIS = 6_000;

    private final Clock clock;
    private @Nullable Alarm newest;
    private long raisedMillis;
    /** When its present cause was last given. */
    private long causedMillis;

    Episode(Clock clock) {
        this.clock = clock;
    }

    /** @param reason with the id that it gets if it begins an episode. The worst of the latest reasons is shown */
    public synchronized void raise(Alarm.Builder reason) {
        raisedMillis = clock.nowMillis();
        Optional<Alarm> before = open();
        if (before.isEmpty()) {
            // Ids rise, however the clocks that they come from differ.
            reason.setId(Math.max(reason.getId(), newest == null ? 0 : newest.getId() + 1))
                    .setStartUs(clock.wallMicros());
        } else if (reason.getCause() == Alarm.Cause.NO_COORDINATOR
                && before.get().getCause() != reason.getCause()) {
            // The coordinator may still have this alarm, and knows more of it.
            return;
        } else if (reason.getCauseValue() >= before.get().getCauseValue()
                || raisedMillis - causedMillis >= CALM_MILLIS) {
            reason.setId(before.get().getId()).setStartUs(before.get().getStartUs());
        } else {
            return;
        }
        newest = reason.build();
        causedMillis = raisedMillis;
    }

    /** The coordinator finds nothing wrong. */
    public synchronized void calm() {
        if (clock.nowMillis() - raisedMillis >= CALM_MILLIS) {
            end();
        }
    }

    /** The coordinator's alarm replaces this node's, and a node that succeeds it goes on with it. */
    synchronized void adopt(Optional<Alarm> coordinators) {
        if (coordinators.isEmpty()) {
            end();
        } else {
            newest = coordinators.get();
            raisedMillis = causedMillis = clock.nowMillis();
        }
    }

    private void end() {
        open().ifPresent(alarm -> newest = alarm.toBuilder()
                .setEndUs(Math.max(alarm.getStartUs(), clock.wallMicros()))
                .build());
    }

    /** It may have ended. */
    public synchronized Optional<Alarm> newest() {
        return Optional.ofNullable(newest);
    }

    public synchronized Optional<Alarm> open() {
        return newest().filter(alarm -> !alarm.hasEndUs());
    }
}
