package tidewell.mqtt;

import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttReasonCodes.UnsubAck;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Background;
import tidewell.protocol.unit.Downlink;
import tidewell.web.RateLimit;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** A connected client. Whatever it does wrong costs it at most this connection, and nobody else anything. */
final class Session extends SimpleChannelInboundHandler<MqttMessage> {
    /** The silence may have been this process's own, so the socket gets this long to show what has waited in it. */
    static final long LAST_LOOK_MILLIS = 250;

    /** A payload this small costs little, whatever is in it. */
    private static final int UNCUT_BYTES = 1 << 10;

    /** A pool's two routes, its inlet and outlet, and its entry in a replica. */
    private static final int POOL_BYTES = 1_500;

    private record Route(byte[] variableHeader, Inlet inlet, boolean hello) {
        boolean heads(byte[] body) {
            int length = variableHeader.length;
            return body.length >= length && Arrays.equals(body, 0, length, variableHeader, 0, length);
        }
    }

    private final Server server;
    private final Packets packets;
    private final Writer writer;
    private final Server.ClientId client;
    private final Allowance allowance;
    private final long maxSilenceMillis;
    private final RateLimit rate;
    private final Accounts.Account account;
    private final Map<String, Inlet> inletsByPool = HashMap.newHashMap(1);
    private final Map<String, Route> routesByTopic = HashMap.newHashMap(2);
    private @Nullable Route lastRoute;
    private @Nullable Future<?> aliveCheck;
    private long heardMillis;
    private boolean over;

    Session(
            Server server,
            Packets packets,
            Writer writer,
            Server.ClientId client,
            Allowance allowance,
            int keepAliveSeconds) {
        this.server = server;
        this.packets = packets;
        this.writer = writer;
        this.client = client;
        this.allowance = allowance;
        account = server.accounts.new Account(client.identity());
        maxSilenceMillis = keepAliveSeconds * 1_500L; // MQTT-3.1.2-22
        heardMillis = packets.readMillis();
        rate = new RateLimit(allowance.packetsPerSecond(), allowance.burstPackets(), heardMillis);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        Session earlier = server.sessions.put(client, this);
        if (earlier != null) {
            earlier.writer.onItsThread(
                    () -> earlier.disconnect(Disconnect.SESSION_TAKEN_OVER, "the same client id has connected again"));
        }
        checkAlive(false);
        charge((long) Character.BYTES * client.id().length() + server.host.certificateBytes(writer.channel()));
    }

    private boolean charge(long bytes) {
        boolean fits = account.charge(bytes);
        if (!fits) {
            writer.onItsThread(() ->
                    reject(Disconnect.QUOTA_EXCEEDED, "its connections have used up their share of the node's memory"));
        }
        return fits;
    }

    /** Says whether a PUBLISH that is too large is to be passed over. If not, it costs the connection. */
    boolean dropsTooLarge(String reason) {
        if (writer.bridge && heard()) {
            rejectMessage(Disconnect.PACKET_TOO_LARGE, reason);
        }
        return writer.bridge;
    }

    private void checkAlive(boolean lastLook) {
        long leftMillis = heardMillis + maxSilenceMillis - server.clockMillis.getAsLong();
        if (leftMillis <= 0 && lastLook) {
            disconnect(Disconnect.KEEP_ALIVE_TIMEOUT, "nothing came within the keep-alive");
            return;
        }
        aliveCheck = writer.channel()
                .eventLoop()
                .schedule(
                        Background.task("MQTT keep-alive", () -> checkAlive(leftMillis <= 0)),
                        leftMillis <= 0 ? LAST_LOOK_MILLIS : leftMillis,
                        TimeUnit.MILLISECONDS);
    }

    /** Takes the body of a plain PUBLISH, if it has no properties and is to a topic that has come before. */
    boolean tookRepeat(ByteBuf in, int start, int bodyBytes) {
        byte[] body = new byte[bodyBytes];
        in.getBytes(start, body);
        Route route = lastRoute;
        if (route == null || !route.heads(body)) {
            route = routesByTopic.get(Topic.nameIn(body));
            if (route == null || !route.heads(body)) {
                return false;
            }
            lastRoute = route;
        }
        if (heard()) {
            deliver(route, body, route.variableHeader().length);
        }
        return true;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage message) {
        packets.decoded();
        if (message.decoderResult().isFailure()) {
            exceptionCaught(context, message.decoderResult().cause());
        } else if (heard()) {
            Terms.breach(message, writer.maxPacketBytes())
                    .ifPresentOrElse(breach -> reject(breach.code(), breach.reason()), () -> handle(message));
        }
    }

