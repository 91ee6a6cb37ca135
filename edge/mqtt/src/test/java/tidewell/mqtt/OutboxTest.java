package tidewell.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutboxTest {
    private final Bench bench = Bench.connected("");
    private final Server server = new Server(bench, bench::nowMillis);
    private final Outbox outbox = new Outbox(server, bench.channel);

    @Test
    void withoutRoundsAPacketLeavesAtOnce() {
        outbox.sendBy(new byte[] {1}, Outbox.ANY_TIME);
        assertThat(bench.received()).containsExactly("01");
    }

    @Test
    void aClientGetsOneWriteForARoundWithoutWhatHasComeToBeLate() {
        bench.roundMillis = 20;
        outbox.sendBy(new byte[] {1}, Outbox.ANY_TIME);
        outbox.sendBy(new byte[] {2}, bench.nowMillis() + 20);
        outbox.sendBy(new byte[] {3}, bench.nowMillis() + 20 + 1);
        assertThat(bench.received()).isEmpty();
        bench.run(20);
        assertThat(bench.received()).containsExactly("0103");
    }

    @Test
    void whatWaitsForARoundCountsTowardCongestion() {
        bench.roundMillis = 20;
        outbox.sendBy(new byte[5 << 20], bench.nowMillis());
        assertThat(outbox.congested()).isTrue();
        bench.run(20);
        assertThat(outbox.congested()).isFalse();
    }
}
