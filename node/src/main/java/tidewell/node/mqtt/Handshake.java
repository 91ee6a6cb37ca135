package tidewell.node.mqtt;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttConnectVariableHeader;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageBuilders.ConnAckPropertiesBuilder;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import tidewell.node.runtime.Sockets;
import tidewell.web.Identity;

/** A connection until its CONNECT is answered, when a {@link Session} takes its place. */
final class Handshake extends SimpleChannelInboundHandler<MqttMessage> {
    private static final int CONNECT_WITHIN_SECONDS = 10;
    private static final int MAX_KEEP_ALIVE_SECONDS = 60;

    private final MqttServer server;
    private final MqttDecoder decoder;

    Handshake(MqttServer server, MqttDecoder decoder) {
        this.server = server;
        this.decoder = decoder;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Runnable giveUp = () -> {
            if (!context.isRemoved()) {
                Sockets.close(context.channel());
            }
        };
        var _ = context.executor().schedule(giveUp, CONNECT_WITHIN_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage message) {
        Channel channel = context.channel();
        if (!channel.isActive()) {
            return;
        }
        if (!(message instanceof MqttConnectMessage connect)
                || message.decoderResult().isFailure()) {
            server.rejected(channel, "it did not start with an MQTT CONNECT");
            Sockets.close(channel);
            return;
        }
        Optional<Identity> identity = server.sockets.identify(channel);
        Optional<Allowance> allowance = identity.map(Identity::role).flatMap(Allowance::of);
        MqttConnectVariableHeader header = connect.variableHeader();
        if (header.version() != MqttVersion.MQTT_5.protocolLevel()) {
            refuse(channel, MqttConnectReturnCode.CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION, "use MQTT 5");
        } else if (header.properties().getProperty(MqttProperties.AUTHENTICATION_METHOD) != null) {
            refuse(channel, MqttConnectReturnCode.CONNECTION_REFUSED_BAD_AUTHENTICATION_METHOD, "use a certificate");
        } else if (allowance.isEmpty()) {
            refuse(
                    channel,
                    MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED_5,
                    "use a maker's or a unit's identity");
        } else {
            accept(channel, connect, identity.orElseThrow(), allowance.orElseThrow());
        }
    }

    private void accept(Channel channel, MqttConnectMessage connect, Identity identity, Allowance allowance) {
        var terms = new ConnAckPropertiesBuilder()
                .sessionExpiryInterval(0)
                .maximumQos((byte) 0)
                .retainAvailable(false)
                .maximumPacketSize(allowance.maxPacketBytes())
                .subscriptionIdentifiersAvailable(false)
                .sharedSubscriptionAvailable(false);
        String id = connect.payload().clientIdentifier();
        if (id.isEmpty()) {
            id = UUID.randomUUID().toString();
            terms.assignedClientId(id);
        }
        int keepAliveSeconds = connect.variableHeader().keepAliveTimeSeconds();
        if (keepAliveSeconds == 0 || keepAliveSeconds > MAX_KEEP_ALIVE_SECONDS) {
            keepAliveSeconds = MAX_KEEP_ALIVE_SECONDS;
            terms.serverKeepAlive(keepAliveSeconds);
        }
        decoder.setMaxBytesInMessage(allowance.maxPacketBytes());
        answer(channel, MqttConnectReturnCode.CONNECTION_ACCEPTED, terms);
        var client = new MqttServer.ClientId(identity, id);
        var session = new Session(server, channel, client, allowance, keepAliveSeconds, largestAccepted(connect));
        channel.pipeline().replace(this, "session", session);
    }

    private static long largestAccepted(MqttConnectMessage connect) {
        return connect.variableHeader().properties().getProperty(MqttProperties.MAXIMUM_PACKET_SIZE)
                        instanceof MqttProperties.IntegerProperty limit
                ? Integer.toUnsignedLong(limit.value())
                : Long.MAX_VALUE;
    }

    private void refuse(Channel channel, MqttConnectReturnCode code, String advice) {
        server.rejected(channel, "it must " + advice);
        answer(channel, code, new ConnAckPropertiesBuilder().reasonString(advice));
        Sockets.close(channel);
    }

    private static void answer(Channel channel, MqttConnectReturnCode code, ConnAckPropertiesBuilder properties) {
        Sockets.send(
                channel,
                MqttMessageBuilders.connAck()
                        .returnCode(code)
                        .properties(properties.build())
                        .build());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        if (!(problem instanceof IOException)) {
            server.rejected(context.channel(), cause(problem));
        }
        Sockets.close(context.channel());
    }

    /** The innermost one: the JDK wraps a client's giving up on its handshake as an "Unexpected exception". */
    private static String cause(Throwable problem) {
        Throwable inner = problem.getCause();
        return inner == null ? String.valueOf(problem.getMessage()) : cause(inner);
    }
}
