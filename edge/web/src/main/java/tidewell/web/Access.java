package tidewell.web;

import org.jspecify.annotations.Nullable;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** The right that a route needs. It is checked before the route's handler runs. */
public enum Access {
    /** Any client that may connect. */
    ANYONE("any identity"),
    /** An operator has this right only where the path's {@code {pool}} is one of its own. */
    READ("a viewer or admin identity, or that of the pool's operator"),
    /** As {@link #READ}, but every operator passes: the handler filters with {@link Identity#mayRead}. */
    READ_FILTERED("a viewer, admin or operator identity"),
    /** Follows notices, filtered in the same way. */
    LISTEN("a viewer, admin or operator identity"),
    /** Sends targets to the path's {@code {pool}}. */
    OPERATE("the identity of the pool's operator"),
    /** Changes the fleet, the pools or the cluster. */
    ADMINISTER("an admin identity");

    private final String needs;

    Access(String needs) {
        this.needs = needs;
    }

    void check(Identity identity, @Nullable String pool) {
        boolean allowed = switch (this) {
            case ANYONE -> true;
            case READ -> pool == null ? identity.readsAllPools() : identity.mayRead(pool);
            case READ_FILTERED, LISTEN -> identity.readsAllPools() || identity.role() == Role.OPERATOR;
            case OPERATE -> pool != null && identity.mayOperate(pool);
            case ADMINISTER -> identity.mayAdminister();
        };
        if (!allowed) {
            throw new HttpException(403, identity + " may not do this: it needs " + needs);
        }
    }
}