    /** Counts a packet. False if it was one too many. */
    private boolean heard() {
        heardMillis = packets.readMillis();
        if (!rate.allows(heardMillis)) {
            reject(Disconnect.MESSAGE_RATE_TOO_HIGH, "more than " + allowance.packetsPerSecond() + " packets a second");
        }
        return !over;
    }

    private void handle(MqttMessage message) {
        switch (message.fixedHeader().messageType()) {
            case PUBLISH -> published((MqttPublishMessage) message);
            case SUBSCRIBE -> subscribe((MqttSubscribeMessage) message);
            case UNSUBSCRIBE -> unsubscribe((MqttUnsubscribeMessage) message);
            case PINGREQ -> writer.reply(MqttMessage.PINGRESP);
            case DISCONNECT -> close();
            default -> reject(Disconnect.PROTOCOL_ERROR, message.fixedHeader().messageType() + " is not expected");
        }
    }

    private void published(MqttPublishMessage message) {
        String name = message.variableHeader().topicName();
        byte[] payload = ByteBufUtil.getBytes(message.payload());
        Optional<Topic> stray = writer.bridge && !routesByTopic.containsKey(name)
                ? Topic.parse(name).filter(topic -> !server.host.has(topic.pool()))
                : Optional.empty();
        if (stray.isPresent()) {
            answerAndForget(stray.get(), payload);
            return;
        }
        lastRoute = routesByTopic.computeIfAbsent(name, this::newRoute);
        if (lastRoute != null) {
            deliver(lastRoute, payload, 0);
        }
    }

    /** The names that one device invents must not use up the pools and the memory of its whole bridge. */
    private void answerAndForget(Topic topic, byte[] payload) {
        Inlet inlet = server.host.open(new PoolOutlet(topic.pool()));
        deliver(new Route(new byte[0], inlet, topic.hello()), payload, 0);
        inlet.closed();
    }

    private void deliver(Route route, byte[] bytes, int start) {
        var payload = UnsafeByteOperations.unsafeWrap(bytes, start, bytes.length - start);
        try {
            if (route.hello()) {
                Pieces.HELLO.of(payload).forEach(route.inlet()::hello);
            } else if (payload.size() <= UNCUT_BYTES) {
                route.inlet().reports(payload, heardMillis);
            } else {
                Pieces.REPORTS.of(payload).forEach(piece -> route.inlet().reports(piece, heardMillis));
            }
        } catch (IOException malformed) {
            rejectMessage(
                    Disconnect.PAYLOAD_FORMAT_INVALID,
                    "the payload is not a " + (route.hello() ? "Hello" : "Reports") + " of unit.proto: "
                            + malformed.getMessage());
        }
    }

    /** Null if the topic was reason to reject the client. */
    private @Nullable Route newRoute(String name) {
        Topic topic = Topic.parse(name).orElse(null);
        if (topic == null) {
            rejectMessage(Disconnect.TOPIC_NAME_INVALID, "publish to " + Topic.EXPECTED);
            return null;
        }
        if (inletsByPool.size() == allowance.maxPools() && !inletsByPool.containsKey(topic.pool())) {
            rejectMessage(
                    Disconnect.QUOTA_EXCEEDED, "a connection may name at most " + allowance.maxPools() + " pools");
            return null;
        }
        if (!inletsByPool.containsKey(topic.pool()) && !charge(POOL_BYTES)) {
            return null;
        }
        Inlet inlet = inletsByPool.computeIfAbsent(topic.pool(), pool -> server.host.open(new PoolOutlet(pool)));
        return new Route(Topic.variableHeader(name), inlet, topic.hello());
    }

