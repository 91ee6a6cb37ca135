package tidewell.modbus;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.hivemq.client.mqtt.MqttClientSslConfig;
import com.hivemq.client.mqtt.MqttClientState;
import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.lifecycle.MqttDisconnectSource;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Distrust;

/** A unit's MQTT connections. It belongs to the site's thread, and no call blocks. */
final class NodeLinks {
    private static final int KEEP_ALIVE_SECONDS = 15;
    private static final int MIN_REDIAL_MILLIS = 500;
    private static final int MAX_REDIAL_MILLIS = 4_000;

    /** Who the unit is to a node. */
    record Caller(
            String pool,
            String unit,
            String clientId,
            @Nullable Credentials tls) {
        Caller(String pool, String unit, @Nullable Credentials tls) {
            this(pool, unit, unit, tls);
        }

        /** A second connection to a node would push the first out if it had the same id. */
        Caller toward(String formerPool) {
            return new Caller(formerPool, unit, unit + "@" + formerPool, tls);
        }
    }

    private record Trust(List<X509Certificate> authorities, Distrust distrust) {
        static final Trust NONE = new Trust(List.of(), Distrust.NONE);
    }

    private static final class Link {
        Mqtt5AsyncClient client;
        /** As it was dialled. Only a handshake checks the node's certificate. */
        Trust trust = Trust.NONE;

        long redialMillis = Long.MIN_VALUE;
        int backoffMillis = MIN_REDIAL_MILLIS;

        Link(Mqtt5AsyncClient client) {
            this.client = client;
        }
    }

    private final Caller caller;
    private final Executor thread;
    private final Consumer<Downlink> receiver;
    private final Consumer<String> complaints;
    private final Map<String, Link> links = new HashMap<>();

    NodeLinks(Caller caller, Executor thread, Consumer<Downlink> receiver, Consumer<String> complaints) {
        this.caller = caller;
        this.thread = thread;
        this.receiver = receiver;
        this.complaints = complaints;
    }

    /** Dials these, as host:port, and hangs up on all others. After a change of trust it dials all anew. Call it again and again. */
    void keep(Collection<String> wanted, long nowMillis) {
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
        Credentials tls = caller.tls();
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
        link.redialMillis = nowMillis + ThreadLocalRandom.current().nextInt(link.backoffMillis / 2, link.backoffMillis);
        link.backoffMillis = Math.min(2 * link.backoffMillis, MAX_REDIAL_MILLIS);
        Mqtt5AsyncClient client = link.client;
        // A failure reaches the listener for disconnections.
        var _ = client.connectWith().keepAlive(KEEP_ALIVE_SECONDS).send().thenRun(() -> hello(client));
    }

    private Mqtt5AsyncClient client(String address) {
        int colon = address.lastIndexOf(':');
        var client = Mqtt5Client.builder()
                .identifier(caller.clientId())
                .serverAddress(InetSocketAddress.createUnresolved(
                        address.substring(0, colon), Integer.parseInt(address.substring(colon + 1))))
                .sslConfig(Optional.ofNullable(caller.tls())
                        .map(NodeLinks::sslConfig)
                        .orElse(null))
                .addDisconnectedListener(ended -> {
                    if (ended.getSource() != MqttDisconnectSource.USER) {
                        complaints.accept(
                                "node " + address + ": " + ended.getCause().getMessage());
                    }
                })
                .buildAsync();
        // The client asks for more only as this thread takes them, and drops what then piles up.
        client.publishes(MqttGlobalPublishFilter.ALL, message -> receive(address, message.getPayloadAsBytes()), thread);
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

    private void receive(String address, byte[] payload) {
        try {
            receiver.accept(Downlink.parseFrom(payload));
        } catch (InvalidProtocolBufferException _) {
            complaints.accept("node " + address + " sent something that is no Downlink");
        }
    }

    boolean isEmpty() {
        return links.isEmpty();
    }

    boolean anyUp(Collection<String> addresses) {
        return up(addresses).findAny().isPresent();
    }

    void helloToAll() {
        up(links.keySet()).forEach(this::hello);
    }

    void report(Collection<String> holders, Reports reports) {
        up(holders).forEach(link -> publish(link, "reports", reports));
    }

    private Stream<Mqtt5AsyncClient> up(Collection<String> addresses) {
        return addresses.stream()
                .flatMap(address -> Stream.ofNullable(links.get(address)))
                .map(link -> link.client)
                .filter(link -> link.getState().isConnected());
    }

    private void hello(Mqtt5AsyncClient link) {
        publish(link, "hello", Hello.newBuilder().addUnits(caller.unit()).build());
    }

    /** What is lost here is repeated by the protocol. */
    private void publish(Mqtt5AsyncClient link, String kind, MessageLite message) {
        var _ = link.publishWith()
                .topic("tidewell/v1/" + caller.pool() + "/" + kind)
                .payload(message.toByteArray())
                .send();
    }
}
