package tidewell.dispatch.host;

import java.util.OptionalLong;

/** What the operator is told of one attempt at a target. */
public sealed interface Answer {
    /**
     * The target is on a majority's disks.
     *
     * @param outdated the pool does not follow it: a newer one has replaced it, or it has been given up
     */
    record Accepted(long epoch, boolean outdated) implements Answer {
        public Accepted(long epoch) {
            this(epoch, false);
        }
    }

    /**
     * This attempt was never proposed, so it never takes effect.
     *
     * @param lastSeq the pool's, if the attempt was refused for not being above it
     */
    record Refused(Cause cause, String reason, OptionalLong lastSeq) implements Answer {
        public Refused(Cause cause, String reason) {
            this(cause, reason, OptionalLong.empty());
        }
    }

    /** The target was proposed or forwarded, and its fate is not known yet. A retry is safe. */
    record Unknown(String reason) implements Answer {}

    enum Cause {
        /** The target makes no sense for this pool. */
        INVALID,
        /** Its seq is outdated, or was used for another value. */
        CONFLICT,
        /** The control room has stopped the pool, or steers it by hand. */
        OVERRIDDEN,
        /** This node cannot reach a coordinator now. Another may. */
        UNAVAILABLE
    }
}
