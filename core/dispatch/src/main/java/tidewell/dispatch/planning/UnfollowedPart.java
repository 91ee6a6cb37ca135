package tidewell.dispatch.planning;

import java.util.Optional;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.ShortfallSize;
import tidewell.protocol.Award;
import tidewell.protocol.TargetState;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.PoolSettings;

/**
 * The part of a target that the pool itself gives up. The planner knows only the rest, so it cannot judge the whole.
 *
 * @param sure it is too large for power to be on the target all the same
 * @param shrinks the award grows in time for the pool to follow more
 */
public record UnfollowedPart(long watts, String cause, boolean sure, boolean shrinks) {
    public static final String AGE_UNKNOWN =
            "after a restart the target's age is unknown, so it is not followed: send a new one";

    /** Power may be a band off the part that is followed, and so within a band of a target that is cut by less. */
    private static final int SURE_BANDS = 2;

    /** Units may give the power of a target that was given up until their holds have run out. */
    private static final int LINGERS_MILLIS = 15_000;

    public static UnfollowedPart of(Allocation revision, long watts, String cause) {
        return new UnfollowedPart(
                watts, cause, Math.abs(watts) > SURE_BANDS * revision.getPhase().getBandW(), false);
    }

    /**
     * Of a target that the pool gave up before its time.
     *
     * @param steadyMillis since its ramp down ended
     */
    public static Optional<UnfollowedPart> givenUp(Allocation revision, long steadyMillis) {
        String why =
                revision.getRunOut().getReplaced() ? "an overloaded node refused a newer one" : "the record was full";
        String cause = "the target of seq %d was given up, since %s: send a new one".formatted(revision.getSeq(), why);
        UnfollowedPart part =
                of(revision, revision.getTargetW() - revision.getPhase().getFollowedW(), cause);
        return Optional.of(new UnfollowedPart(part.watts, cause, part.sure && steadyMillis > LINGERS_MILLIS, false))
                .filter(_ -> part.watts != 0);
    }

    /** Of a target that still stands. */
    public static Optional<UnfollowedPart> of(Allocation revision) {
        return switch (TargetState.of(revision)) {
            case TargetState.Following(long beyondWatts)
            when beyondWatts != 0 -> Optional.of(of(revision, beyondWatts, "the pool is limited to its award"));
            case TargetState.Dropped _ -> Optional.of(of(revision, revision.getTargetW(), AGE_UNKNOWN));
            default -> Optional.empty();
        };
    }

    /** The same, as far as it can be relied on. An award that has grown since, or does by the deadline, may let it be reached. */
    public static Optional<UnfollowedPart> at(PoolSettings pool, Allocation revision, long wallMicros) {
        long byMicros = Math.max(wallMicros, revision.getDueUs() + revision.getDeadlineMs() * 1_000L);
        boolean grows = revision.getBeyondAwardW() != 0
                && awardedWatts(pool, revision, byMicros)
                        > Math.abs(revision.getPhase().getFollowedW());
        return of(revision).map(cut -> new UnfollowedPart(cut.watts, cut.cause, cut.sure && !grows, grows));
    }

    private static long awardedWatts(PoolSettings pool, Allocation revision, long wallMicros) {
        return Math.abs(Award.at(pool, Math.floorDiv(wallMicros, 1_000_000)).limit(revision.getTargetW()));
    }

    public Outlook alone() {
        return sure ? new Outlook.Shortfall(watts, cause) : new Outlook.Unconfirmed(watts, cause);
    }

    /** With what the pool is short of the part that it follows. */
    public Outlook with(Outlook own) {
        if (!(own instanceof Outlook.Shortfall(ShortfallSize lack, String ownCause))) {
            return alone();
        }
        // Power that is beyond the award is nearer to the target than the cut says, and may be on it.
        return Long.signum(lack.watts()) == -Long.signum(watts)
                ? new Outlook.Unconfirmed(added(lack), cause + ", and " + ownCause, false)
                : new Outlook.Shortfall(shrinks ? lack : added(lack), cause + ", and " + ownCause);
    }

    /** A doubt about the part that is followed is news only if it adds over a band to this. */
    public Optional<Outlook> withDoubt(Outlook own, double bandWatts) {
        return own instanceof Outlook.Unconfirmed(ShortfallSize lack, String ownCause, boolean onTrack)
                        && !onTrack
                        && Math.abs(watts + lack.watts()) - Math.abs(watts) > bandWatts
                ? Optional.of(new Outlook.Unconfirmed(added(lack), cause + ", and " + ownCause, false))
                : Optional.empty();
    }

    private ShortfallSize added(ShortfallSize lack) {
        return new ShortfallSize(
                lack.watts() + watts, lack.leastWatts() + watts, lack.mostWatts() + watts, lack.asOfMillis());
    }
}
