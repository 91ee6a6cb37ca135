package tidewell.node.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.mqtt.Host;
import tidewell.mqtt.Inlet;
import tidewell.mqtt.Outlet;
import tidewell.mqtt.Server;
import tidewell.node.runtime.Sockets;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** A sound unit has sent its certificate and its CONNECT, and the check of that certificate waits its turn on a busy node. */
class LateHandshakeTest implements Host {
    private final Queue<Runnable> steps = new ArrayDeque<>();
    private final List<String> reasons = new ArrayList<>();
    private final Server server = new Server(this, () -> 0);
    private final EmbeddedChannel link = new EmbeddedChannel();
    private final Sockets sockets;

    LateHandshakeTest(@TempDir Path pki) {
        Authority authority = Authority.create(pki);
        Credentials node = authority.credentials(Identity.node(0));
        sockets = new Sockets("test", 1, node);
        link.pipeline().addLast(node.linkServer(link.alloc(), steps::add));
        server.attach(link);
        Credentials own = authority.credentials(new Identity(Role.UNIT, "u1", Set.of()));
        var unit = new EmbeddedChannel(new SslHandler(own.clientEngine()), MqttEncoder.INSTANCE);
        var _ = unit.writeAndFlush(MqttMessageBuilders.connect()
                .protocolVersion(MqttVersion.MQTT_5)
                .clientId("u1")
                .build());
        pass(unit, link);
        takeSteps();
        pass(link, unit);
        pass(unit, link);
        assertThat(steps).isNotEmpty();
    }

    @AfterEach
    void stop() {
        link.finishAndReleaseAll();
        sockets.close();
    }

    @Test
    void inTimeItIsLinked() {
        takeSteps();

        assertThat(server.clients()).isOne();
        assertThat(reasons).isEmpty();
    }

    @Test
    void pastTheHandshakesTimeItsIdentityIsNotBlamed() {
        var tls = link.pipeline().get(SslHandler.class);
        link.advanceTimeBy(tls.getHandshakeTimeoutMillis(), TimeUnit.MILLISECONDS);
        // The check ends, and the connection's thread comes to the timer before it comes to that.
        steps.remove().run();
        link.runScheduledPendingTasks();
        link.runPendingTasks();
        takeSteps();

        assertThat(server.clients()).isZero();
        assertThat(link.isOpen()).isFalse();
        assertThat(reasons).singleElement().asString().contains("handshake timed out");
    }

    private void takeSteps() {
        for (Runnable step = steps.poll(); step != null; step = steps.poll()) {
            step.run();
            link.runPendingTasks();
        }
    }

    /** In one read. */
    private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
        from.runPendingTasks();
        ByteBuf all = Unpooled.buffer();
        for (ByteBuf bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
            all.writeBytes(bytes);
            bytes.release();
        }
        to.writeInbound(all);
    }

    @Override
    public Optional<Identity> identify(Channel channel) {
        return sockets.identify(channel);
    }

    @Override
    public Inlet open(Outlet outlet) {
        throw new AssertionError("nothing was published");
    }

    @Override
    public void rejected(Channel channel, String reason) {
        reasons.add(reason);
    }
}
