package tidewell.desk.fleet;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import tidewell.protocol.Clock;
import tidewell.web.HttpException;

/** The time by which requests are dated, and the past is left out of listings. A node has none until its clock was checked. */
public final class DeskTime {
    /** As long as a request waits for the catalog's leader. */
    private static final long PATIENCE_SECONDS = 8;

    private final Clock clock;
    private final Future<?> checked;

    public DeskTime(Clock clock, Future<?> checked) {
        this.clock = clock;
        this.checked = checked;
    }

    public long micros() throws InterruptedException {
        try {
            checked.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException unchecked) {
            throw HttpException.unavailable(
                    "this node cannot tell the time, since no other node's clock has agreed with it since its start. Nothing was changed. Ask another node, start those that are down, or mend NTP.");
        }
        return clock.wallMicros();
    }

    public long seconds() throws InterruptedException {
        return Math.floorDiv(micros(), 1_000_000);
    }

    boolean isConfirmed() {
        return clock.wallTrust() == Clock.Trust.CONFIRMED;
    }
}
