package tidewell.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutboxTest {
    private final Bench bench = Bench.connected("");
    private final Server server = new Server(bench, bench::nowMillis);
    private final Outbox outbox = new Outbox(server, bench.channel);

    @Test
    void aClientOfFewPoolsWaitsForNoRound() {
        outbox.sendBy(new byte[] {1}, Outbox.ANY_TIME);
        assertThat(bench.received()).containsExactly("01");
    }

    @Test
    void aClientOfManyPoolsGetsOneWriteForARoundWithoutWhatHasComeToBeLate() {
        server.clientsOfManyPools.set(1);
        outbox.sendBy(new byte[] {1}, Outbox.ANY_TIME);
        outbox.sendBy(new byte[] {2}, bench.nowMillis() + Round.MILLIS);
        outbox.sendBy(new byte[] {3}, bench.nowMillis() + Round.MILLIS + 1);
        assertThat(bench.received()).isEmpty();
        bench.run(Round.MILLIS);
        assertThat(bench.received()).containsExactly("0103");
    }

    @Test
    void whatWaitsForARoundCountsTowardCongestion() {
        server.clientsOfManyPools.set(1);
        outbox.sendBy(new byte[5 << 20], bench.nowMillis());
        assertThat(outbox.congested()).isTrue();
        bench.run(Round.MILLIS);
        assertThat(outbox.congested()).isFalse();
    }
}
