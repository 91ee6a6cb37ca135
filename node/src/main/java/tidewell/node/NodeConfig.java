package tidewell.node;

import static tidewell.common.Address.MAX_PORT;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.directory.NodeAddress;
import tidewell.common.Default;
import tidewell.common.LocalPaths;
import tidewell.common.Range;
import tidewell.common.Replicas;
import tidewell.common.Yaml;
import tidewell.iec104.PointTable;

/**
 * A node's config file, checked.
 *
 * @param founders the nodes that the cluster began with
 * @param listen the address that its ports are bound to
 * @param routes peers that are dialled at another address than their own
 * @param witness a folder that does not go back with {@code data}
 * @param warmUp empty if the fleet's size decides
 */
public record NodeConfig(
        Path file,
        String cluster,
        NodeAddress self,
        List<NodeAddress> founders,
        InetAddress listen,
        Map<Integer, InetSocketAddress> routes,
        Path data,
        Path witness,
        Optional<Path> tls,
        int replicas,
        int retentionDays,
        int maxLinks,
        Optional<Boolean> warmUp,
        Optional<Integer> iec104Port,
        PointTable iec104Points) {

    private static final String NAME = "[A-Za-z0-9._-]{1,64}";
    private static final String NAME_RULE = "use at most 64 of A-Z, a-z, digits, '.', '_' and '-'.";

    private record Keys(
            @Range(max = NodeAddress.MAX_ID) int node,
            String data,
            @Nullable String witness,
            Yaml nodes,
            @Nullable Yaml joins,
            @Default("tidewell") String cluster,
            @Nullable @Range(min = 1, max = Replicas.MOST) Integer replicas,
            @Nullable String listen,
            @Default("{}") Map<Integer, Yaml> routes,
            // Encrypts every port, and admits only the cluster's identities. Off by default, since it needs a folder
            // from `tidewell pki`, and cost about a fifth more CPU. Turn it on for anything but a trial on loopback:
            // other addresses are refused without it. See journal/decisions/identities.md.
            @Nullable String tls,
            // Lets a grid operator's master station steer pools. The gain was not measured. Off by default, since it
            // opens one more port that takes targets. Set it when an operator speaks IEC 104. See
            // journal/decisions/iec104-setpoints.md.
            @Nullable @Range(min = 1, max = MAX_PORT) Integer iec104Port,
            @Nullable String iec104Points,
            // Bounds the disk, where 0.4.0's record grew by about 4 GB a day at 60,000 units. Off (0) by default,
            // since deleted rows prove no activation. Set it once you know how long proof is owed, and backups run
            // more often than that. See journal/decisions/sealing.md, journal/decisions/archive-figures.md and
            // journal/bugs/R1-retention.md.
            @Default("0") @Range(max = 36_500) int retentionDays,

            @Default("100000") @Range(min = 1, max = 10_000_000)
            int maxLinks,
            // Has the first targets meet compiled code. Left out, it is on only once the disk knows a large fleet,
            // since it delays the start. Turn it on for a new cluster that will take a large fleet at once. See
            // journal/decisions/rehearsal.md.
            @Nullable Boolean warmUp) {}

    private record Ports(
            String host,
            @Range(min = 1, max = MAX_PORT) int peerPort,
            @Range(min = 1, max = MAX_PORT) int httpPort,
            @Range(min = 1, max = MAX_PORT) int mqttPort,
            @Nullable String site) {}

    public static NodeConfig read(Path file) {
        Yaml yaml = Yaml.read(file);
        Keys keys = yaml.as(Keys.class);
        if (!keys.cluster().matches(NAME)) {
            throw yaml.get("cluster").error(NAME_RULE);
        }
        var taken = new HashSet<String>();
        List<NodeAddress> founders = founders(keys, taken);
        NodeAddress self = self(yaml, keys, founders, taken);
        Yaml listenKey = yaml.find("listen").orElse(keys.joins() == null ? keys.nodes() : keys.joins());
        InetAddress listen = resolve(listenKey, keys.listen() == null ? self.host() : keys.listen(), keys);
        var routes = new HashMap<Integer, InetSocketAddress>();
        keys.routes().forEach((node, route) -> routes.put(node, route(route, keys)));
        Path place = file.toAbsolutePath();
        Path data = folder(yaml, "data", keys.data(), place);
        return new NodeConfig(
                file,
                keys.cluster(),
                self,
                founders,
                listen,
                Map.copyOf(routes),
                data,
                witness(yaml, keys, place, data),
                Optional.ofNullable(keys.tls()).map(tls -> folder(yaml, "tls", tls, place)),
                replicas(yaml, keys, founders.size()),
                keys.retentionDays(),
                keys.maxLinks(),
                Optional.ofNullable(keys.warmUp()),
                Optional.ofNullable(keys.iec104Port()),
                Optional.ofNullable(keys.iec104Points())
                        .map(table -> PointTable.read(place.resolveSibling(table)))
                        .orElse(PointTable.STANDARD));
    }

    public InetSocketAddress peerAddress(NodeAddress node) {
        return routes.getOrDefault(node.id(), InetSocketAddress.createUnresolved(node.host(), node.peerPort()));
    }

    public URI httpAddress(NodeAddress node) {
        return URI.create((tls.isPresent() ? "https://" : "http://") + node.http());
    }

    private static List<NodeAddress> founders(Keys keys, Set<String> taken) {
        var founders = new ArrayList<NodeAddress>();
        for (Yaml item : keys.nodes().items()) {
            int id = (int) item.get("id").whole(0, NodeAddress.MAX_ID);
            if (founders.stream().anyMatch(other -> other.id() == id)) {
                throw item.error("two nodes have the id " + id + ". Give each its own.");
            }
            founders.add(address(id, item.as(Ports.class, "id"), item, keys, taken));
        }
        if (founders.isEmpty()) {
            throw keys.nodes().error("the list is empty. Name the nodes that the cluster begins with.");
        }
        return List.copyOf(founders);
    }

    private static NodeAddress self(Yaml yaml, Keys keys, List<NodeAddress> founders, Set<String> taken) {
        Optional<NodeAddress> founder =
                founders.stream().filter(node -> node.id() == keys.node()).findAny();
        Yaml joins = keys.joins();
        if (joins == null) {
            return founder.orElseThrow(() -> yaml.get("node")
                    .error(keys.node() + " is not among the ids under nodes. Correct it, or for a node that is added"
                            + " to a running cluster, give its host and ports under joins."));
        }
        if (founder.isPresent()) {
            throw joins.error("node " + keys.node() + " is a founding node. Remove joins, or use a new number.");
        }
        return address(keys.node(), joins.as(Ports.class), joins, keys, taken);
    }

    private static NodeAddress address(int id, Ports ports, Yaml place, Keys keys, Set<String> taken) {
        var address = new NodeAddress(
                id, ports.host(), ports.peerPort(), ports.httpPort(), ports.mqttPort(), site(place, ports.site()));
        hostAndPort(place, address.peer(), keys);
        for (String endpoint : List.of(address.peer(), address.http(), address.mqtt())) {
            if (!taken.add(endpoint)) {
                throw place.error(endpoint + " is used twice. Give each port of each node its own number.");
            }
        }
        return address;
    }

    /** Sites that differ only in case would be taken for two, and a majority could then be placed in one. */
    private static String site(Yaml place, @Nullable String site) {
        if (site != null && !site.matches(NAME)) {
            throw place.get("site").error(NAME_RULE);
        }
        return site == null ? "" : site.toLowerCase(Locale.ROOT);
    }

    private static InetSocketAddress route(Yaml route, Keys keys) {
        return hostAndPort(route, route.text(), keys);
    }

    private static InetSocketAddress hostAndPort(Yaml place, String text, Keys keys) {
        URI address;
        try {
            address = new URI("tcp://" + text).parseServerAuthority();
            if (address.getPort() < 1 || address.getPort() > MAX_PORT || !text.equals(address.getAuthority())) {
                throw new URISyntaxException(text, "no port");
            }
        } catch (URISyntaxException wrong) {
            throw place.error("'" + text + "' is not a host and a port. Write them like 10.0.0.5 and 7100.");
        }
        // With TLS, another node's name need not resolve yet: its machine may be down.
        if (keys.tls() == null) {
            resolve(place, address.getHost(), keys);
        }
        return InetSocketAddress.createUnresolved(address.getHost(), address.getPort());
    }

    private static InetAddress resolve(Yaml place, String host, Keys keys) {
        try {
            InetAddress address = InetAddress.getByName(host);
            if (keys.tls() == null && !address.isLoopbackAddress()) {
                throw place.error(host + " is not a loopback address, so this node needs TLS. Make identities with"
                        + " `tidewell pki init`, and name this node's folder under tls.");
            }
            return address;
        } catch (UnknownHostException unknown) {
            throw place.error("no address is known for the host " + host + ". Check its spelling.");
        }
    }

    private static Path folder(Yaml yaml, String key, String text, Path place) {
        LocalPaths.problem(text).ifPresent(problem -> {
            throw yaml.get(key).error(problem);
        });
        return place.resolveSibling(text).normalize();
    }

    private static Path witness(Yaml yaml, Keys keys, Path place, Path data) {
        if (keys.witness() == null) {
            return Path.of(data + ".witness");
        }
        Path witness = folder(yaml, "witness", keys.witness(), place);
        if (witness.startsWith(data)) {
            throw yaml.get("witness")
                    .error("this is inside the data folder, and would go back with it. Name a folder outside.");
        }
        return witness;
    }

    private static int replicas(Yaml yaml, Keys keys, int nodes) {
        Integer wanted = keys.replicas();
        if (wanted == null) {
            return Replicas.leastOn(nodes);
        }
        if (wanted > nodes) {
            throw yaml.get("replicas").error(wanted + " replicas need as many nodes, and nodes lists " + nodes + ".");
        }
        Replicas.problem(wanted, nodes).ifPresent(problem -> {
            throw yaml.get("replicas").error("a pool " + problem);
        });
        return wanted;
    }
}
