package tidewell.simulator.live;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One MQTT 5 connection to a node. It stamps what it reads on the socket's thread, and does all else on the fleet's.
 */
final class Connection extends SimpleChannelInboundHandler<MqttMessage> {
    private static final int KEEP_ALIVE_SECONDS = 60;
    private static final MqttFixedHeader PUBLISH =
            new MqttFixedHeader(MqttMessageType.PUBLISH, false, MqttQoS.AT_MOST_ONCE, false, 0);

    /** Is told nothing once the connection has ended or been closed. */
    interface Listener {
        void accepted();

        void published(String topic, byte[] payload, long arrivedMicros);

        void pinged();

        void ended(String cause);
    }

    private final FleetQueue queue;
    private final String clientId;
    private final Listener listener;
    private final Channel channel;
    private boolean over;
    private boolean unflushed;

    Connection(FleetQueue queue, String clientId, Listener listener, Channel channel) {
        this.queue = queue;
        this.clientId = clientId;
        this.listener = listener;
        this.channel = channel;
    }

    /** Drops the message if the node has left too much unread: a newer report will say all that it did. */
    void publish(String topic, byte[] payload) {
        write(new MqttPublishMessage(
                PUBLISH, new MqttPublishVariableHeader(topic, 0), Unpooled.wrappedBuffer(payload)));
    }

    void ping() {
        write(MqttMessage.PINGREQ);
    }

    /** Whether this is the first call since it was last flushed. */
    boolean markUnflushed() {
        boolean first = !unflushed;
        unflushed = true;
        return first;
    }

    /** Wakes each socket thread once, where flushing one by one would wake it for nearly every connection. */
    static void flushAll(List<Connection> connections) {
        Map<EventLoop, List<Channel>> byThread = new HashMap<>(4);
        for (Connection connection : connections) {
            connection.unflushed = false;
            byThread.computeIfAbsent(connection.channel.eventLoop(), _ -> new ArrayList<>())
                    .add(connection.channel);
        }
        byThread.forEach((thread, channels) -> thread.execute(() -> channels.forEach(Channel::flush)));
    }

    void close() {
        over = true;
        var _ = channel.close();
    }

    /** Any thread may call this. */
    void fail(String cause) {
        tell(listener -> {
            close();
            listener.ended(cause);
        });
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        write(MqttMessageBuilders.connect()
                .protocolVersion(MqttVersion.MQTT_5)
                .clientId(clientId)
                .cleanSession(true)
                .keepAlive(KEEP_ALIVE_SECONDS)
                .build());
        channel.flush();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage message) {
        long arrivedMicros = FleetQueue.nowMicros();
        if (message.decoderResult().isFailure()) {
            fail("it does not speak MQTT 5");
        } else if (message instanceof MqttPublishMessage publish) {
            String topic = publish.variableHeader().topicName();
            byte[] payload = ByteBufUtil.getBytes(publish.payload());
            tell(listener -> listener.published(topic, payload, arrivedMicros));
        } else if (message instanceof MqttConnAckMessage answer) {
            answered(answer.variableHeader().connectReturnCode());
        } else if (message.fixedHeader().messageType() == MqttMessageType.PINGRESP) {
            tell(Listener::pinged);
        } else {
            fail("it sent " + message.fixedHeader().messageType() + reasonIn(message));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail("it closed the connection");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        fail(String.valueOf(problem.getMessage()));
    }

    private void answered(MqttConnectReturnCode code) {
        if (code == MqttConnectReturnCode.CONNECTION_ACCEPTED) {
            tell(Listener::accepted);
        } else {
            fail("it answered " + code);
        }
    }

    private static String reasonIn(MqttMessage message) {
        return message.variableHeader() instanceof MqttReasonCodeAndPropertiesVariableHeader header
                        && header.properties().getProperty(MqttProperties.REASON_STRING)
                                instanceof MqttProperties.StringProperty reason
                ? ": " + reason.value()
                : "";
    }

    private void write(MqttMessage message) {
        if (channel.isWritable()) {
            var _ = channel.write(message, channel.voidPromise());
        }
    }

    private void tell(Consumer<Listener> news) {
        queue.post(() -> {
            if (!over) {
                news.accept(listener);
            }
        });
    }
}
