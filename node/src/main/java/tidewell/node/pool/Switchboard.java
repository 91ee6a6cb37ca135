package tidewell.node.pool;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.Placement;
import tidewell.node.mqtt.ClientLink;
import tidewell.node.mqtt.Uplink;
import tidewell.node.peer.Calls;
import tidewell.node.pool.UnitIndex.Listing;
import tidewell.node.runtime.Machine;
import tidewell.node.runtime.NodeCounters;
import tidewell.protocol.Background;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Welcome;

/** Puts a unit through to the log that steers it, or tells it which nodes to link to if this is not one of them. */
public final class Switchboard implements Uplink {
    /** A larger one is not read on the socket's thread, where commands would wait for it. */
    private static final int SMALL_HELLO_BYTES = 256;

    private final Inbox largeHellos;
    private final HostedPools pools;
    private final Supplier<Directory> directory;
    private final SlotFinder finder;
    private final NodeCounters counters;
    private final Map<String, Routes> routesByPool = new ConcurrentHashMap<>();
    /** Those that said Hello before this node knew their pool. They may report by buckets that have been split since. */
    private final Set<ClientLink> undirected = ConcurrentHashMap.newKeySet();

    public Switchboard(
            HostedPools pools, Supplier<Directory> directory, Calls calls, Machine machine, NodeCounters counters) {
        largeHellos = new Inbox(
                machine.loop("hellos"),
                item -> Background.task("reading a Hello", () -> deal((Inbox.Greeted) item))
                        .run());
        this.pools = pools;
        this.directory = directory;
        this.counters = counters;
        finder = new SlotFinder(pools, calls, machine, pool -> directory.get().shardsOf(pool));
    }

    @Override
    public boolean has(String pool) {
        return directory.get().pool(pool).isPresent() || pools.find(pool).isPresent();
    }

    @Override
    public void hello(ClientLink link, ByteString payload) {
        Routes routes = routes(link.pool());
        var greeted = new Inbox.Greeted(link, payload);
        if (routes.equals(Routes.UNKNOWN)) {
            undirected.add(link);
        }
        if (!routes.sharded()) {
            if (!pass(link.pool(), greeted)) {
                send(link, routes.directions());
            }
        } else if (payload.size() <= SMALL_HELLO_BYTES) {
            deal(greeted);
        } else if (largeHellos.offer(greeted)) {
            largeHellos.drainSoon();
        } else {
            counters.add(NodeCounters.Count.REPORT_MESSAGES_SHED);
        }
    }

    private void deal(Inbox.Greeted greeted) {
        greeted.hello()
                .ifPresent(hello ->
                        deal(greeted.link(), hello, routes(greeted.link().pool())));
    }

    /** Each log on this node is greeted with the names that are its own. The rest are looked for on other nodes. */
    private void deal(ClientLink link, Hello hello, Routes routes) {
        UnitIndex index = pools.index(link.pool());
        var helloByGroup = new HashMap<String, Hello.Builder>();
        var strangers = new ArrayList<String>();
        for (String name : hello.getUnitsList()) {
            Optional<Listing> listing = index.find(name).filter(found -> !found.retired());
            if (listing.isEmpty()) {
                strangers.add(name);
            }
            listing.map(found -> routes.groupOfSlot(found.slot()))
                    .or(routes::unfinishedPool)
                    .ifPresent(group -> helloByGroup
                            .computeIfAbsent(group, _ -> Hello.newBuilder())
                            .addUnits(name));
        }
        boolean answered = false;
        for (var part : helloByGroup.entrySet()) {
            ByteString names = part.getValue().build().toByteString();
            answered |= pass(part.getKey(), new Inbox.Greeted(link.toward(part.getKey()), names));
        }
        if (link.isClosed()) {
            closed(link);
        } else if (!answered) {
            send(link, routes.directions());
        }
        if (!strangers.isEmpty()) {
            finder.find(link.pool(), strangers, (names, found) -> admit(link, names, found));
        }
    }

    private void admit(ClientLink link, List<String> names, SlotFinder.Found found) {
        Routes routes = routes(link.pool());
        Welcome.Builder sure = routes.directions().toBuilder();
        Welcome.Builder unsure = routes.unsureDirections().toBuilder();
        for (String name : names) {
            Listing listing = found.of(name).orElse(null);
            var admission = Admission.newBuilder().setUnit(name);
            if (listing != null
                    && listing.makers().stream()
                            .anyMatch(maker -> link.speaksFor(Unit.newBuilder()
                                    .setName(name)
                                    .setMaker(maker)
                                    .build()))) {
                (found.isSure(listing) ? sure : unsure).addUnits(admission.setSlot(listing.slot()));
            } else if (found.complete()) {
                sure.addUnits(admission.setRefusal(Shards.NOT_ENROLLED));
            }
        }
        Stream.of(sure, unsure)
                .filter(welcome -> welcome.getUnitsCount() > 0)
                .forEach(welcome -> send(link, welcome.build()));
    }

    @Override
    public void reports(ClientLink link, ByteString payload, long readMillis) {
        ClientLink.Shortcut known = link.shortcut(directory.get().version());
        if (known != null && known.took(link, payload, readMillis)) {
            return;
        }
        Routes routes = routes(link.pool());
        if (routes.sharded() && undirected.remove(link)) {
            send(link, routes.directions());
        }
        link.shortcut(routes.version(), routes.sharded() ? null : inboxOf(link.pool()));
        String group = routes.sharded() ? routes.groupOfReports(payload) : link.pool();
        if (!pass(group, new Inbox.Reported(link.toward(group), payload, readMillis))
                && link.claimDirections(routes.version(), readMillis)) {
            send(link, routes.directions());
        }
    }

    @Override
    public void closed(ClientLink link) {
        undirected.remove(link);
        pass(link.pool(), new Inbox.Closed(link));
        link.branches().forEach((group, branch) -> pass(group, new Inbox.Closed(branch)));
    }

    /** False if no replica of that log runs here. */
    private boolean pass(String group, Inbox.Item item) {
        Inbox inbox = inboxOf(group);
        if (inbox != null && !inbox.offer(item)) {
            counters.add(NodeCounters.Count.REPORT_MESSAGES_SHED);
        }
        return inbox != null;
    }

    private @Nullable Inbox inboxOf(String group) {
        return pools.find(group)
                .flatMap(HostedPool::life)
                .map(ReplicaLife::inbox)
                .orElse(null);
    }

    private Routes routes(String pool) {
        Directory newest = directory.get();
        Optional<Placement> placed = newest.pool(pool);
        Routes known = routesByPool.get(pool);
        // A handover can end within a version.
        if (known != null
                && known.version() == newest.version()
                && placed.isPresent()
                && known.layoutVersion() == placed.get().layout().version()) {
            return known;
        }
        Routes routes =
                placed.map(placement -> Routes.of(newest.version(), placement)).orElse(Routes.UNKNOWN);
        // Clients choose the names, so those of no pool are not kept.
        if (!routes.equals(Routes.UNKNOWN)) {
            routesByPool.put(pool, routes);
        }
        return routes;
    }

    private static void send(ClientLink link, Welcome welcome) {
        link.send(Downlink.newBuilder().setWelcome(welcome).build());
    }
}
