package tidewell.dispatch;

/** Where a replica stands in its pool, which decides how far its own view of the units can be trusted. */
enum Role {
    COORDINATOR,
    FOLLOWER,

    /** A follower that knows less than its coordinator, and has just heard from it. So it lets that one speak first. */
    SKIMMING,
    /** It hears no majority. The units that it cannot hear may well be delivering under another coordinator. */
    CUT_OFF
}
