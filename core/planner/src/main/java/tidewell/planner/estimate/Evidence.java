package tidewell.planner.estimate;

/** Takes what each report shows of a unit's power since its last. */
public interface Evidence {
    /** Takes the unit's word of its last command, and says whether all that it may have obeyed are known here. */
    boolean knowsCommands(TrackedUnit unit, long stamp, double appliedSeconds);

    /** The newest report closely follows one that had these bounds. In between power may have turned back by some. */
    void seen(TrackedUnit unit, double fromSeconds, double fromLeastWatts, double fromMostWatts, double turnedWatts);

    /** The unit is back, and did not report between these times. */
    void unseen(TrackedUnit unit, boolean commandsKnown, double fromSeconds, double toSeconds);
}
