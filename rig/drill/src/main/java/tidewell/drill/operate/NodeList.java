package tidewell.drill.operate;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tidewell.common.InputException;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;

/** The options that name all of a cluster's nodes. */
final class NodeList {
    @Option(
            names = "--nodes",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Every node's HTTP address, in the order of their numbers.")
    private List<String> addresses;

    // Encrypts the link, and proves who is asking. Off by default, since it needs a folder from `tidewell pki`. Turn
    // it on whenever the nodes have `tls`, which cost them about a fifth more CPU. See journal/decisions/identities.md.
    @Option(names = "--tls", paramLabel = "DIR", description = "An administrator's identity, made by `tidewell pki`.")
    private @Nullable Path tls;

    List<NodeClient> clients() {
        return clientsAs(tls);
    }

    /** The same nodes under another identity, if one is given. */
    List<NodeClient> clientsAs(@Nullable Path identity) {
        return addresses.stream()
                .map(address -> NodeOptions.client(address, identity == null ? tls : identity))
                .toList();
    }

    List<NodeClient> clients(int expected) {
        if (addresses.size() != expected) {
            throw new InputException("--nodes has %d addresses, but the scenario has %d nodes. Give one for each."
                    .formatted(addresses.size(), expected));
        }
        return clients();
    }
}
