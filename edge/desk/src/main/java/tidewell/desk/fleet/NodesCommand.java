package tidewell.desk.fleet;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.common.InputException;
import tidewell.common.Subcommand;
import tidewell.desk.fleet.NodeJson.Listing;
import tidewell.web.NodeOptions;

/** Changes the cluster's membership under load. Each command states a wish, and then follows the cluster's progress. */
@Command(name = "nodes", description = "Lists, adds, drains, removes, replaces and restarts nodes while dispatch runs.")
public final class NodesCommand implements Subcommand {
    private static final String ROUTE = "/v1/nodes";
    private static final Duration RELINK_TIME = Duration.ofSeconds(5);

    /** Where a new node listens. */
    static final class NewNode {
        @Option(names = "--host", required = true, description = "The new node's host name or address.")
        private String host;

        @Option(names = "--peer-port", defaultValue = "7100", description = "Default: ${DEFAULT-VALUE}.")
        private int peerPort;

        @Option(names = "--http-port", defaultValue = "7200", description = "Default: ${DEFAULT-VALUE}.")
        private int httpPort;

        @Option(names = "--mqtt-port", defaultValue = "7300", description = "Default: ${DEFAULT-VALUE}.")
        private int mqttPort;

        NodeJson.Addition as(int id, @Nullable Integer replaces) {
            return new NodeJson.Addition(id, host, peerPort, httpPort, mqttPort, replaces);
        }
    }

    @Spec
    private CommandSpec spec;

    @Command(description = "Lists the nodes, their load, and the replicas that are on the move.")
    void list(@Mixin NodeOptions options) {
        try (var client = options.client()) {
            var listing = client.get(ROUTE, Listing.class);
            var header = List.of(
                    "node",
                    "http",
                    "state",
                    "health",
                    "catalog",
                    "pools",
                    "coordinates",
                    "load",
                    "direct_sockets",
                    "site");
            var rows = listing.nodes().stream()
                    .map(node -> Stream.of(
                                    node.id(),
                                    node.httpAddress(),
                                    node.state(),
                                    node.health(),
                                    node.catalogMember() ? "member" : "",
                                    node.pools().size(),
                                    node.coordinates().size(),
                                    node.load(),
                                    node.directSockets(),
                                    Objects.requireNonNullElse(node.site(), ""))
                            .map(Columns::text)
                            .toList())
                    .toList();
            Columns.print(spec.commandLine().getOut(), header, rows);
            listing.moves().forEach(spec.commandLine().getOut()::println);
            if (!listing.needOneSite().isEmpty()) {
                spec.commandLine()
                        .getOut()
                        .println("The loss of one site would stop: " + String.join(", ", listing.needOneSite())
                                + ". Have nodes on three sites or more.");
            }
        }
    }

    @Command(description = "Adds a node, and moves its share of the replicas to it.")
    void add(@Mixin Vigil vigil, @Parameters(paramLabel = "NODE") int id, @Mixin NewNode node)
            throws InterruptedException {
        change(vigil, ROUTE, node.as(id, null));
    }

    @Command(description = "Puts a new node in the place of another, dead or alive.")
    void replace(
            @Mixin Vigil vigil,
            @Parameters(index = "0", paramLabel = "OLD") int old,
            @Parameters(index = "1", paramLabel = "NEW") int id,
            @Mixin NewNode node)
            throws InterruptedException {
        change(vigil, ROUTE, node.as(id, old));
    }

    @Command(description = "Moves every replica off a node. It stays in the cluster.")
    void drain(@Mixin Vigil vigil, @Parameters(paramLabel = "NODE") int id) throws InterruptedException {
        change(vigil, route(id, "drain"), Map.of());
    }

    @Command(description = "Drains a node, dead or alive, and takes it out of the cluster for good.")
    void remove(@Mixin Vigil vigil, @Parameters(paramLabel = "NODE") int id) throws InterruptedException {
        change(vigil, route(id, "remove"), Map.of());
    }