    /** Publishing for a pool subscribes a client to its downlink, as section 4.5 allows. Nothing else adds to that. */
    private void subscribe(MqttSubscribeMessage message) {
        // Section 3.8.3.1 has these two options for bridges.
        writer.bridge |= client.identity().role() != Role.UNIT
                && message.payload().topicSubscriptions().stream()
                        .anyMatch(wanted ->
                                wanted.option().isNoLocal() && wanted.option().isRetainAsPublished());
        var answer =
                MqttMessageBuilders.subAck().packetId(message.variableHeader().messageId());
        message.payload()
                .topicSubscriptions()
                .forEach(wanted -> answer.addGrantedQos(
                        Topic.coversDown(wanted.topicFilter()) ? MqttQoS.AT_MOST_ONCE : MqttQoS.FAILURE));
        writer.reply(answer.build());
    }

    private void unsubscribe(MqttUnsubscribeMessage message) {
        var answer =
                MqttMessageBuilders.unsubAck().packetId(message.variableHeader().messageId());
        message.payload()
                .topics()
                .forEach(filter -> answer.addReasonCode(
                        (Topic.coversDown(filter) ? UnsubAck.SUCCESS : UnsubAck.NO_SUBSCRIPTION_EXISTED).byteValue()));
        writer.reply(answer.build());
    }

    /** A bridge passes on whatever its devices publish, so the fault is one device's, and the others keep their link. */
    private void rejectMessage(Disconnect code, String reason) {
        if (writer.bridge) {
            server.host.droppedFromBridge(writer.channel(), client.identity() + ": " + reason);
        } else {
            reject(code, reason);
        }
    }

    private void reject(Disconnect code, String reason) {
        if (!over) {
            server.host.rejected(writer.channel(), client.identity() + ": " + reason);
            disconnect(code, reason);
        }
    }

    /** It runs on the connection's thread, so that no packet can slip in behind the DISCONNECT (MQTT-3.14.4-1). */
    private void disconnect(Disconnect code, String reason) {
        if (!over) {
            writer.reply(MqttMessageBuilders.disconnect()
                    .reasonCode(code.byteValue())
                    .properties(writer.reason(reason))
                    .build());
            over = true;
            packets.stopReading();
            Farewell.begin(writer.channel());
        }
    }

    private void close() {
        over = true;
        packets.stopReading();
        var _ = writer.channel().close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        switch (problem) {
            case IOException _ -> close();
            case TooLongFrameException _ -> reject(Disconnect.PACKET_TOO_LARGE, String.valueOf(problem.getMessage()));
            default -> reject(Disconnect.MALFORMED_PACKET, "a packet is not valid MQTT 5");
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        over = true;
        if (aliveCheck != null) {
            aliveCheck.cancel(false);
        }
        server.sessions.remove(client, this);
        inletsByPool.values().forEach(Inlet::closed);
        account.close();
    }

    private final class PoolOutlet implements Outlet {
        private final String pool;
        private final byte[] variableHeader;

        /** Not read through the session, which another core changes with each packet. */
        private final Writer writer = Session.this.writer;

        PoolOutlet(String pool) {
            this.pool = pool;
            variableHeader = Topic.variableHeader(Topic.down(pool));
        }

        @Override
        public String pool() {
            return pool;
        }

        @Override
        public Identity client() {
            return client.identity();
        }

        @Override
        public boolean isBridge() {
            return writer.bridge;
        }

        @Override
        public boolean congested() {
            return writer.outbox.congested();
        }

        @Override
        public boolean send(Downlink message) {
            return !congested()
                    && writer.publish(variableHeader, message, packet -> writer.outbox.sendBy(packet, Outbox.ANY_TIME));
        }

        @Override
        public boolean sendBy(ByteBuffer message, long byMillis) {
            return !congested()
                    && writer.publish(variableHeader, message, packet -> writer.outbox.sendBy(packet, byMillis));
        }

        @Override
        public boolean sendSoon(Downlink message) {
            return !congested() && writer.publish(variableHeader, message, writer.outbox::sendSoon);
        }

        @Override
        public boolean charge(long bytes) {
            return Session.this.charge(bytes);
        }

        @Override
        public void reject(String reason) {
            writer.onItsThread(() -> rejectMessage(Disconnect.PAYLOAD_FORMAT_INVALID, reason));
        }
    }
}
