package tidewell.node;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import tidewell.catalog.Catalog;
import tidewell.catalog.directory.NodeAddress;
import tidewell.node.peer.Calls;
import tidewell.web.Access;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;
import tidewell.web.identity.Distrust;
import tidewell.web.identity.Serials;

/** Lets a backup keep what is revoked, so that new data folders and an older {@code crl.pem} revive nobody. */
final class RevocationRoutes {
    private static final String ROUTE = "/v1/revocations";
    private static final Duration PATIENCE = Duration.ofSeconds(10);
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
                        Access.COPY,
                        _ -> Response.json(Serials.of(watch.map(CredentialsWatch::distrust)
                                .orElse(Distrust.NONE)
                                .revoked())))
                .post(ROUTE, Access.ADMINISTER, this::revokeEverywhere);
    }

    private Response revokeEverywhere(Request request) throws IOException {
        Serials asked = Serials.of(request.json(Serials.class).revocations());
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
        return watch.map(own -> own.ruleOut(() -> Distrust.of(asked.revocations())))
                .orElse(CompletableFuture.completedFuture(true));
    }
}
