package tidewell.simulator.live;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import tidewell.common.InputException;
import tidewell.scenario.SimUnit;
import tidewell.simulator.Client;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** The certificates of a fleet's clients: each cloud speaks as its maker, and each direct unit as itself. */
record Identities(Map<Identity, Credentials> credentials) {
    static final Identities NONE = new Identities(Map.of());

    /** Takes a client's folder under {@code root} if there is one, and otherwise has the authority there make keys. */
    static Identities load(Path root, List<SimUnit> units) {
        Authority authority = Files.isDirectory(root.resolve("authority")) ? Authority.open(root) : null;
        return new Identities(units.parallelStream()
                .map(SimUnit::nameplate)
                .map(row -> identity(!row.direct(), row.direct() ? row.unit() : row.maker()))
                .distinct()
                .collect(Collectors.toMap(Function.identity(), identity -> load(root, authority, identity))));
    }

    Optional<SSLEngine> engineFor(Client client) {
        return Optional.ofNullable(credentials.get(identity(client.isCloud(), client.name())))
                .map(client.isCloud() ? Credentials::cloudEngine : Credentials::clientEngine);
    }

    private static Identity identity(boolean cloud, String name) {
        return new Identity(cloud ? Role.MAKER : Role.UNIT, name, Set.of());
    }

    private static Credentials load(Path root, @Nullable Authority authority, Identity identity) {
        Path folder = root.resolve(identity.folderName());
        if (Files.isDirectory(folder)) {
            return Credentials.load(folder);
        }
        if (authority == null) {
            throw new InputException("--tls: there is no " + folder + ", and no authority in " + root
                    + " to make it. Give the folder that `tidewell pki` made, or copy the identity there.");
        }
        return authority.credentials(identity);
    }
}
