package tidewell.drill;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidewell.drill.support.WallClock;

class DrainTest {
    @Test
    void receiptsAreAwaitedThoughRestTookAllOfItsTime() throws InterruptedException {
        var receipts = List.of(Optional.of("a simulator is not drained"), Optional.<String>empty())
                .iterator();
        var drain = new Drain(() -> Optional.of("p1 is not at rest"), () -> {}, receipts::next);

        assertThat(drain.await(WallClock.after(Duration.ofSeconds(-61)))).isEmpty();
        assertThat(receipts).isExhausted();
    }
}
