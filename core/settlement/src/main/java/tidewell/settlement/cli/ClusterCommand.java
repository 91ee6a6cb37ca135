package tidewell.settlement.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import tidewell.input.Subcommand;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;
import tools.jackson.databind.JsonNode;

/** A command that works on a running cluster. */
abstract class ClusterCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private NodeOptions node;

    @Spec
    private CommandSpec spec;

    abstract void run(NodeClient client) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        try (NodeClient client = node.client()) {
            run(client);
        }
        return 0;
    }

    final void say(String line) {
        spec.commandLine().getOut().println(line);
    }

    final Progress progress(String what) {
        return new Progress(spec.commandLine().getErr(), what);
    }

    /** Each with its name and settings. */
    static List<JsonNode> pools(NodeClient client) {
        return client.get("/v1/pools", JsonNode.class)
                .path("pools")
                .valueStream()
                .toList();
    }
}
