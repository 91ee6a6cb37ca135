package tidewell.node.mqtt;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidewell.node.runtime.RateLimit;
import tidewell.node.runtime.Sockets;
import tidewell.node.runtime.Tally.Count;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.web.Identity;

/** A connected client. Whatever it does wrong costs it this connection, and nobody else anything. */
final class Session extends SimpleChannelInboundHandler<MqttMessage> {
    /** MQTT allows a silence of one and a half keep-alives, and it is checked at every half. */
    private static final int SILENT_CHECKS_ALLOWED = 3;

    private static final int PUBLISH_OVERHEAD_BYTES = 8;
    private static final MqttFixedHeader PUBLISH =
            new MqttFixedHeader(MqttMessageType.PUBLISH, false, MqttQoS.AT_MOST_ONCE, false, 0);

    private record Route(Link link, boolean hello) {}

    private final MqttServer server;
    private final Channel channel;
    private final MqttServer.ClientId client;
    private final Allowance allowance;
    private final int keepAliveSeconds;
    private final long largestAcceptedBytes;
    private final RateLimit packets;
    private final Map<String, Link> linksByPool = HashMap.newHashMap(1);
    private final Map<String, Route> routesByTopic = HashMap.newHashMap(2);
    private int silentChecks;
    private volatile boolean rejected;

    Session(
            MqttServer server,
            Channel channel,
            MqttServer.ClientId client,
            Allowance allowance,
            int keepAliveSeconds,
            long largestAcceptedBytes) {
        this.server = server;
        this.channel = channel;
        this.client = client;
        this.allowance = allowance;
        this.keepAliveSeconds = keepAliveSeconds;
        this.largestAcceptedBytes = largestAcceptedBytes;
        this.packets = new RateLimit(allowance.packetsPerSecond(), allowance.burstPackets(), server.clock.nowMillis());
    }

    Identity identity() {
        return client.identity();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        Session earlier = server.sessions.put(client, this);
        if (earlier != null) {
            earlier.disconnect(Disconnect.SESSION_TAKEN_OVER, "the same client id has connected again");
        }
        var checks = context.executor()
                .scheduleWithFixedDelay(
                        this::checkAlive, keepAliveSeconds * 500L, keepAliveSeconds * 500L, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> checks.cancel(false));
    }

