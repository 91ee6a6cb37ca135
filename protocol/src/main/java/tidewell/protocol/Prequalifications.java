package tidewell.protocol;

import java.util.Collections;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Prequalification;
import tidewell.protocol.log.PrequalificationOrBuilder;

/** The course of a {@link Prequalification}. It follows from the time alone, so units come back whatever becomes of its author. */
public final class Prequalifications {
    /** The pool's settings have them all, and go into each segment of its record. */
    public static final int MOST_STEPS = 3_000;

    public static final int LONGEST_SECONDS = 8 * 3_600;

    /** The longest hold and fence window, and time for the pool's logs to hear of the prequalification test. */
    public static final int LEAVING_SECONDS = 20;

    /** Its planner steers to zero for so long before the first step, and after the last. */
    public static final int AT_ZERO_SECONDS = 8;

    /** The longest hold and fence window. */
    private static final int RETURNING_SECONDS = 13;

    /** Where a prequalification test's units are. */
    public enum Stage {
        /** The pool takes their load off them. */
        LEAVING,
        /** They follow the prequalification test. */
        STEERED,
        /** Its last commands run out. */
        RETURNING,
        /** They serve the pool. */
        OVER
    }

    private Prequalifications() {}

    public static Stage stageAt(PrequalificationOrBuilder prequalification, long second) {
        // A clock that has gone back must not keep the units out for so much longer.
        if (second >= backSecond(prequalification) || second < leavingSecond(prequalification)) {
            return Stage.OVER;
        }
        if (second >= prequalification.getUntilS() + AT_ZERO_SECONDS) {
            return Stage.RETURNING;
        }
        return second >= prequalification.getFromS() - AT_ZERO_SECONDS ? Stage.STEERED : Stage.LEAVING;
    }

    /** When its units cease to serve the pool. */
    public static long leavingSecond(PrequalificationOrBuilder prequalification) {
        return prequalification.getFromS() - AT_ZERO_SECONDS - LEAVING_SECONDS;
    }

    /** When its units serve the pool again. Where there is no prequalification test, they always have. */
    public static long backSecond(PrequalificationOrBuilder prequalification) {
        return prequalification.getUnits() == 0
                ? Long.MIN_VALUE
                : prequalification.getUntilS() + AT_ZERO_SECONDS + RETURNING_SECONDS;
    }

    public static long wattsAt(Prequalification prequalification, long second) {
        return second < prequalification.getUntilS()
                ? StepFunction.wattsAt(prequalification.getSteps(), second - prequalification.getFromS())
                : 0;
    }

    /** Either way, and without a sign. */
    public static long largestWatts(Prequalification prequalification) {
        return prequalification.getSteps().getWattsList().stream()
                .mapToLong(Math::abs)
                .max()
                .orElse(0);
    }

    /** The part of the prequalification test's power that this log's own units give. */
    public static long shareOf(PoolSettings log, long watts) {
        return log.getPrequalification().getPartsList().stream()
                .filter(part -> part.getShard() == Shards.numberOf(log.getName()))
                .mapToLong(part -> Math.round((double) watts * (watts > 0 ? part.getUp() : part.getDown())))
                .sum();
    }

    /** @param slot in that log */
    public static boolean includes(PoolSettings log, int slot) {
        Prequalification prequalification = log.getPrequalification();
        return prequalification.getGroup().isEmpty()
                || Collections.binarySearch(prequalification.getSlotsList(), Shards.poolSlot(Shards.slotsOf(log), slot))
                        >= 0;
    }

    /** Whether a command to this unit at this time was the prequalification test's, and so is no delivery. */
    public static boolean owns(PoolSettings log, int slot, long second) {
        Stage stage = stageAt(log.getPrequalification(), second);
        return (stage == Stage.STEERED || stage == Stage.RETURNING) && includes(log, slot);
    }
}