    @Command(description = "Moves the coordinators off a node, so that it can be stopped unnoticed.")
    void rest(@Mixin Vigil vigil, @Parameters(paramLabel = "NODE") int id) throws InterruptedException {
        change(vigil, route(id, "rest"), Map.of());
    }

    @Command(description = "Ends a rest or a drain, or calls off a removal.")
    void resume(@Mixin Vigil vigil, @Parameters(paramLabel = "NODE") int id) throws InterruptedException {
        change(vigil, route(id, "resume"), Map.of());
    }

    @Command(description = "Moves replicas from the most loaded nodes to the least.")
    void rebalance(@Mixin Vigil vigil) throws InterruptedException {
        change(vigil, ROUTE + "/rebalance", Map.of());
    }

    @Command(
            description =
                    "Restarts nodes in turn. Each is rested first, and the next waits until all are ready again. It cannot upgrade from 0.8.0 or earlier: restart all nodes together for that.")
    void restart(
            @Mixin Vigil vigil,
            @Parameters(paramLabel = "NODE", description = "Default: all.") @Nullable List<Integer> ids,
            // Restarts the nodes with no person at hand. The gain was not measured. Off by default, since only the
            // administrator knows how a node is restarted. Give it where one command can restart any node. See
            // journal/decisions/membership.md.
            @Option(
                            names = "--with",
                            paramLabel = "COMMAND",
                            description =
                                    "A shell command that restarts node $NODE_ID on $NODE_HOST. Without it, you are told when to.")
                    @Nullable
                    String command)
            throws IOException, InterruptedException {
        var listing = vigil.survey();
        var order = ids == null ? listing.nodes().stream().map(NodeJson::id).toList() : ids;
        order.forEach(listing::node);
        for (int id : order) {
            restart(vigil, id, command);
        }
        vigil.say("Done.");
    }

    private static void restart(Vigil vigil, int id, @Nullable String command)
            throws IOException, InterruptedException {
        boolean drained = vigil.await(Listing::unsettled).node(id).state().equals("draining");
        if (!drained) {
            vigil.post(route(id, "rest"), Map.of());
        }
        var before = vigil.await(Listing::unsettled).node(id);
        vigil.say((command == null ? "Restart node " + id + " now" : "Restarting node " + id) + ", on " + before.host()
                + ".");
        if (!before.onlyReplicaOf().isEmpty()) {
            vigil.say("These pools have no other replica, and stop meanwhile: " + before.onlyReplicaOf());
        }
        if (command != null) {
            run(command, before);
        }
        vigil.awaitThroughOutage(listing -> Objects.equals(listing.node(id).process(), before.process())
                ? List.of("waiting for node " + id + " to restart. If it is upgraded from 0.8.0 or earlier, it waits"
                        + " until you restart all the others too")
                : listing.unsettled());
        if (!drained) {
            vigil.post(route(id, "resume"), Map.of());
        }
        // Until units have linked to it again, their shards rest on the node that may be next.
        Thread.sleep(RELINK_TIME);
    }

    private static void run(String command, NodeJson node) throws IOException, InterruptedException {
        var shell = new ProcessBuilder("sh", "-c", command).inheritIO();
        shell.environment().putAll(Map.of("NODE_ID", Integer.toString(node.id()), "NODE_HOST", node.host()));
        int status = shell.start().waitFor();
        if (status != 0) {
            throw new InputException(
                    "the command ended with status %d for node %d, which is left resting. Mend it and run this again, or `tidewell nodes resume %d`."
                            .formatted(status, node.id(), node.id()));
        }
    }

    private static void change(Vigil vigil, String route, Object json) throws InterruptedException {
        vigil.survey();
        vigil.post(route, json).changes().forEach(vigil::say);
        vigil.await(Listing::underWay);
        vigil.say("Done.");
    }

    private static String route(int id, String action) {
        return ROUTE + "/" + id + "/" + action;
    }
}
