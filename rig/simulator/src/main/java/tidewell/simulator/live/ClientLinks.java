package tidewell.simulator.live;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tidewell.agent.StandbyLinks;
import tidewell.common.Address;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;
import tidewell.simulator.Client;

/** One client's links: to each holder of its buckets, and to some other node while it has yet to find them. */
final class ClientLinks {
    /** A pool always takes the same one, which keeps each unit's reports in order. */
    private static final int CLOUD_LINKS_PER_NODE = 2;

    private static final int MAX_UNITS_PER_HELLO = 10_000;
    /** Leaving a busy node sooner would close the connection on its answer, and make the next node busier. */
    private static final int HELLOS_PER_NODE = 5;

    private static final long HELLO_AGAIN_MICROS = 1_000_000;
    /** With no holder in reach for this long, the buckets may have moved unannounced. */
    private static final long LOST_AFTER_MICROS = 5_000_000;

    private record LinkKey(Address address, int lane) {}

    /** The client's standing in one pool. */
    private static final class Standing {
        final String pool;
        final List<NodeLink> holders = new ArrayList<>(2);

        @Nullable
        NodeLink guide;

        int turn = ThreadLocalRandom.current().nextInt(1 << 20);
        int hellos;
        boolean admitted;
        long helloAtMicros;

        Standing(String pool) {
            this.pool = pool;
        }
    }

    private final Links all;
    private final Client client;
    private final Map<String, Standing> standings = new LinkedHashMap<>(2);
    private final Map<LinkKey, NodeLink> links = new HashMap<>(4);
    private final StandbyLinks<Address> standby = new StandbyLinks<>();
    private boolean online = true;
    private boolean rerouteDue = true;

    ClientLinks(Links all, Client client) {
        this.all = all;
        this.client = client;
        client.pools().forEach(pool -> standings.put(pool, new Standing(pool)));
    }

    boolean ready() {
        return !rerouteDue
                && standings.values().stream()
                        .allMatch(standing ->
                                standing.admitted && standing.holders.stream().allMatch(NodeLink::isUp));
    }

    /** A Welcome may have admitted units, or moved the buckets. */
    void rerouteSoon() {
        rerouteDue = true;
    }

    void disconnect() {
        online = false;
        links.values().forEach(NodeLink::close);
        links.clear();
        standings.replaceAll((pool, _) -> new Standing(pool));
    }

    /** With no backoff: all who were disconnected together come back together. */
    void connect(long nowMicros) {
        online = true;
        rerouteDue = true;
        tick(nowMicros);
    }

    /** For a direct unit. */
    void send(String pool, Reports reports) {
        List<Address> holders = all.route(pool).holders().get(reports.getShard());
        if (!holders.isEmpty()) {
            var posting = standby.post(reports, holders, FleetQueue.nowMicros() / 1000);
            publish(pool, posting.reports().toByteArray(), posting.links());
        }
    }

    /** A direct unit notes which of its links are alive, and whether they may be quiet. */
    void heard(String pool, Address node, Downlink message, long arrivedMicros) {
        Runnable note = () -> standby.heard(node, message, arrivedMicros / 1000)
                .ifPresent(reports -> publish(pool, reports.toByteArray(), List.of(node)));
        if (message.hasStandby()) {
            client.afterRoundTrip(note);
        } else if (client.hears()) {
            note.run();
        }
    }

    void closed(Address node) {
        standby.closed(node);
    }

    void publish(String pool, byte[] payload, List<Address> holders) {
        Standing standing = standings.get(pool);
        if (standing != null) {
            for (NodeLink link : standing.holders) {
                if (holders.contains(link.address)) {
                    link.publish(all.route(pool).reportsTopic(), payload);
                }
            }
        }
    }

    void tick(long nowMicros) {
        if (!online) {
            return;
        }
        if (rerouteDue) {
            rerouteDue = false;
            standings.values().forEach(standing -> reroute(standing, nowMicros));
            closeUnused();
        }
        for (Standing standing : standings.values()) {
            seek(standing, nowMicros);
        }
        for (NodeLink link : links.values()) {
            link.tick(nowMicros);
        }
    }

    private void reroute(Standing standing, long nowMicros) {
        Route route = all.route(standing.pool);
        int[] slots = client.slots(standing.pool).toArray();
        standing.admitted = slots.length == client.units(standing.pool).size();
        standing.holders.clear();
        if (slots.length > 0 && !route.holders().isEmpty()) {
            List<Address> addresses = client.isCloud()
                    ? route.allHolders()
                    : route.holders().get(slots[0] % route.holders().size());
            addresses.forEach(address -> standing.holders.add(link(standing, address)));
        }
        if (standing.admitted) {
            standing.guide = null;
            standing.helloAtMicros = nowMicros + LOST_AFTER_MICROS;
        }
    }

    /** Says Hello to one node after another, until every unit is admitted and a holder is in reach. */
    private void seek(Standing standing, long nowMicros) {
        if (standing.admitted && anyUp(standing.holders)) {
            standing.helloAtMicros = nowMicros + LOST_AFTER_MICROS;
        } else if (nowMicros >= standing.helloAtMicros && (standing.guide == null || !standing.guide.isDialling())) {
            standing.helloAtMicros = nowMicros + HELLO_AGAIN_MICROS;
            List<Address> holders = all.route(standing.pool).allHolders();
            List<Address> nodes = standing.admitted || holders.isEmpty() ? all.nodes : holders;
            NodeLink guide = standing.guide;
            if (guide == null
                    || !guide.isUp()
                    || !nodes.contains(guide.address)
                    || standing.hellos == HELLOS_PER_NODE) {
                guide = link(standing, nodes.get(standing.turn++ % nodes.size()));
                standing.guide = guide;
                standing.hellos = 0;
            }
            standing.hellos++;
            hello(standing.pool, guide);
            closeUnused();
        }
    }

    private static boolean anyUp(List<NodeLink> links) {
        for (NodeLink link : links) {
            if (link.isUp()) {
                return true;
            }
        }
        return false;
    }

    private NodeLink link(Standing standing, Address address) {
        int lane = client.isCloud() ? Math.floorMod(standing.pool.hashCode(), CLOUD_LINKS_PER_NODE) : 0;
        String clientId = client.isCloud() ? client.name() + "/" + all.part + "/" + lane : client.name();
        return links.computeIfAbsent(
                new LinkKey(address, lane), _ -> new NodeLink(all, client, clientId, address, this::greet));
    }

    /** Every new connection starts with a Hello, since the buckets may have moved while it was down. */
    private void greet(NodeLink link) {
        for (Standing standing : standings.values()) {
            if (link.equals(standing.guide) || standing.holders.contains(link)) {
                hello(standing.pool, link);
            }
        }
    }

    private void hello(String pool, NodeLink link) {
        List<String> units = client.units(pool);
        for (int from = 0; from < units.size() && link.isUp(); from += MAX_UNITS_PER_HELLO) {
            var hello = Hello.newBuilder()
                    .addAllUnits(units.subList(from, Math.min(units.size(), from + MAX_UNITS_PER_HELLO)));
            link.publish(all.route(pool).helloTopic(), hello.build().toByteArray());
        }
    }

    private void closeUnused() {
        Set<@Nullable NodeLink> used = new HashSet<>();
        for (Standing standing : standings.values()) {
            used.addAll(standing.holders);
            used.add(standing.guide);
        }
        links.values().stream().filter(link -> !used.contains(link)).forEach(NodeLink::close);
        links.values().retainAll(used);
    }
}
