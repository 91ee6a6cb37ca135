package tidewell.desk.record.cli;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import tidewell.common.Subcommand;
import tidewell.protocol.saved.SavedFleet;
import tidewell.protocol.saved.SavedPool;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;
import tools.jackson.databind.JsonNode;

/** A command that works on a running cluster. */
abstract class ClusterCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private NodeOptions node;

    @Spec
    private CommandSpec spec;

    private boolean failed;

    abstract void run(NodeClient client) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        try (NodeClient client = node.client().givingUpOnce()) {
            run(client);
        }
        return failed ? 1 : 0;
    }

    final void say(String line) {
        spec.commandLine().getOut().println(line);
    }

    /** Names a part of the work that was not done. The command then exits with 1. */
    final void fail(String problem) {
        failed = true;
        spec.commandLine().getErr().println("FAILED " + problem);
    }

    final boolean hasFailed() {
        return failed;
    }

    final Progress progress(String what) {
        return new Progress(spec.commandLine().getErr(), what);
    }

    static SavedFleet fleet(NodeClient client) throws IOException {
        try (InputStream in = client.open("/v1/fleet")) {
            return SavedFleet.parseFrom(in);
        }
    }

    static Optional<SavedPool> poolIn(SavedFleet fleet, String name) {
        return fleet.getPoolsList().stream()
                .filter(pool -> pool.getSettings().getName().equals(name))
                .findAny();
    }

    /** Each with its name and settings, as the node has them: dispatch and the record go on without the catalog. */
    static List<JsonNode> pools(NodeClient client) {
        return client.get("/v1/pools?stale=true", JsonNode.class)
                .path("pools")
                .valueStream()
                .toList();
    }
}
