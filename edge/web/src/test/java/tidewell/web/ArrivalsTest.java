package tidewell.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ArrivalsTest {
    private static final long STALL_MILLIS = 60_000;
    private static final long IDLE_MILLIS = 3_000;

    /** An operator opens its connection ahead, while the node stands still. A target is dated by its request's arrival. */
    @Test
    void aRequestThatIsMadeSecondsAfterASlowHandshakeIsOnlyPresumedAsOldAsItsHello() throws InterruptedException {
        var arrivals = new Arrivals();
        arrivals.helloAnswered(System.nanoTime() - MILLISECONDS.toNanos(STALL_MILLIS));
        long answeredNanos = System.nanoTime();
        Thread.sleep(IDLE_MILLIS);
        // However late this thread wakes, the request came at the same time.
        long sinceDataMillis = NANOSECONDS.toMillis(System.nanoTime() - answeredNanos) - IDLE_MILLIS;

        var arrival = arrivals.ofRequest(sinceDataMillis, answeredNanos);

        assertThat(arrival.millisAgo()).as("the age that its deadline goes by").isGreaterThanOrEqualTo(STALL_MILLIS);
        assertThat(arrival.millisAgo() - arrival.presumedMillis())
                .as("the age that the record has")
                .isLessThan(sinceDataMillis + STALL_MILLIS / 2);
    }
}
