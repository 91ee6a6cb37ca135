package tidewell.verification.node;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;
import tidewell.verification.machine.Network;
import tidewell.verification.world.Timeline;
import tidewell.web.identity.Identity;

/** A client's connections to one pool, kept by the rules of joining. */
final class Links {
    private static final long HELLO_GAP_MILLIS = 1_000;
    private static final long LONELY_MILLIS = 5_000;

    /** A unit or a cloud. */
    interface Client {
        Identity identity();

        Hello hello();

        /** As they leave the node, whether or not they arrive. */
        void sent(Commands commands);

        void receive(int node, Downlink message);

        default void closed(int node) {}
    }

    final Town town;
    final Books books;
    final Line line;
    final Client client;
    private final Timeline timeline;
    private final Map<Integer, Link> open = new TreeMap<>();
    private List<Integer> listed = List.of();
    private long helloMillis;
    private long linkedMillis;

    Links(Town town, Books books, Line line, Client client) {
        this.town = town;
        this.books = books;
        this.line = line;
        this.client = client;
        timeline = town.timeline;
    }

    static int nodeAt(String address) {
        return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1)) - Network.MQTT_PORT;
    }

    /** Links to these and to no others, unless it must ask around for a slot or for holders that answer. */
    void keep(Collection<Integer> holders, boolean lacksASlot) {
        long nowMillis = timeline.nowMillis();
        if (holders.stream().map(open::get).anyMatch(link -> link != null && link.isAnswered())) {
            linkedMillis = nowMillis;
        }
        boolean asking = lacksASlot || nowMillis - linkedMillis > LONELY_MILLIS;
        for (int node : new TreeSet<>(open.keySet())) {
            Link link = open.get(node);
            if (link != null && (link.isClosed() || !(asking || holders.contains(node)))) {
                link.close();
                open.remove(node);
                client.closed(node);
            }
        }
        holders.stream().filter(node -> !open.containsKey(node)).forEach(this::greet);
        if (asking && nowMillis >= helloMillis) {
            helloMillis = nowMillis + HELLO_GAP_MILLIS;
            greet(listed.isEmpty() || timeline.chance(0.5) ? town.nodes.any() : timeline.anyOf(listed));
        }
    }

    void publish(int node, Reports reports) {
        Link link = open.get(node);
        if (link != null) {
            link.reports(reports);
        }
    }

    void hangUp() {
        open.values().forEach(Link::close);
    }

    void receive(int node, Downlink message) {
        if (message.getWelcome().getShardsCount() > 0) {
            listed = message.getWelcome().getShardsList().stream()
                    .flatMap(bucket -> bucket.getAddressesList().stream())
                    .map(Links::nodeAt)
                    .toList();
        }
        client.receive(node, message);
    }

    private void greet(int node) {
        open.computeIfAbsent(node, _ -> new Link(this, node)).hello(client.hello());
    }
}
