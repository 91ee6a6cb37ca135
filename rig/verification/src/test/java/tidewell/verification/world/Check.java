package tidewell.verification.world;

/** What a run can find broken. */
public enum Check {
    /** Promise 1: what is accepted is on a majority's disks, and stays in the one record. */
    DURABLE,
    /** Promise 2: units apply commands in order, and none from a fenced-out coordinator. */
    FENCED,
    /** The part of promise 2 that needs no clock: a unit never goes back to a token below one that it has seen. */
    TOKEN_KEPT,
    /** Promise 3: a target is allocated and reached, or the operator is told in time. */
    NEVER_SILENT,
    /** What a notice says is true, and so is its size. */
    TRUE_NOTICES,
    /** A target that has run out moves no battery again. */
    STAYS_OUT,
    /** Promise 4: every command and every delivery record is in the record, once. */
    RECORDED,
    /** The energy that was truly delivered is within a statement's bounds. */
    PAID,
    /** Promise 5: a node that is cut off accepts and dispatches nothing. */
    MINORITY_REFUSES,
    /** A confirmed change of the fleet lasts, shows on every node, and is in force. */
    FLEET,
    /** No area's true power passes a confirmed limit by over 3% for longer than a deadline. */
    WITHIN_LIMITS,
    /** No pool's true power is beyond its aim, or against it, for longer than a deadline. */
    NO_DOUBLE_DELIVERY,
    /** A backup verifies, and a restore brings it back. */
    BACKED_UP,
    /** A starved node sheds work, and plans nothing on a stale picture. */
    SHEDS,
    /** A term has one leader. */
    ONE_LEADER,
    /** Once the faults end, everything works again. */
    RECOVERS,
    /** The product's code throws nothing. */
    NO_EXCEPTION
}
