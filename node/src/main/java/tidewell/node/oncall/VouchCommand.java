package tidewell.node.oncall;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.common.InputException;
import tidewell.common.Subcommand;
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
    private static final class Nodes {
        @Parameters(paramLabel = "NUMBER", description = "The node whose disk you vouch for.")
        int number;

        // Saves a command for each node. Off by default, since the word must be true of every disk. Use it when most
        // nodes have restarted together on their own disks. See journal/decisions/healing.md.
        @Option(names = "--all", description = "Vouches for the disk of every node that answers.")
        boolean all;
    }

    @ArgGroup(multiplicity = "1")
    private Nodes nodes = new Nodes();

    // Ends a wait for a voter that will never return. The gain was not measured. Off by default, since entries that
    // only its disk held are lost. Use it only when `status` asks for it and that disk is gone for good. See
    // journal/bugs/L1-true-vouch.md.
    @Option(
            names = "--gone",
            split = ",",
            paramLabel = "NUMBER",
            description = "Also gives up these nodes for good, where `status` says that it cannot go on without them.")
    private List<Integer> gone = new ArrayList<>();

    // Ends the wait of a log that has lost entries; there is no gain to measure. Off by default, since what no other
    // running node holds is lost. Use it only when `status` offers it. See journal/bugs/L21-word-for-known-damage.md.
    @Option(
            names = "--damaged",
            description = "Also lets the node's damaged or emptied logs go on without what they have lost.")
    private boolean damaged;

    // Carries --gone or --damaged out; there is no gain to measure. Off by default, since that cannot be undone. Turn
    // it on after
    // reading what may be lost. See journal/bugs/L1-true-vouch.md.
    @Option(
            names = "--yes",
            description = "Accepts what --gone or --damaged may lose. Without it, the command only says what that is.")
    private boolean accepted;

    @Mixin
    private NodeOptions node;

    @Spec
    private CommandSpec command;

    @Override
    public void run() {
        if (nodes.all && (damaged || !gone.isEmpty())) {
            throw new InputException("--gone and --damaged may lose data, so give them to one node, by its number");
        }
        requireAcceptance(nodes.number);
        try (NodeClient client = node.client()) {
            if (nodes.all) {
                vouchForAll(client);
            } else {
                vouch(client, nodes.number);
            }
        }
    }

    /** One node's refusal keeps no other waiting. */
    private void vouchForAll(NodeClient client) {
        var refusals = new ArrayList<String>();
        for (Overview.Member member : client.get("/v1/overview", Overview.class).nodes()) {
            try {
                if (member.status() == null) {
                    say("Node " + member.node() + " does not answer, and is not vouched for.");
                } else {
                    vouch(client, member.node());
                }
            } catch (InputException refusal) {
                refusals.add(refusal.getMessage());
            }
        }
        if (!refusals.isEmpty()) {
            throw new InputException(String.join("\n", refusals));
        }
    }

    private String goneNumbers() {
        return gone.stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    private void requireAcceptance(int number) {
        if (!gone.isEmpty() && !accepted) {
            throw new InputException(
                    ("Nothing has changed. Giving up node %1$s loses every target and record that is on no node that runs."
                                    + " There can be such only if node %2$d was down or cut off while node %1$s went on, and"
                                    + " another node has lost its disk since. Node %1$s can then come back only with an empty"
                                    + " data folder. If it cannot be"
                                    + " brought back as it is, run this again with --yes.")
                            .formatted(goneNumbers(), number));
        }
        if (damaged && !accepted) {
            throw new InputException(
                    "Nothing has changed. Node " + number
                            + " has lost entries of its logs. Going on loses for good every target, record and change that is on no node that runs, and the pools' epochs leap. A node that it waits for must then come back with an empty data folder. If none can be brought back as it is, run this again with --yes.");
        }
    }

    private void vouch(NodeClient client, int number) {
        String path =
                "/v1/nodes/" + number + "/vouch?damaged=" + damaged + (gone.isEmpty() ? "" : "&gone=" + goneNumbers());
        var vouched = client.post(path, Map.of(), VouchRoute.Vouched.class);
        var groups = new ArrayList<>(vouched.pools());
        if (vouched.catalog()) {
            groups.addFirst("the catalog");
        }
        if (vouched.damaged()) {
            throw new InputException("Node " + number + " has damaged or emptied logs, which do not take this word"
                    + (groups.isEmpty() ? "" : ". It was taken by " + Text.list(groups))
                    + (damaged
                            ? ". They need the catalog first: do what `tidewell status` says of that, or wait 20 s if it was damaged too. Then run this again."
                            : ". `tidewell status` says what they need."));
        }
        say(
                groups.isEmpty()
                        ? "Node " + number
                                + " was not waiting for this word, so nothing has changed. `tidewell status` says what it needs."
                        : "Node " + number + " no longer waits in " + Text.list(groups)
                                + ". If dispatch does not resume, `tidewell status` says what else it needs.");
    }

    private void say(String line) {
        command.commandLine().getOut().println(line);
    }
}
