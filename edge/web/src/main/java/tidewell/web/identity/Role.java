package tidewell.web.identity;

import tidewell.common.Words;

/** The kinds of client. Each has rights of its own; see {@code Access}. */
public enum Role {
    /** Another node of the cluster. */
    NODE,
    /** Does all that any person may, and alone changes the cluster's members and restores it. */
    ADMIN,
    /** A grid operator, for the pools that its identity names. */
    OPERATOR,
    /** A maker's cloud, for that maker's units. */
    MAKER,
    /** One unit on a link of its own. */
    UNIT,
    /** Reads everything and changes nothing. */
    VIEWER,
    /** Prometheus. */
    METRICS,
    /** Watches the pools, gives orders, acknowledges alarms, and rests nodes for a restart. It sees no owners. */
    ONCALL,
    /** Changes pools, units, awards and limits, and runs prequalification tests. */
    DESK,
    /** Reads the record with its owners, to issue statements and pay them. */
    FINANCE,
    /** Takes backups, and says that it has. */
    BACKUP,
    /** Whoever reaches a node that has no TLS, and so listens on loopback. No certificate can carry this role. */
    LOCAL;

    public String word() {
        return Words.of(this);
    }

    /** Whether it speaks for units. */
    boolean links() {
        return this == MAKER || this == UNIT;
    }
}
