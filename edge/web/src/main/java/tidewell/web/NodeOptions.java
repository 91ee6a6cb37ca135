package tidewell.web;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tidewell.common.InputException;
import tidewell.web.identity.Credentials;

/** The picocli mixin of every command that talks to a running node. */
public final class NodeOptions {
    @Option(
            names = "--node",
            paramLabel = "URL",
            defaultValue = "${env:TIDEWELL_NODE:-127.0.0.1:7200}",
            description = "Any node's HTTP address (default: TIDEWELL_NODE, or 127.0.0.1:7200).")
    private String node;

    // Encrypts the link, and proves who is asking. Off by default, since it needs a folder from `tidewell pki`. Turn
    // it on whenever the nodes have `tls`, which cost them about a fifth more CPU. See journal/decisions/identities.md.
    @Option(
            names = "--tls",
            paramLabel = "DIR",
            defaultValue = "${env:TIDEWELL_TLS}",
            description = "Your identity's folder, made by `tidewell pki` (default: TIDEWELL_TLS, or no TLS).")
    private @Nullable Path tls;

    public NodeClient client() {
        return client(node, tls);
    }

    /** {@code node} is a URL, or just host:port. */
    public static NodeClient client(String node, @Nullable Path tls) {
        String url = node.contains("://") ? node : (tls == null ? "http://" : "https://") + node;
        try {
            URI address = new URI(url);
            if (address.getHost() == null || !address.getScheme().equals(tls == null ? "http" : "https")) {
                throw new URISyntaxException(url, "it must be http://host:port, or https://host:port with --tls");
            }
            return new NodeClient(address, tls == null ? null : Credentials.load(tls));
        } catch (URISyntaxException problem) {
            throw new InputException("--node " + node + ": " + problem.getReason(), problem);
        }
    }
}
