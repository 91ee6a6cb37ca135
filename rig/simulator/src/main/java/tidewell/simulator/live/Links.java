package tidewell.simulator.live;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import tidewell.common.Address;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Reports;
import tidewell.protocol.unit.Welcome;
import tidewell.simulator.Client;
import tidewell.simulator.Fleet;
import tidewell.simulator.Network;

/** A fleet and the MQTT links of all its clients. Only the fleet's thread calls it. */
final class Links implements Network {
    /** Each client is looked after this often, a few at a time. */
    private static final long ROUND_MICROS = 100_000;

    final FleetQueue queue;
    final Dialer dialer;
    final List<Address> nodes;
    final String part;
    final Fleet fleet;

    private final Map<Client, ClientLinks> byClient = new HashMap<>();
    private final List<ClientLinks> clients = new ArrayList<>();
    private final Map<String, String> poolsByDownTopic = new HashMap<>();
    private final Map<String, Route> routes = new HashMap<>();
    private final Set<Address> cut = new HashSet<>();
    private final List<Connection> unflushed = new ArrayList<>();
    private String lastProblem = "no connection has failed";
    private long tickedMicros;
    private int nextClient;

    Links(FleetQueue queue, Dialer dialer, List<Address> nodes, String part, Function<Network, Fleet> makeFleet) {
        this.queue = queue;
        this.dialer = dialer;
        this.nodes = nodes;
        this.part = part;
        fleet = makeFleet.apply(this);
        for (Client client : fleet.clients()) {
            clients.add(of(client));
            client.pools().forEach(pool -> poolsByDownTopic.put(Route.topic(pool, "down"), pool));
        }
        tickedMicros = FleetQueue.nowMicros();
    }

    /** What keeps some unit from being admitted and linked to all its holders. */
    Optional<String> lack() {
        long unready = clients.stream().filter(client -> !client.ready()).count();
        return unready == 0
                ? Optional.empty()
                : Optional.of("%d of %d clouds and direct units are not linked (%s)"
                        .formatted(unready, clients.size(), lastProblem));
    }

    void cut(Address node) {
        cut.add(node);
    }

    void mend(Address node) {
        cut.remove(node);
    }

    /** Looks after the clients whose turn has come, and sends what has been written since the last call. */
    void tick(long nowMicros) {
        long due = Math.min(nowMicros - tickedMicros, ROUND_MICROS) * clients.size() / ROUND_MICROS;
        for (long i = 0; i < due; i++) {
            clients.get(nextClient).tick(nowMicros);
            nextClient = (nextClient + 1) % clients.size();
            tickedMicros = nowMicros;
        }
        Connection.flushAll(unflushed);
        unflushed.clear();
    }

    @Override
    public void send(Client from, String pool, Reports reports) {
        of(from).send(pool, reports);
    }

    @Override
    public void send(Client from, String pool, int bucket, byte[] reports) {
        of(from).publish(pool, reports, route(pool).holders().get(bucket));
    }

    @Override
    public void disconnect(Client client) {
        of(client).disconnect();
    }

    @Override
    public void connect(Client client) {
        of(client).connect(FleetQueue.nowMicros());
    }

    void closed(Client client, Address node) {
        of(client).closed(node);
    }

    boolean isCut(Address node) {
        return !cut.isEmpty() && cut.contains(node);
    }

    Route route(String pool) {
        return routes.computeIfAbsent(pool, _ -> Route.of(pool, fleet.layout(pool)));
    }

    void flushSoon(Connection connection) {
        if (connection.markUnflushed()) {
            unflushed.add(connection);
        }
    }

    void noteProblem(String problem) {
        lastProblem = problem;
    }

    /** Commands go to the fleet even when their units cannot hear, since the history lists them as lost. */
    void receive(Client client, Address node, String topic, byte[] payload, long arrivedMicros) {
        String pool = poolsByDownTopic.get(topic);
        if (pool == null) {
            noteProblem(node + ": it published to " + topic);
            return;
        }
        try {
            Downlink message = Downlink.parseFrom(payload);
            if (!client.isCloud()) {
                of(client).heard(pool, node, message, arrivedMicros);
            }
            if (!message.hasWelcome()) {
                fleet.receive(pool, message, arrivedMicros);
            } else if (client.hears()) {
                welcome(client, pool, message, arrivedMicros);
            }
        } catch (InvalidProtocolBufferException _) {
            noteProblem(node + ": it sent something that is not a Downlink");
        }
    }

    private void welcome(Client client, String pool, Downlink message, long arrivedMicros) {
        Welcome before = fleet.layout(pool);
        fleet.receive(pool, message, arrivedMicros);
        of(client).rerouteSoon();
        if (!fleet.layout(pool).equals(before)) {
            routes.remove(pool);
            clients.forEach(ClientLinks::rerouteSoon);
        }
        if (message.getWelcome().getShardsCount() == 0) {
            noteProblem("pool " + pool + " is not enrolled");
        }
        message.getWelcome().getUnitsList().stream()
                .filter(Admission::hasRefusal)
                .findFirst()
                .ifPresent(refused -> noteProblem(refused.getUnit() + ": " + refused.getRefusal()));
    }

    private ClientLinks of(Client client) {
        return byClient.computeIfAbsent(client, _ -> new ClientLinks(this, client));
    }
}
