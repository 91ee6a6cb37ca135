package tidewell.node;

import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import tidewell.catalog.Catalog;
import tidewell.catalog.NodeAddress;
import tidewell.input.InputException;
import tidewell.node.peer.Calls;
import tidewell.web.Access;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;

/** Lets a backup keep what is revoked, so that new data folders and an older {@code crl.pem} revive nobody. */
final class RevocationRoutes {
    private static final String ROUTE = "/v1/revocations";
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final int RADIX = 16;

    /** In hexadecimal. */
    record Serials(List<String> serials) {
        static Serials of(Set<BigInteger> numbers) {
            return new Serials(numbers.stream()
                    .sorted()
                    .map(serial -> serial.toString(RADIX))
                    .toList());
        }

        Set<BigInteger> numbers() {
            return serials.stream().map(serial -> new BigInteger(serial, RADIX)).collect(Collectors.toSet());
        }
    }

    private static final Calls.Kind<Serials, Boolean> REVOKE = new Calls.Kind<>("revoke", Serials.class, Boolean.class);

    private final Optional<CredentialsWatch> watch;
    private final Catalog catalog;
    private final Calls calls;

    /** Without TLS there is no identity to revoke. */
    RevocationRoutes(Optional<CredentialsWatch> watch, Catalog catalog, Calls calls) {
        this.watch = watch;
        this.catalog = catalog;
        this.calls = calls;
        calls.answer(REVOKE, this::revokeHere);
    }

    void mount(Router router) {
        router.get(
                        ROUTE,
                        Access.READ,
                        _ -> Response.json(
                                Serials.of(watch.map(CredentialsWatch::revoked).orElse(Set.of()))))
                .post(ROUTE, Access.ADMINISTER, this::revokeEverywhere);
    }

    private Response revokeEverywhere(Request request) throws IOException {
        Serials asked = request.json(Serials.class);
        if (asked.serials() == null
                || !asked.serials().stream().allMatch(serial -> serial != null && serial.matches("[0-9a-f]{1,40}"))) {
            throw new InputException("serials must be a list of serial numbers in hexadecimal");
        }
        var answers = new TreeMap<Integer, CompletableFuture<Boolean>>();
        for (NodeAddress node : catalog.directory().nodes()) {
            answers.put(
                    node.id(),
                    node.id() == calls.self() ? revokeHere(asked) : calls.ask(node.id(), REVOKE, asked, PATIENCE));
        }
        answers.values().removeIf(answer -> answer.exceptionally(_ -> false).join());
        return Response.json(Map.of("not_on", answers.keySet()));
    }

    private CompletableFuture<Boolean> revokeHere(Serials asked) {
        return watch.map(own -> own.revoke(asked.numbers())).orElse(CompletableFuture.completedFuture(true));
    }
}
