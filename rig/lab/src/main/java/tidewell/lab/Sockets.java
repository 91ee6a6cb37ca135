package tidewell.lab;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import tidewell.dispatch.UnitLink;
import tidewell.protocol.Layout;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;
import tidewell.simulator.Client;
import tidewell.simulator.Network;

/** The connections between a fleet's clients and the lab's nodes. The fleet adds its own delays and losses. */
final class Sockets implements Network {
    private final String pool;
    private final Cluster cluster;
    private final Consumer<Downlink> toFleet;
    private final Map<Client, Socket[]> open = new HashMap<>();

    Sockets(String pool, Cluster cluster, Consumer<Downlink> toFleet) {
        this.pool = pool;
        this.cluster = cluster;
        this.toFleet = toFleet;
    }

    @Override
    public void connect(Client client) {
        Cluster.MEMBERS.forEach(node -> socket(client, node));
    }

    @Override
    public void send(Client from, String pool, Reports reports) {
        ByteString payload = reports.toByteString();
        for (Layout.Holder holder : Cluster.LAYOUT.holdersOf(reports.getShard())) {
            Socket socket = socket(from, holder.node());
            socket.node.run(() -> socket.node.replica.reports(socket, payload, socket.node.nowMillis()));
        }
    }

    @Override
    public void disconnect(Client client) {
        for (Socket socket : open.getOrDefault(client, new Socket[0])) {
            socket.node.run(() -> socket.node.replica.closed(socket));
        }
        open.remove(client);
    }

    /** Dials the node first if it has not been dialled since it started. */
    private Socket socket(Client client, int id) {
        Socket[] sockets = open.computeIfAbsent(client, _ -> new Socket[Cluster.NODES]);
        Node node = cluster.node(id);
        if (sockets[id] == null || !sockets[id].node.equals(node)) {
            var socket = new Socket(node);
            sockets[id] = socket;
            Hello hello = Hello.newBuilder().addAllUnits(client.units(pool)).build();
            node.run(() -> node.replica.hello(socket, hello));
        }
        return sockets[id];
    }

    private final class Socket implements UnitLink {
        final Node node;

        Socket(Node node) {
            this.node = node;
        }

        @Override
        public boolean speaksFor(Unit unit) {
            return true;
        }

        @Override
        public boolean congested() {
            return false;
        }

        @Override
        public void send(Downlink message) {
            toFleet.accept(message);
        }

        @Override
        public void reject(String reason) {
            throw new IllegalStateException("a simulated client broke the protocol: " + reason);
        }
    }
}
