package tidewell.drill;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import tidewell.drill.support.WallClock;

class DrainTest {
    private static final Optional<String> NOT_DRAINED = Optional.of("a simulator is not drained");

    private final AtomicInteger polls = new AtomicInteger();
    private final AtomicInteger asks = new AtomicInteger();

    @Test
    void receiptsAreAwaitedThoughRestTookAllOfItsTime() throws InterruptedException {
        var drain = new Drain(
                () -> Optional.of("p1 is not at rest"),
                asks::incrementAndGet,
                () -> NOT_DRAINED.filter(_ -> polls.incrementAndGet() == 1));

        assertThat(drain.await(WallClock.after(Duration.ofSeconds(-61)))).isEmpty();
        assertThat(polls).hasValueGreaterThan(1);
    }

    @Test
    void allAreAskedAgainIfOneTookSoLongThatAnotherMayHaveNewRecords() throws InterruptedException {
        // The polls are 50 ms apart.
        var drain = new Drain(
                Optional::empty, asks::incrementAndGet, () -> NOT_DRAINED.filter(_ -> polls.incrementAndGet() < 25));

        assertThat(drain.await(WallClock.nowMicros())).isEmpty();
        assertThat(asks).hasValueGreaterThan(1);
    }
}
