package tidewell.web;

import static tidewell.web.identity.Role.ADMIN;
import static tidewell.web.identity.Role.BACKUP;
import static tidewell.web.identity.Role.DESK;
import static tidewell.web.identity.Role.FINANCE;
import static tidewell.web.identity.Role.METRICS;
import static tidewell.web.identity.Role.NODE;
import static tidewell.web.identity.Role.ONCALL;
import static tidewell.web.identity.Role.OPERATOR;
import static tidewell.web.identity.Role.VIEWER;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/**
 * A right, and the roles that have it. A route's is checked before its handler runs. An operator has a right only where
 * the path's {@code {pool}} is one of its own, unless the right is filtered: the handler then leaves the other pools out,
 * with {@link Identity#mayRead}.
 */
public enum Access {
    /** Any client that may connect. */
    ANYONE(Role.values()),
    /** Reads the metrics. */
    SCRAPE(METRICS, ONCALL, VIEWER, ADMIN, NODE),
    /** Reads the catalog and the record, without owners. */
    READ(ONCALL, DESK, FINANCE, BACKUP, VIEWER, ADMIN, NODE, OPERATOR),
    READ_FILTERED(ONCALL, DESK, FINANCE, BACKUP, VIEWER, ADMIN, NODE, OPERATOR),
    /** Sees how pools and nodes are doing. */
    WATCH(ONCALL, DESK, VIEWER, ADMIN, NODE, OPERATOR),
    WATCH_FILTERED(ONCALL, DESK, VIEWER, ADMIN, NODE, OPERATOR),
    /** Follows a stream, which is filtered. */
    LISTEN(ONCALL, DESK, VIEWER, ADMIN, NODE, OPERATOR),
    /** Reads the history of alarms, with the staff's names and notes. */
    READ_ALARMS(ONCALL, DESK, FINANCE, VIEWER, ADMIN, NODE),
    /** Sees who owns a unit, and the tags and changes that may tell. */
    READ_OWNERS(DESK, FINANCE, BACKUP, VIEWER, ADMIN, NODE),
    /** Reads an owner's statement, its proof, and the whole segments that both are made from. */
    READ_ACCOUNTS(FINANCE, BACKUP, VIEWER, ADMIN, NODE),
    /** Copies the whole catalog, the revocations, and the files of a log. */
    COPY(BACKUP, VIEWER, ADMIN, NODE),
    /** Reads every pool's points over IEC 104. */
    READ_STATIONS(VIEWER, ADMIN, NODE),
    /** Sends targets to the path's {@code {pool}}. */
    OPERATE(OPERATOR),
    /** Gives orders, acknowledges alarms, and rests nodes. */
    INTERVENE(ONCALL, ADMIN),
    /** Changes pools, units, awards and limits. */
    EDIT_FLEET(DESK, ADMIN),
    /** Takes the ticket that any change of the catalog bears. */
    TAKE_TICKET(ONCALL, DESK, ADMIN),
    /** Says that a backup is complete. */
    REPORT_BACKUP(BACKUP, ADMIN),
    /** Vouches for a disk. The handler holds a node to its own. */
    VOUCH(ADMIN, NODE),
    /** Changes the cluster's members and its revocations, and restores it. */
    ADMINISTER(ADMIN);

    @SuppressWarnings("ImmutableEnumChecker") // List.of cannot be changed.
    private final List<Role> roles;

    Access(Role... roles) {
        this.roles = List.of(roles);
    }

    /** For all pools. */
    public boolean isHeldBy(Identity identity) {
        return allows(identity, null);
    }

    /** For a part of a request that needs more than its route does. */
    public void require(Identity identity, String what) {
        if (!isHeldBy(identity)) {
            throw refusal(identity, what, false);
        }
    }

    void check(Identity identity, @Nullable String pool) {
        if (!allows(identity, pool)) {
            throw refusal(identity, "do this", pool != null);
        }
    }

    private boolean allows(Identity identity, @Nullable String pool) {
        if (identity.role() == OPERATOR && (this == READ || this == WATCH || this == OPERATE)) {
            return pool != null && identity.mayOperate(pool);
        }
        return identity.role() == Role.LOCAL || roles.contains(identity.role());
    }

    private HttpException refusal(Identity identity, String what, boolean ofOnePool) {
        String needed = roles.stream()
                .filter(role -> role != NODE && (role != OPERATOR || ofOnePool))
                .map(role -> role == OPERATOR ? "the pool's own operator" : role.word())
                .collect(Collectors.joining(", "));
        return new HttpException(
                403,
                identity + " may not " + what + ": it needs the identity of "
                        + needed.replaceFirst(", (?!.*,)", " or "));
    }
}
