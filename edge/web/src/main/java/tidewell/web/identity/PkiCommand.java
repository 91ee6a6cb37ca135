package tidewell.web.identity;

import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import javax.net.ssl.SNIHostName;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.common.FleetRow;
import tidewell.common.InputException;
import tidewell.common.Names;
import tidewell.common.PoolRow;
import tidewell.common.Subcommand;
import tidewell.common.Table;

/** {@code tidewell pki}. All input is checked before anything is written. */
@Command(name = "pki", description = "Makes, replaces and revokes the identities of a cluster with TLS.")
public final class PkiCommand implements Subcommand {
    private static final String ROLES =
            "node, admin, oncall, desk, finance, metrics, backup, viewer, operator, maker or unit.";
    private static final Pattern NOT_A_NAME = Pattern.compile("(.*\\.)?[0-9]+");
    private static final int MAX_DAYS = 3_650;

    /** The JDK refuses a handshake message of over 32 KiB, and a certificate has other parts too. */
    private static final int MAX_SUBJECT_BYTES = 31_100;

    @Spec
    private CommandSpec command;

    @Command(name = "init", description = "Makes an authority and a working set of identities, a folder for each.")
    void init(
            @Parameters(paramLabel = "DIR") Path root,
            @Option(
                            names = "--hosts",
                            split = ",",
                            required = true,
                            paramLabel = "HOST",
                            description = "The host of each node, from node 0 on.")
                    List<String> hosts,
            @Option(names = "--pools", paramLabel = "CSV", description = "Makes an operator of these pools.") @Nullable
                    Path pools,
            @Option(
                            names = "--fleet",
                            paramLabel = "CSV",
                            description = "Makes an identity for each maker's cloud and each unit with a direct link.")
                    @Nullable
                    Path fleet) {
        hosts.forEach(PkiCommand::checkHost);
        var clients = new LinkedHashSet<Identity>();
        for (Role role :
                List.of(Role.ADMIN, Role.ONCALL, Role.DESK, Role.FINANCE, Role.METRICS, Role.BACKUP, Role.VIEWER)) {
            clients.add(named(role, role.word()));
        }
        if (pools != null) {
            var names = new LinkedHashSet<String>();
            var parser = new PoolRow.Parser();
            Table.read(
                    pools, PoolRow.COLUMNS, row -> names.add(parser.parse(row).name()));
            clients.add(checked(new Identity(Role.OPERATOR, "operator", names)));
        }
        if (fleet != null) {
            var parser = new FleetRow.Parser(_ -> true);
            Table.read(fleet, FleetRow.COLUMNS, row -> clients.add(speakerFor(parser.parse(row))));
        }
        Authority authority = Authority.create(root);
        for (int node = 0; node < hosts.size(); node++) {
            authority.issue(Identity.node(node), List.of(hosts.get(node)));
        }
        clients.forEach(client -> authority.issue(client, List.of()));
        say("Made " + (hosts.size() + clients.size()) + " identities in " + root
                + ". Hand each folder to its owner, and keep " + root.resolve("authority") + " secret.");
    }

    @Command(name = "issue", description = "Makes an identity, or a new key and certificate for one that exists.")
    void issue(
            @Parameters(paramLabel = "DIR") Path root,
            @Parameters(paramLabel = "ROLE", description = ROLES) Role role,
            @Parameters(paramLabel = "NAME", description = "As in the fleet file; for a node, its number.") String name,
            @Option(names = "--pools", split = ",", paramLabel = "POOL", description = "An operator's pools.") @Nullable
                    List<String> pools,
            @Option(
                            names = "--hosts",
                            split = ",",
                            paramLabel = "HOST",
                            description = "The names and addresses by which clients reach a node.")
                    @Nullable
                    List<String> hosts,
            @Option(names = "--days", defaultValue = "730", description = "How long it holds (default: 730).")
                    int days) {
        require(role != Role.LOCAL, "the role must be " + ROLES);
        require((role == Role.OPERATOR) == (pools != null), "an operator, and only an operator, needs --pools");
        require((role == Role.NODE) == (hosts != null), "a node, and only a node, needs --hosts");
        require(role != Role.NODE || name.matches("0|[1-9]\\d{0,8}"), "a node's name is its number, such as 3");
        require(days >= 1 && days <= MAX_DAYS, "--days must be from 1 to " + MAX_DAYS);
        refuse(Names.problem(name));
        Set<String> poolNames = pools == null ? Set.of() : Set.copyOf(pools);
        poolNames.forEach(pool -> refuse(Names.poolProblem(pool)));
        List<String> hostNames = hosts == null ? List.of() : hosts;
        hostNames.forEach(PkiCommand::checkHost);
        say("Made "
                + Authority.open(root)
                        .issue(checked(new Identity(role, name, poolNames)), hostNames, Duration.ofDays(days))
                + ".");
    }

    @Command(name = "revoke", description = "Revokes an identity's certificates.")
    void revoke(
            @Parameters(paramLabel = "DIR") Path root,
            @Parameters(paramLabel = "ROLE", description = ROLES) Role role,
            @Parameters(paramLabel = "NAME") String name,
            // Ends the old certificates of an identity and keeps it working. The gain was not measured. Off by
            // default, since after a theft none may be left. Turn it on after a renewal, once the new one is handed
            // over. See journal/decisions/identities.md.
            @Option(names = "--keep-newest", description = "Revokes only those that `issue` has replaced.")
                    boolean keepNewest) {
        int count = Authority.open(root).revoke(role, name, keepNewest);
        say("Certificates revoked: " + count + ". Copy "
                + root.resolve("authority").resolve(KeySet.REVOCATIONS)
                + " into the tls folder of every node. It takes effect there within seconds."
                + (role == Role.NODE ? " Clients need it too, to refuse that node." : ""));
    }

    private static Identity speakerFor(FleetRow unit) {
        return unit.direct() ? named(Role.UNIT, unit.unit()) : named(Role.MAKER, unit.maker());
    }

    private static Identity named(Role role, String name) {
        return new Identity(role, name, Set.of());
    }

    private static Identity checked(Identity identity) {
        require(
                identity.subject().getEncoded().length <= MAX_SUBJECT_BYTES,
                identity.pools().size()
                        + " pools do not fit one certificate: give them to several operators, with `tidewell pki issue`");
        return identity;
    }

    private static void checkHost(String host) {
        require(
                IPAddress.isValid(host) || isHostName(host),
                "--hosts: '" + host + "' is not a host name or address. Leave out any port, and any dot at the end.");
    }

    /** By the rule of the JDK's clients, which match no other name with a certificate. */
    private static boolean isHostName(String host) {
        try {
            return new SNIHostName(host).getAsciiName().equalsIgnoreCase(host)
                    && !NOT_A_NAME.matcher(host).matches();
        } catch (IllegalArgumentException illegal) {
            return false;
        }
    }

    private static void require(boolean holds, String otherwise) {
        refuse(holds ? Optional.empty() : Optional.of(otherwise));
    }

    private static void refuse(Optional<String> problem) {
        if (problem.isPresent()) {
            throw new InputException(problem.get());
        }
    }

    private void say(String line) {
        command.commandLine().getOut().println(line);
    }
}
