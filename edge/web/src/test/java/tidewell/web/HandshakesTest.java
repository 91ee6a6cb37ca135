package tidewell.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HandshakesTest {
    @Test
    void inAStormThoseBegunGoFirstThenCloudsThenTheNewestAndThoseGoneCostNothing() throws Exception {
        List<String> done = new CopyOnWriteArrayList<>();
        var stormHasCome = new CompletableFuture<Boolean>();
        var oldestDone = new CompletableFuture<Boolean>();
        try (var handshakes = new Handshakes("test", 1)) {
            Executor begun = handshakes.of(new EmbeddedChannel());
            begun.execute(stormHasCome::join);
            handshakes.of(new EmbeddedChannel()).execute(() -> oldestDone.complete(done.add("oldest")));
            begun.execute(() -> done.add("begun"));
            var cloud = new EmbeddedChannel();
            Executor clouds = handshakes.of(cloud);
            cloud.writeInbound(Unpooled.copiedBuffer("a ClientHello with tidewell-cloud in it", US_ASCII));
            clouds.execute(() -> done.add("cloud"));
            var gone = new EmbeddedChannel();
            handshakes.of(gone).execute(() -> done.add("gone"));
            handshakes.of(new EmbeddedChannel()).execute(() -> done.add("newest"));
            gone.close().sync();

            stormHasCome.complete(true);
            oldestDone.get(10, TimeUnit.SECONDS);
        }

        assertThat(done).containsExactly("begun", "cloud", "newest", "oldest");
    }

    @Test
    void inTurnThoseThatHaveWaitedTooLongHoldUpNoFreshClient() throws Exception {
        List<String> done = new CopyOnWriteArrayList<>();
        var nanos = new AtomicLong();
        var othersHaveCome = new CompletableFuture<Boolean>();
        var oldestDone = new CompletableFuture<Boolean>();
        try (var handshakes = new Handshakes("test", 1, nanos::get)) {
            handshakes.of(new EmbeddedChannel()).execute(othersHaveCome::join);
            handshakes.inTurn(new EmbeddedChannel()).execute(() -> oldestDone.complete(done.add("oldest")));
            handshakes.inTurn(new EmbeddedChannel()).execute(() -> done.add("old"));
            nanos.set(Handshakes.LATE_NANOS);
            handshakes.inTurn(new EmbeddedChannel()).execute(() -> done.add("fresh"));
            othersHaveCome.complete(true);
            oldestDone.get(10, TimeUnit.SECONDS);
        }
        assertThat(done).containsExactly("fresh", "old", "oldest");
    }

    @Test
    void inTurnAClientThatHasSentItsRequestWaitsForNoNewcomer() throws Exception {
        List<String> done = new CopyOnWriteArrayList<>();
        var othersHaveCome = new CompletableFuture<Boolean>();
        var newestDone = new CompletableFuture<Boolean>();
        try (var handshakes = new Handshakes("test", 1)) {
            Executor begun = handshakes.inTurn(new EmbeddedChannel());
            begun.execute(othersHaveCome::join);
            handshakes.inTurn(new EmbeddedChannel()).execute(() -> done.add("oldest"));
            handshakes.inTurn(new EmbeddedChannel()).execute(() -> newestDone.complete(done.add("newest")));
            begun.execute(() -> done.add("begun"));

            othersHaveCome.complete(true);
            newestDone.get(10, TimeUnit.SECONDS);
        }

        assertThat(done).containsExactly("begun", "oldest", "newest");
    }
}
