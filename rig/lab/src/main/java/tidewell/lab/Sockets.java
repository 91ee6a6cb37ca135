package tidewell.lab;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import tidewell.dispatch.host.UnitLink;
import tidewell.protocol.Layout;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;
import tidewell.simulator.Client;
import tidewell.simulator.Network;

/** The connections between a fleet's clients and the lab's nodes. The fleet adds its own delays and losses. */
final class Sockets implements Network {
    private record End(int shard, int machine) {}

    /** Stands for firmware that sends something else than the agent has made. */
    UnaryOperator<Reports> firmware = UnaryOperator.identity();

    /** Stands for firmware that refuses some commands. */
    UnaryOperator<Downlink> taken = UnaryOperator.identity();

    private final String pool;
    private final Map<String, Integer> slotByName = new HashMap<>();
    private final Cluster cluster;
    private final Consumer<Downlink> toFleet;
    private final Map<Client, Map<End, Socket>> open = new HashMap<>();

    Sockets(String pool, List<Unit> roster, Cluster cluster, Consumer<Downlink> toFleet) {
        this.pool = pool;
        roster.forEach(unit -> slotByName.put(unit.getName(), unit.getSlot()));
        this.cluster = cluster;
        this.toFleet = toFleet;
    }

    @Override
    public void connect(Client client) {
        cluster.layout()
                .buckets()
                .forEach(bucket ->
                        bucket.holders().forEach(holder -> socket(client, new End(bucket.shard(), holder.node()))));
    }

    @Override
    public void send(Client from, String pool, Reports reports) {
        ByteString payload = firmware.apply(reports).toByteString();
        Layout.Bucket bucket = cluster.layout()
                .buckets()
                .get(reports.getShard() % cluster.layout().buckets().size());
        for (Layout.Holder holder : bucket.holders()) {
            Socket socket = socket(from, new End(bucket.shard(), holder.node()));
            Node node = socket.node;
            node.run(() -> {
                long readMillis = node.nowMillis();
                node.inbox.add(from, () -> node.replica.reports(socket, payload, readMillis));
            });
        }
    }

    @Override
    public void disconnect(Client client) {
        for (Socket socket : open.getOrDefault(client, Map.of()).values()) {
            socket.node.run(() -> socket.node.inbox.add(client, () -> socket.node.replica.closed(socket)));
        }
        open.remove(client);
    }

    /** Dials the node first if it has not been dialled since it started. */
    private Socket socket(Client client, End end) {
        Map<End, Socket> sockets = open.computeIfAbsent(client, _ -> new LinkedHashMap<>());
        Node node = cluster.group(end.shard()).node(end.machine());
        Socket socket = sockets.get(end);
        if (socket == null || !socket.node.equals(node)) {
            var dialled = new Socket(node);
            sockets.put(end, dialled);
            List<Layout.Bucket> buckets = cluster.layout().buckets();
            Hello hello = Hello.newBuilder()
                    .addAllUnits(client.units(pool).stream()
                            .filter(name -> buckets.get(slotByName.getOrDefault(name, 0) % buckets.size())
                                            .shard()
                                    == end.shard())
                            .toList())
                    .build();
            node.run(() -> node.replica.hello(dialled, hello));
            return dialled;
        }
        return socket;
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
            toFleet.accept(taken.apply(message));
        }

        @Override
        public void reject(String reason) {
            throw new IllegalStateException("a simulated client broke the protocol: " + reason);
        }
    }
}
