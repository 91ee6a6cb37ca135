package tidewell.node;

import java.util.Optional;
import tidewell.web.Router;

/** The routes that a {@link Node} adds to its core's, and that backups need. It is here since they are private to this package. */
public final class WithoutTls {
    private WithoutTls() {}

    public static void mountRevocations(NodeCore core, Router router) {
        new RevocationRoutes(Optional.empty(), core.catalog(), core.calls()).mount(router);
    }
}
