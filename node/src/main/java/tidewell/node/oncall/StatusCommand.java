package tidewell.node.oncall;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tidewell.common.Subcommand;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;

/** {@code tidewell status}. */
@Command(
        name = "status",
        description =
                "Says in one screen what is wrong with a cluster, and what to do. Exits with 1 if it is critical.")
public final class StatusCommand implements Subcommand, Callable<Integer> {
    // Leaves nothing out; there is no gain to measure. Off by default, since a large cluster's lists would bury what
    // needs action. Turn it on when the short view says that there is more. No journal entry.
    @Option(names = "--all", description = "Lists every node, pool and finding, however long that gets.")
    private boolean all;

    @Mixin
    private NodeOptions node;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() {
        try (NodeClient client = node.client()) {
            Overview overview = client.get("/v1/overview", Overview.class);
            new StatusScreen(overview, all)
                    .lines()
                    .forEach(command.commandLine().getOut()::println);
            return overview.findings().stream().anyMatch(Finding::isCritical) ? 1 : 0;
        }
    }
}
