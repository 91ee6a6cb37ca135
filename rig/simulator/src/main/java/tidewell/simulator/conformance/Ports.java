package tidewell.simulator.conformance;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidewell.common.InputException;
import tidewell.mqtt.Allowance;
import tidewell.mqtt.Host;
import tidewell.mqtt.Inlet;
import tidewell.mqtt.Outlet;
import tidewell.mqtt.Server;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;

/** The MQTT ports of a {@link StandIn}. */
final class Ports implements AutoCloseable {
    private static final int MAX_CONNECTIONS = 100;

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
        var server = new Server(new Node(node), StandIn::nowMillis);
        ChannelFuture bound = new ServerBootstrap()
                .group(thread)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(server, channel);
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

    private void accept(Server server, Channel channel) {
        connections.add(channel);
        if (!reachable || connections.size() > MAX_CONNECTIONS) {
            var _ = channel.close();
            return;
        }
        if (credentials != null) {
            channel.pipeline().addLast(new SslHandler(credentials.serverEngine()));
        }
        server.attach(channel);
    }

    /** One node. Whoever connects is held to a unit's allowance, as it will be in a cluster with TLS. */
    private final class Node implements Host {
        private final int number;

        Node(int number) {
            this.number = number;
        }

        @Override
        public Optional<Identity> identify(Channel channel) {
            return Optional.of(Identity.LOCAL);
        }

        @Override
        public Optional<Allowance> allowance(Identity client) {
            return Optional.of(Allowance.UNIT);
        }

        @Override
        public Inlet open(Outlet outlet) {
            return new Visit(nodes, number, outlet);
        }

        @Override
        public void rejected(Channel channel, String reason) {
            nodes.complain("a node closed its connection: " + reason);
        }
    }

    private record Visit(StandIn nodes, int node, Outlet outlet) implements Inlet {
        @Override
        public void hello(ByteString payload) {
            try {
                nodes.hello(node, outlet.pool(), Hello.parseFrom(payload), outlet::send);
            } catch (InvalidProtocolBufferException _) {
                outlet.reject("the payload is not a Hello of unit.proto");
            }
        }

        @Override
        public void reports(ByteString payload, long readMillis) {
            try {
                nodes.reports(node, Reports.parseFrom(payload), outlet::send);
            } catch (InvalidProtocolBufferException _) {
                outlet.reject("the payload is not a Reports of unit.proto");
            }
        }

        @Override
        public void closed() {
            // The node keeps this way to the unit until a new connection replaces it.
        }
    }
}
