package tidewell.dispatch;

import tidewell.planner.Outlook;

/** Where a replica stands in its pool, which decides how far its own view of the units can be trusted. */
enum Role {
    COORDINATOR,
    FOLLOWER,

    /** A follower that may not yet have heard every unit, and so would take the rest for lost. */
    STARTING,

    /** A follower that knows less than its coordinator, and has just heard from it. So it lets that one speak first. */
    SKIMMING,
    /** It hears no majority. The units that it cannot hear may well be delivering under another coordinator. */
    CUT_OFF;

    /** A follower that has heard only a part of the reports cannot know that the pool is short. */
    Outlook temper(Outlook own) {
        return (this == STARTING || this == SKIMMING) && own instanceof Outlook.Shortfall lack
                ? new Outlook.Unconfirmed(lack.missingWatts(), "this node has heard too little to judge the target")
                : own;
    }
}
