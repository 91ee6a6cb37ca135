package tidewell.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.testkit.ExpectedToFail;

@Tag("slow")
class ArrivalsTest {
    private static final long STALL_MILLIS = 60_000;
    private static final long IDLE_MILLIS = 3_000;

    /** An operator opens its connection ahead, while the node stands still. A target is dated by its request's arrival. */
    @Test
    @ExpectedToFail("X302")
    void aRequestThatIsMadeSecondsAfterASlowHandshakeIsNotAsOldAsItsHello() throws InterruptedException {
        var arrivals = new Arrivals();
        arrivals.helloAnswered(System.nanoTime() - MILLISECONDS.toNanos(STALL_MILLIS));
        long answeredNanos = System.nanoTime();
        Thread.sleep(IDLE_MILLIS);
        // However late this thread wakes, the request came at the same time.
        long sinceDataMillis = NANOSECONDS.toMillis(System.nanoTime() - answeredNanos) - IDLE_MILLIS;

        assertThat(arrivals.ofRequest(sinceDataMillis, answeredNanos).millisAgo())
                .isLessThan(sinceDataMillis + STALL_MILLIS / 2);
    }
}
