package tidewell.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutboxTest {
    private final Bench bench = Bench.connected("");
    private final Outbox outbox = new Outbox(new Server(bench, bench::nowMillis), bench.channel);

    @Test
    void aClientOfFewPoolsWaitsForNoRound() {
        outbox.serves(Outbox.MANY_POOLS - 1);
        outbox.sendBy(new byte[] {1}, Outbox.ANY_TIME);
        assertThat(bench.received()).containsExactly("01");
    }

    @Test
    void aClientOfManyPoolsGetsOneWriteForARoundWithoutWhatHasComeToBeLate() {
        outbox.serves(Outbox.MANY_POOLS);
        outbox.sendBy(new byte[] {1}, Outbox.ANY_TIME);
        outbox.sendBy(new byte[] {2}, bench.nowMillis() + 10);
        outbox.sendBy(new byte[] {3}, bench.nowMillis() + 11);
        assertThat(bench.received()).isEmpty();
        bench.run(10);
        assertThat(bench.received()).containsExactly("0103");
    }

    @Test
    void whatWaitsForARoundCountsTowardCongestion() {
        outbox.serves(Outbox.MANY_POOLS);
        outbox.sendBy(new byte[5 << 20], bench.nowMillis());
        assertThat(outbox.congested()).isTrue();
        bench.run(10);
        assertThat(outbox.congested()).isFalse();
    }
}