    private void checkAlive() {
        if (++silentChecks > SILENT_CHECKS_ALLOWED) {
            disconnect(Disconnect.KEEP_ALIVE_TIMEOUT, "nothing came within the keep-alive");
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage message) {
        long readMillis = server.clock.nowMillis();
        silentChecks = 0;
        if (rejected) {
            return;
        }
        if (message.decoderResult().isFailure()) {
            exceptionCaught(context, message.decoderResult().cause());
        } else if (!packets.allows(readMillis)) {
            reject(Disconnect.MESSAGE_RATE_TOO_HIGH, "more than " + allowance.packetsPerSecond() + " packets a second");
        } else {
            handle(message, readMillis);
        }
    }

    private void handle(MqttMessage message, long readMillis) {
        switch (message.fixedHeader().messageType()) {
            case PUBLISH -> published((MqttPublishMessage) message, readMillis);
            case SUBSCRIBE -> subscribe((MqttSubscribeMessage) message);
            case UNSUBSCRIBE -> unsubscribe((MqttUnsubscribeMessage) message);
            case PINGREQ -> reply(MqttMessage.PINGRESP);
            case DISCONNECT -> Sockets.close(channel);
            default -> reject(Disconnect.PROTOCOL_ERROR, message.fixedHeader().messageType() + " is not expected");
        }
    }

    private void published(MqttPublishMessage message, long readMillis) {
        if (message.fixedHeader().qosLevel() != MqttQoS.AT_MOST_ONCE) {
            reject(Disconnect.QOS_NOT_SUPPORTED, "publish with QoS 0");
            return;
        }
        if (message.fixedHeader().isRetain()) {
            reject(Disconnect.RETAIN_NOT_SUPPORTED, "publish without retain");
            return;
        }
        Route route = route(message.variableHeader().topicName());
        if (route == null) {
            return;
        }
        byte[] payload = ByteBufUtil.getBytes(message.payload());
        if (route.hello()) {
            hello(route.link(), payload);
        } else {
            server.tally.add(Count.REPORT_MESSAGES);
            server.uplink().reports(route.link(), UnsafeByteOperations.unsafeWrap(payload), readMillis);
        }
    }

    private void hello(Link link, byte[] payload) {
        try {
            server.uplink().hello(link, Hello.parseFrom(payload));
        } catch (InvalidProtocolBufferException malformed) {
            reject(Disconnect.PAYLOAD_FORMAT_INVALID, "the payload is not a Hello of unit.proto");
        }
    }

    /** Null if the topic was reason to reject the client. */
    private @Nullable Route route(String name) {
        Route known = routesByTopic.get(name);
        if (known != null) {
            return known;
        }
        Topic topic = Topic.parse(name).orElse(null);
        if (topic == null) {
            reject(Disconnect.TOPIC_NAME_INVALID, "publish to " + Topic.EXPECTED);
            return null;
        }
        if (linksByPool.size() == allowance.maxPools() && !linksByPool.containsKey(topic.pool())) {
            reject(Disconnect.QUOTA_EXCEEDED, "a connection may name at most " + allowance.maxPools() + " pools");
            return null;
        }
        var route = new Route(linksByPool.computeIfAbsent(topic.pool(), pool -> new Link(this, pool)), topic.hello());
        routesByTopic.put(name, route);
        return route;
    }

    /** A client gets the downlink of the pools that it publishes to, and no other, whatever it subscribes to. */
    private void subscribe(MqttSubscribeMessage message) {
        var answer =
                MqttMessageBuilders.subAck().packetId(message.variableHeader().messageId());
        message.payload()
                .topicSubscriptions()
                .forEach(wanted -> answer.addGrantedQos(
                        Topic.coversDown(wanted.topicFilter()) ? MqttQoS.AT_MOST_ONCE : MqttQoS.FAILURE));
        reply(answer.build());
    }

    private void unsubscribe(MqttUnsubscribeMessage message) {
        var answer =
                MqttMessageBuilders.unsubAck().packetId(message.variableHeader().messageId());
        message.payload().topics().forEach(_ -> answer.addReasonCode((short) 0));
        reply(answer.build());
    }

    boolean congested() {
        return !channel.isWritable();
    }

    /** Any thread may call this. */
    void publish(String topic, Downlink message) {
        int packetBytes = message.getSerializedSize() + topic.length() + PUBLISH_OVERHEAD_BYTES;
        if (packetBytes > largestAcceptedBytes) {
            reject(
                    Disconnect.PACKET_TOO_LARGE,
                    "raise the Maximum Packet Size: a message has " + packetBytes + " bytes");
        } else if (congested()) {
            server.tally.add(Count.DOWNLINKS_SHED);
        } else {
            server.tally.add(Count.DOWNLINKS);
            var header = new MqttPublishVariableHeader(topic, 0);
            Sockets.send(
                    channel, new MqttPublishMessage(PUBLISH, header, Unpooled.wrappedBuffer(message.toByteArray())));
        }
    }

    private void reply(MqttMessage message) {
        if (!congested()) {
            Sockets.send(channel, message);
        }
    }

    /** Any thread may call this. */
    void reject(Disconnect code, String reason) {
        if (!rejected) {
            server.rejected(channel, identity() + ": " + reason);
            disconnect(code, reason);
        }
    }

    private void disconnect(Disconnect code, String reason) {
        rejected = true;
        var properties = new MqttProperties();
        properties.add(new MqttProperties.StringProperty(MqttProperties.REASON_STRING, reason));
        reply(MqttMessageBuilders.disconnect()
                .reasonCode(code.byteValue())
                .properties(properties)
                .build());
        Sockets.close(channel);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        switch (problem) {
            case IOException _ -> Sockets.close(channel);
            case TooLongFrameException _ ->
                reject(
                        Disconnect.PACKET_TOO_LARGE,
                        "a packet may have at most " + allowance.maxPacketBytes() + " bytes");
            default -> reject(Disconnect.MALFORMED_PACKET, "a packet is not valid MQTT 5");
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        server.sessions.remove(client, this);
        linksByPool.values().forEach(server.uplink()::closed);
    }
}
