package tidewell.node.oncall;

import java.util.ArrayList;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.input.Subcommand;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;

/** {@code tidewell vouch}. */
@Command(
        name = "vouch",
        description = {
            "Lets a restarted node take part without hearing from all the other replicas.",
            "Only for a node whose disk was neither replaced nor restored from a copy: otherwise accepted targets and"
                    + " delivery records may be lost."
        })
public final class VouchCommand implements Subcommand, Runnable {
    @Parameters(paramLabel = "NUMBER", description = "The node whose disk you vouch for.")
    private int number;

    @Mixin
    private NodeOptions node;

    @Spec
    private CommandSpec command;

    @Override
    public void run() {
        try (NodeClient client = node.client()) {
            var vouched = client.post("/v1/nodes/" + number + "/vouch", Map.of(), OnCallRoutes.Vouched.class);
            var groups = new ArrayList<>(vouched.pools());
            if (vouched.catalog()) {
                groups.addFirst("the catalog");
            }
            command.commandLine()
                    .getOut()
                    .println(
                            groups.isEmpty()
                                    ? "Node " + number + " was not waiting, so nothing has changed."
                                    : "Node " + number + " no longer waits in " + Text.list(groups) + ".");
        }
    }
}
