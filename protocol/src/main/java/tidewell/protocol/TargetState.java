package tidewell.protocol;

import tidewell.protocol.log.AllocationOrBuilder;

/** Where a pool's target stands from one revision on. The {@link Timeline} has when that began, and its band and deadline. */
public sealed interface TargetState {
    /** The pool is steered to it, less what lies beyond the award. */
    record Following(long beyondAwardWatts) implements TargetState {}

    /** A newer one was already waiting, so it moves no battery. */
    record Overtaken() implements TargetState {}

    /** It still stands, but its age was lost in a restart, so only the schedule is followed. */
    record Dropped() implements TargetState {}

    /** No new one has come in time, or the record is full. Only so much of it is still followed. */
    record Ramping(long watts) implements TargetState {}

    /** Nothing is left of it. */
    record Ended() implements TargetState {}

    /** @param revision with its phase, which {@link Timeline#complete} gives to one of an earlier release */
    static TargetState of(AllocationOrBuilder revision) {
        return switch (revision.getPhase().getState()) {
            case FOLLOWING ->
                new Following(revision.getTargetW() - revision.getPhase().getFollowedW());
            case OVERTAKEN -> new Overtaken();
            case DROPPED -> new Dropped();
            case RAMPING -> new Ramping(revision.getPhase().getFollowedW());
            case ENDED -> new Ended();
            case UNRECOGNIZED -> throw new IllegalStateException("the log has a phase of a newer release: upgrade");
        };
    }

    default boolean hasRunOut() {
        return this instanceof Ramping || this instanceof Ended;
    }
}
