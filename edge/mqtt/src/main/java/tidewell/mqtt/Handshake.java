package tidewell.mqtt;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.io.IOException;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import tidewell.protocol.Background;
import tidewell.web.Handshakes;
import tidewell.web.identity.Identity;

/** A connection until its CONNECT is answered, when a {@link Session} takes its place. */
final class Handshake extends SimpleChannelInboundHandler<MqttMessage> {
    private static final int CONNECT_WITHIN_SECONDS = 10;
    private static final int MAX_KEEP_ALIVE_SECONDS = 60;
    private static final Terms.Refusal NO_UNITS = new Terms.Refusal(
            MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED_5,
            "use a maker's or a unit's identity that is neither revoked nor expired");

    private final Server server;
    private final Packets packets;

    Handshake(Server server, Packets packets) {
        this.server = server;
        this.packets = packets;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Runnable giveUp = () -> {
            if (!context.isRemoved()) {
                close(context.channel());
            }
        };
        var _ = context.executor()
                .schedule(Background.task("MQTT handshake", giveUp), CONNECT_WITHIN_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage message) {
        packets.decoded();
        Optional<String> failure = Handshakes.failureOf(context.channel());
        if (failure.isPresent()) {
            server.host.rejected(context.channel(), failure.get());
            close(context.channel());
        } else if (message.decoderResult().isFailure()) {
            exceptionCaught(context, message.decoderResult().cause());
        } else if (message instanceof MqttConnectMessage connect) {
            answer(context.channel(), connect);
        } else {
            server.host.rejected(context.channel(), "it did not start with an MQTT CONNECT");
            close(context.channel());
        }
    }

    private void answer(Channel channel, MqttConnectMessage connect) {
        var writer = new Writer(server, channel, Terms.maxPacketBytes(connect.variableHeader()));
        Optional<Identity> identity = server.host.identify(channel);
        Optional<Allowance> allowance = identity.flatMap(server.host::allowance);
        Terms.refusal(connect.variableHeader())
                .or(() -> allowance.isEmpty() ? Optional.of(NO_UNITS) : Optional.empty())
                .ifPresentOrElse(
                        refusal -> refuse(writer, refusal),
                        () -> accept(writer, connect, identity.orElseThrow(), allowance.orElseThrow()));
    }

    private void accept(Writer writer, MqttConnectMessage connect, Identity identity, Allowance allowance) {
        var terms = Terms.offered(allowance);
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
        writer.reply(connAck(MqttConnectReturnCode.CONNECTION_ACCEPTED, terms.build()));
        var session =
                new Session(server, packets, writer, new Server.ClientId(identity, id), allowance, keepAliveSeconds);
        writer.channel().pipeline().replace(this, "session", session);
        packets.serve(session, allowance);
    }

    private void refuse(Writer writer, Terms.Refusal refusal) {
        server.host.rejected(writer.channel(), "it must " + refusal.advice());
        writer.reply(connAck(refusal.code(), writer.reason(refusal.advice())));
        packets.stopReading();
        Farewell.begin(writer.channel());
    }

    private static MqttMessage connAck(MqttConnectReturnCode code, MqttProperties properties) {
        return MqttMessageBuilders.connAck()
                .returnCode(code)
                .properties(properties)
                .build();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        if (!(problem instanceof IOException) && context.channel().isOpen()) {
            server.host.rejected(context.channel(), "it did not get as far as an MQTT 5 CONNECT: " + cause(problem));
        }
        close(context.channel());
    }

    private void close(Channel channel) {
        packets.stopReading();
        var _ = channel.close();
    }

    /** The innermost one: the JDK wraps a client's giving up on its handshake as an "Unexpected exception". */
    private static String cause(Throwable problem) {
        Throwable inner = problem.getCause();
        return inner == null ? String.valueOf(problem.getMessage()) : cause(inner);
    }
}
