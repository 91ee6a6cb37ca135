package tidewell.planner.estimate;

/** Takes what each reading shows of a unit's power since the one before. */
public interface Evidence {
    /** For readings that teach the response, but cannot be dated well enough to prove anything. */
    Evidence NONE = new Evidence() {};

    /** Takes the unit's word of its last command, and says whether all that it may have obeyed are known here. */
    default boolean knowsCommands(TrackedUnit unit, long stamp, double appliedSeconds) {
        return false;
    }

    /** Whether the unit may have had a command since its last reading that is unknown here. */
    default boolean mayLackCommands(TrackedUnit unit) {
        return true;
    }

    /** Power went from this to the unit's newest reading, and may have strayed by some on the way. */
    default void seen(TrackedUnit unit, double fromWatts, double fromSeconds, double turnedWatts) {}

    /** It went along a trajectory from this, as far as a late or rare reading can tell, and was off it by some. */
    default void followed(
            TrackedUnit unit, Trajectory trajectory, double fromWatts, double fromSeconds, double offWatts) {}

    /** It gave {@link Delivery#restWatts} besides, from this time up to its newest reading. */
    default void rested(TrackedUnit unit, double fromSeconds) {}

    /** Its meter would have shown between these, from this time up to its newest reading. */
    default void between(TrackedUnit unit, double lowWatts, double highWatts, double fromSeconds) {}

    /** It stayed between these. */
    default void bounded(double leastWatts, double mostWatts, double fromSeconds, double toSeconds) {}

    /**
     * Of the bounds that it has just been given, so much above and so much below are only there in case its readings do not
     * show its power.
     */
    default void unsure(double aboveWatts, double belowWatts, double fromSeconds, double toSeconds) {}

    /** It may have been off all that by up to so much either way, and other units in ways of their own. */
    default void scattered(double mostWatts, double fromSeconds, double toSeconds) {}

    /** No reading covers the time from the unit's last one up to this. */
    default void unseen(TrackedUnit unit, boolean commandsKnown, double toSeconds) {}
}
