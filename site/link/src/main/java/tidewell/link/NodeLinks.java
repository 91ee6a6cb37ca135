package tidewell.link;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.hivemq.client.mqtt.MqttClientSslConfig;
import com.hivemq.client.mqtt.MqttClientState;
import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.lifecycle.MqttDisconnectSource;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Distrust;

/** {@link Links} by MQTT. */
public final class NodeLinks implements Links {
    private static final int KEEP_ALIVE_SECONDS = 15;
    private static final int MIN_REDIAL_MILLIS = 500;
    private static final int MAX_REDIAL_MILLIS = 4_000;

    /** A link that takes nothing for so many messages is hung, and must not fill the memory until that is noticed. */
    private static final int MAX_UNSENT = 256;

    private static final String TOPICS = "tidewell/v1/";

    private record Trust(List<X509Certificate> authorities, Distrust distrust) {
        static final Trust NONE = new Trust(List.of(), Distrust.NONE);
    }

    private static final class Link {
        Mqtt5AsyncClient client;
        /** As it was dialled. Only a handshake checks the node's certificate. */
        Trust trust = Trust.NONE;

        long redialMillis = Long.MIN_VALUE;
        AtomicInteger unsent = new AtomicInteger();
        int backoffMillis = MIN_REDIAL_MILLIS;

        Link(Mqtt5AsyncClient client) {
            this.client = client;
        }
    }

    private final String clientId;
    private final @Nullable Credentials tls;
    private final Executor thread;
    private final Listener listener;
    private final Consumer<String> complaints;
    private final Map<String, Link> links = new HashMap<>();

    public NodeLinks(
            String clientId,
            @Nullable Credentials tls,
            Executor thread,
            Listener listener,
            Consumer<String> complaints) {
        this.clientId = clientId;
        this.tls = tls;
        this.thread = thread;
        this.listener = listener;
        this.complaints = complaints;
    }

    /** Loads a folder from {@code tidewell pki}, and follows it on a thread of its own, since slow flash must hold up nothing. */
    public static @Nullable Credentials follow(@Nullable Path folder, Consumer<String> complaints) {
        // The MQTT client would take BoringSSL, which is here for nodes, and cannot show an Ed25519 key.
        System.setProperty("io.netty.handler.ssl.noOpenSsl", "true");
        if (folder == null) {
            return null;
        }
        Credentials credentials = Credentials.load(folder);
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().factory())
                .scheduleWithFixedDelay(
                        () -> {
                            credentials.refresh();
                            credentials.problem().ifPresent(complaints);
                        },
                        1,
                        1,
                        TimeUnit.SECONDS);
        return credentials;
    }

    /** After a change of trust it dials all anew. */
    @Override
    public void keep(Collection<String> wanted, long nowMillis) {
        wanted.forEach(address -> links.computeIfAbsent(address, _ -> new Link(client(address))));
        links.keySet().removeIf(address -> !wanted.contains(address) && isDown(address));
        links.forEach((address, link) -> {
            if (link.client.getState().isConnected()) {
                link.backoffMillis = MIN_REDIAL_MILLIS;
                if (!wanted.contains(address) || !link.trust.equals(trust())) {
                    var _ = link.client.disconnect();
                }
            } else if (isDown(address) && nowMillis >= link.redialMillis) {
                dial(address, link, nowMillis);
            }
        });
    }

    private Trust trust() {
        return tls == null ? Trust.NONE : new Trust(tls.authorities(), tls.distrust());
    }

    private boolean isDown(String address) {
        Link link = links.get(address);
        return link == null || link.client.getState() == MqttClientState.DISCONNECTED;
    }

    /** With a new client, since the end of a session also ends the old one's flow of messages. */
    private void dial(String address, Link link, long nowMillis) {
        link.trust = trust();
        link.client = client(address);
        link.unsent = new AtomicInteger();
        link.redialMillis = nowMillis + ThreadLocalRandom.current().nextInt(link.backoffMillis / 2, link.backoffMillis);
        link.backoffMillis = Math.min(2 * link.backoffMillis, MAX_REDIAL_MILLIS);
        Mqtt5AsyncClient client = link.client;
        // A failure reaches the listener for disconnections.
        var _ = client.connectWith()
                .keepAlive(KEEP_ALIVE_SECONDS)
                .send()
                .thenRunAsync(() -> listener.connected(address), thread);
    }

    private Mqtt5AsyncClient client(String address) {
        int colon = address.lastIndexOf(':');
        var client = Mqtt5Client.builder()
                .identifier(clientId)
                .serverAddress(InetSocketAddress.createUnresolved(
                        address.substring(0, colon), Integer.parseInt(address.substring(colon + 1))))
                .sslConfig(Optional.ofNullable(tls).map(NodeLinks::sslConfig).orElse(null))
                .addDisconnectedListener(ended -> {
                    if (ended.getSource() != MqttDisconnectSource.USER) {
                        complaints.accept(
                                "node " + address + ": " + ended.getCause().getMessage());
                    }
                })
                .buildAsync();
        // The client asks for more only as this thread takes them, and drops what then piles up.
        client.publishes(MqttGlobalPublishFilter.ALL, message -> receive(address, message), thread);
        return client;
    }

    /** As the files last stood, so each new connection shows a renewed certificate. */
    private static MqttClientSslConfig sslConfig(Credentials credentials) {
        return MqttClientSslConfig.builder()
                .keyManagerFactory(credentials.keyManagers())
                .trustManagerFactory(credentials.trustManagers())
                .protocols(List.of("TLSv1.3"))
                .build();
    }

    private void receive(String address, Mqtt5Publish message) {
        try {
            listener.received(message.getTopic().getLevels().get(2), Downlink.parseFrom(message.getPayloadAsBytes()));
        } catch (InvalidProtocolBufferException _) {
            complaints.accept("node " + address + " sent something that is no Downlink");
        }
    }

    public boolean isEmpty() {
        return links.isEmpty();
    }

    @Override
    public boolean isUp(String address) {
        Link link = links.get(address);
        return link != null && link.client.getState().isConnected();
    }

    @Override
    public void hello(Collection<String> addresses, String pool, Hello hello) {
        publish(addresses, TOPICS + pool + "/hello", hello);
    }

    @Override
    public void report(Collection<String> addresses, String pool, Reports reports) {
        publish(addresses, TOPICS + pool + "/reports", reports);
    }

    private void publish(Collection<String> addresses, String topic, MessageLite message) {
        byte[] payload = message.toByteArray();
        for (String address : addresses) {
            Link link = links.get(address);
            if (link != null && isUp(address) && link.unsent.get() < MAX_UNSENT) {
                AtomicInteger unsent = link.unsent;
                unsent.incrementAndGet();
                var _ = link.client
                        .publishWith()
                        .topic(topic)
                        .payload(payload)
                        .send()
                        .whenComplete((_, _) -> unsent.decrementAndGet());
            }
        }
    }
}
