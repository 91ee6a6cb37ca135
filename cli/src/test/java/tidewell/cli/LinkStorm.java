package tidewell.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509KeyManager;
import org.jspecify.annotations.Nullable;
import tidewell.agent.DirectUnit;
import tidewell.agent.MemoryJournal;
import tidewell.protocol.unit.Downlink;
import tidewell.web.Transport;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/**
 * A benchmark: links many units to one node on loopback over TLS, cuts them all at once, and times their return until
 * each has its Welcome. No session is resumed. Its clients are native and take the node on trust, so that one core can stand for all of them.
 *
 * <p>The arguments are the folder of {@code tidewell pki}, the node's MQTT port, the number of units s0, s1 and so on that are enrolled in
 * the pool {@code storm}, the number of cuts, and the seconds between them. A unit whose bucket the node does not hold leaves.
 */
public final class LinkStorm {
    private static final int REPORT_MILLIS = 2_000;
    private static final int MOST_REDIAL_MILLIS = 500;

    /** Until those of other nodes have left, there may be more units than open files. */
    private static final int FIRST_WAVE = 4_500;

    private static final Semaphore SETTLED = new Semaphore(0);
    private static final AtomicInteger DIALS = new AtomicInteger();

    private final String name;
    private final int port;
    private final EventLoop thread;
    private final SslContext tls;
    private final DirectUnit unit;
    private @Nullable Channel channel;
    private boolean linked;
    private volatile boolean left;

    private LinkStorm(String name, int port, EventLoop thread, Authority authority) {
        this.name = name;
        this.port = port;
        this.thread = thread;
        tls = tls(authority, name);
        unit = DirectUnit.handingIn(name, new MemoryJournal(2), () -> System.nanoTime() / 1_000_000);
    }

    public static void main(String[] args) throws InterruptedException {
        var authority = Authority.open(Path.of(args[0]));
        var threads = new MultiThreadIoEventLoopGroup(Runtime.getRuntime().availableProcessors(), Transport.io());
        List<LinkStorm> all = IntStream.range(0, Integer.parseInt(args[2]))
                .parallel()
                .mapToObj(number -> new LinkStorm("s" + number, Integer.parseInt(args[1]), threads.next(), authority))
                .toList();
        for (List<LinkStorm> wave :
                all.stream().gather(Gatherers.windowFixed(FIRST_WAVE)).toList()) {
            time("first linked", wave, LinkStorm::begin);
        }
        List<LinkStorm> held = all.stream().filter(link -> !link.left).toList();
        for (int cut = 0; cut < Integer.parseInt(args[3]); cut++) {
            Thread.sleep(Long.parseLong(args[4]) * 1_000);
            time("back", held, LinkStorm::cut);
        }
        System.exit(0);
    }

    private static void time(String state, List<LinkStorm> links, Consumer<LinkStorm> step)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        links.forEach(link -> link.thread.execute(() -> step.accept(link)));
        SETTLED.acquire(links.size());
        System.out.printf(
                "%d %s in %.1f s, with %d dials%n",
                links.size(), state, (System.nanoTime() - startNanos) / 1e9, DIALS.getAndSet(0));
    }

    private static SslContext tls(Authority authority, String name) {
        var keys = (X509KeyManager) authority
                .credentials(new Identity(Role.UNIT, name, Set.of()))
                .keyManagers()
                .getKeyManagers()[0];
        String alias = keys.getClientAliases("EC", null)[0];
        try {
            return SslContextBuilder.forClient()
                    .keyManager(keys.getPrivateKey(alias), keys.getCertificateChain(alias))
                    .keyStoreType("JKS")
                    .trustManager(InsecureTrustManagerFactory.INSTANCE)
                    .endpointIdentificationAlgorithm(null)
                    .option(OpenSslContextOption.GROUPS, new String[] {"x25519"})
                    .build();
        } catch (SSLException unusable) {
            throw new UncheckedIOException(unusable);
        }
    }

    private void begin() {
        int phase = ThreadLocalRandom.current().nextInt(REPORT_MILLIS);
        var _ = thread.scheduleWithFixedDelay(this::report, phase, REPORT_MILLIS, MILLISECONDS);
        dialSoon();
    }

    private void dialSoon() {
        linked = false;
        if (!left) {
            var _ = thread.schedule(this::dial, ThreadLocalRandom.current().nextInt(MOST_REDIAL_MILLIS), MILLISECONDS);
        }
    }

    private void dial() {
        DIALS.incrementAndGet();
        channel = new Bootstrap()
                .group(thread)
                .channel(Transport.connection())
                .option(ChannelOption.SO_LINGER, 0)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel opened) {
                        opened.pipeline()
                                .addLast(
                                        tls.newHandler(opened.alloc()),
                                        MqttEncoder.INSTANCE,
                                        new MqttDecoder(),
                                        new Talk());
                    }
                })
                .connect("127.0.0.1", port)
                .channel();
        var _ = channel.closeFuture().addListener(_ -> dialSoon());
    }

    /** With a reset, and no goodbye. */
    private void cut() {
        var first = Objects.requireNonNull(channel).pipeline().firstContext();
        if (first != null) {
            var _ = first.close();
        }
    }

    private void report() {
        if (linked) {
            unit.report().ifPresent(reports -> publish("reports", reports.toByteArray()));
        }
    }

    private void publish(String topic, byte[] payload) {
        var _ = Objects.requireNonNull(channel)
                .writeAndFlush(MqttMessageBuilders.publish()
                        .topicName("tidewell/v1/storm/" + topic)
                        .qos(MqttQoS.AT_MOST_ONCE)
                        .payload(Unpooled.wrappedBuffer(payload))
                        .build());
    }

    private final class Talk extends SimpleChannelInboundHandler<MqttMessage> {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            var _ = context.writeAndFlush(MqttMessageBuilders.connect()
                    .protocolVersion(MqttVersion.MQTT_5)
                    .clientId(name)
                    .keepAlive(60)
                    .build());
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, MqttMessage message) throws IOException {
            if (message instanceof MqttConnAckMessage) {
                keepGreeting(context);
            } else if (message instanceof MqttPublishMessage down) {
                Downlink said = Downlink.parseFrom(down.payload().nioBuffer());
                unit.receive(said);
                if (!linked && said.hasWelcome() && !unit.holders().isEmpty()) {
                    linked = true;
                    left = !unit.holders().contains("127.0.0.1:" + port);
                    SETTLED.release();
                }
                if (left) {
                    cut();
                }
            }
        }

        private void keepGreeting(ChannelHandlerContext context) {
            if (!linked && context.channel().isActive()) {
                publish("hello", unit.hello().toByteArray());
                var _ = thread.schedule(() -> keepGreeting(context), 1_000, MILLISECONDS);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
            var _ = context.close();
        }
    }
}
