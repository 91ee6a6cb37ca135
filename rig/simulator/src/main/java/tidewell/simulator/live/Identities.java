package tidewell.simulator.live;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import tidewell.common.InputException;
import tidewell.scenario.SimUnit;
import tidewell.simulator.Client;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** The certificates of a fleet's clients: each cloud speaks as its maker, and each direct unit as itself. */
record Identities(Map<Identity, Supplier<SSLEngine>> engines) {
    static final Identities NONE = new Identities(Map.of());

    /** Takes a client's folder under {@code root} if there is one, and otherwise has the authority there make keys. */
    static Identities load(Path root, List<SimUnit> units) {
        Authority authority = Files.isDirectory(root.resolve("authority")) ? Authority.open(root) : null;
        return new Identities(units.parallelStream()
                .map(SimUnit::nameplate)
                .map(row -> identity(!row.direct(), row.direct() ? row.unit() : row.maker()))
                .distinct()
                .collect(Collectors.toMap(
                        Function.identity(), identity -> engines(identity, load(root, authority, identity)))));
    }

    Optional<SSLEngine> engineFor(Client client) {
        return Optional.ofNullable(engines.get(identity(client.isCloud(), client.name())))
                .map(Supplier::get);
    }

    /** With the JDK's handshakes a simulator cannot dial as fast as thousands of real units, each on its own processor, would. */
    private static Supplier<SSLEngine> engines(Identity identity, Credentials credentials) {
        if (identity.role() == Role.MAKER) {
            return credentials::cloudEngine;
        }
        try {
            SslContext context = SslContextBuilder.forClient()
                    .keyManager(credentials.keyManagers())
                    .trustManager(credentials.trustManagers())
                    .endpointIdentificationAlgorithm(null)
                    .protocols("TLSv1.3")
                    .option(OpenSslContextOption.GROUPS, new String[] {"x25519"})
                    .build();
            return () -> context.newEngine(ByteBufAllocator.DEFAULT);
        } catch (SSLException unusable) {
            throw new UncheckedIOException(unusable);
        }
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
