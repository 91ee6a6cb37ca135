package tidewell.simulator.conformance;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidewell.input.InputException;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;
import tidewell.web.Credentials;

/** The MQTT ports of a {@link StandIn}. */
final class Ports implements AutoCloseable {
    private static final int MAX_PACKET_BYTES = 4 << 20;
    private static final int MAX_CONNECTIONS = 100;
    private static final Pattern TOPIC = Pattern.compile("tidewell/v1/([^/+#]+)/(hello|reports)");

    final StandIn nodes = new StandIn();

    private final EventLoopGroup thread = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final ChannelGroup connections = new DefaultChannelGroup(thread.next());
    private final @Nullable Credentials credentials;
    private volatile boolean reachable;

    Ports(@Nullable Credentials credentials) {
        this.credentials = credentials;
    }

    /** Takes three ports in a row, or any three if the first is 0. Returns the address to give the agent. */
    String listen(String host, int firstPort) {
        List<String> addresses = new ArrayList<>();
        for (int node = 0; node < StandIn.NODES; node++) {
            addresses.add(host + ":" + bind(node, new InetSocketAddress(host, firstPort == 0 ? 0 : firstPort + node)));
        }
        nodes.listenAt(addresses);
        reachable = true;
        return addresses.getFirst();
    }

    /** Closes every connection, and each new one until {@link #mend}. */
    void cut() {
        reachable = false;
        connections.close().awaitUninterruptibly();
    }

    void mend() {
        reachable = true;
    }

    @Override
    public void close() {
        thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private int bind(int node, InetSocketAddress address) {
        ChannelFuture bound = new ServerBootstrap()
                .group(thread)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(node, channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new InputException("cannot listen on " + address.getHostString() + ":" + address.getPort() + " ("
                    + bound.cause() + "). Choose another --host or --port.");
        }
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    private void accept(int node, Channel channel) {
        connections.add(channel);
        if (!reachable || connections.size() > MAX_CONNECTIONS) {
            var _ = channel.close();
            return;
        }
        if (credentials != null) {
            channel.pipeline().addLast(new SslHandler(credentials.serverEngine()));
        }
        channel.pipeline().addLast(MqttEncoder.INSTANCE, new MqttDecoder(MAX_PACKET_BYTES), new Visit(node, channel));
    }

    /** One connection. */
    private final class Visit extends SimpleChannelInboundHandler<MqttMessage> {
        private final int node;
        private final Channel channel;

        Visit(int node, Channel channel) {
            this.node = node;
            this.channel = channel;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, MqttMessage message) {
            if (message.decoderResult().isFailure()) {
                refuse("it sent a packet that is not valid MQTT 5");
            } else if (message instanceof MqttConnectMessage connect) {
                connect(connect);
            } else if (message instanceof MqttPublishMessage publish) {
                published(publish);
            } else if (message instanceof MqttSubscribeMessage subscribe) {
                var answer = MqttMessageBuilders.subAck()
                        .packetId(subscribe.variableHeader().messageId());
                subscribe.payload().topicSubscriptions().forEach(_ -> answer.addGrantedQos(MqttQoS.AT_MOST_ONCE));
                send(answer.build());
            } else if (message.fixedHeader().messageType() == MqttMessageType.PINGREQ) {
                send(MqttMessage.PINGRESP);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
            if (!(problem instanceof IOException)) {
                refuse("its connection failed: " + problem.getMessage());
            }
        }

        private void connect(MqttConnectMessage request) {
            var terms = new MqttMessageBuilders.ConnAckPropertiesBuilder();
            if (request.payload().clientIdentifier().isEmpty()) {
                terms.assignedClientId(channel.id().asShortText());
            }
            if (request.variableHeader().version() == MqttVersion.MQTT_5.protocolLevel()) {
                send(MqttMessageBuilders.connAck()
                        .returnCode(MqttConnectReturnCode.CONNECTION_ACCEPTED)
                        .properties(terms.build())
                        .build());
            } else {
                refuse("it connected with an MQTT version other than 5");
            }
        }

        private void published(MqttPublishMessage message) {
            Matcher topic = TOPIC.matcher(message.variableHeader().topicName());
            if (!topic.matches()) {
                refuse("it published to a topic other than tidewell/v1/POOL/hello or tidewell/v1/POOL/reports");
            } else if (message.fixedHeader().qosLevel() != MqttQoS.AT_MOST_ONCE
                    || message.fixedHeader().isRetain()) {
                refuse("it published with retain, or with a QoS other than 0");
            } else {
                take(topic.group(1), topic.group(2), ByteBufUtil.getBytes(message.payload()));
            }
        }

        private void take(String pool, String kind, byte[] payload) {
            Consumer<Downlink> downlink = message -> send(MqttMessageBuilders.publish()
                    .topicName("tidewell/v1/" + pool + "/down")
                    .qos(MqttQoS.AT_MOST_ONCE)
                    .payload(Unpooled.wrappedBuffer(message.toByteArray()))
                    .build());
            try {
                if (kind.equals("hello")) {
                    nodes.hello(node, pool, Hello.parseFrom(payload), downlink);
                } else {
                    nodes.reports(node, Reports.parseFrom(payload), downlink);
                }
            } catch (InvalidProtocolBufferException _) {
                refuse("what it published to " + kind + " is not that message of unit.proto");
            }
        }

        private void send(MqttMessage message) {
            var _ = channel.writeAndFlush(message);
        }

        private void refuse(String why) {
            nodes.complain(why);
            var _ = channel.close();
        }
    }
}
