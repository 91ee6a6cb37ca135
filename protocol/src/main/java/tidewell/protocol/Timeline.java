package tidewell.protocol;

import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.AllocationOrBuilder;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.Phase;
import tidewell.protocol.log.PoolSettings;

/**
 * The one place that works out a target's {@link Phase}. The coordinator logs it with each revision, and all others read
 * it from there. The same rule gives it to those that have none: a shard's, and those of 0.5.0 and before.
 */
public final class Timeline {
    private static final int RAMP_STEP_MILLIS = 1_000;
    private static final int SLOWEST_UNIT_MILLIS = 4_000;

    private Timeline() {}

    /**
     * Gives a revision its phase. The first that is made after its target's time ends the target for good. From then on
     * what is followed only falls, whatever becomes of the award, the limits, the settings or the coordinator.
     *
     * @param ageMillis of the operator's target
     * @param before the last revision, whose phase goes on unless something has changed
     * @param lapsed that one's holds may have run out. To take a ramp up again would then raise the power
     */
    public static void advance(
            Allocation.Builder revision,
            PoolSettings pool,
            long ageMillis,
            Allocation before,
            boolean lapsed,
            long wallMicros) {
        runOutIfDue(revision, pool, ageMillis);
        long mostWatts = Long.MAX_VALUE;
        if (revision.hasRunOut()) {
            mostWatts = lapsed ? 0 : givenWatts(before);
            if (revision.getTargetW() == before.getTargetW()
                    && Math.abs(revision.getBeyondAwardW()) < Math.abs(before.getBeyondAwardW())) {
                revision.setBeyondAwardW(before.getBeyondAwardW());
            }
        }
        long followedWatts = Math.clamp(followedWatts(pool, revision, ageMillis), -mostWatts, mostWatts);
        long untilMicros = untilMicros(pool, revision);
        if (revision.getRunOut().getGivenUp() && !mayStillBeAsked(before, ageMillis)) {
            // A longer keep does not bring it back.
            boolean sameEpoch = revision.getEpoch() == before.getEpoch();
            untilMicros = sameEpoch ? before.getPhase().getUntilUs() : revision.getDueUs();
        }
        givePhase(revision, pool, followedWatts, untilMicros, before, wallMicros);
        revision.setSoughtFromEpoch(
                endsEarlierTargets(revision, before) ? revision.getEpoch() : before.getSoughtFromEpoch());
    }

    /** An operator's target stays owed until its deadline, unless something else than the next one comes after it. */
    private static boolean endsEarlierTargets(AllocationOrBuilder revision, Allocation before) {
        if (before.getEpoch() == 0) {
            return false;
        } else if (revision.getOrder().getNumber() != before.getOrder().getNumber()) {
            return true;
        } else if (hasEnded(before)) {
            // Each step of a ramp ends the one before. Those of a schedule alone are owed like targets.
            return !hasEnded(revision) || before.getPhase().getFollowedW() != 0;
        }
        // With no coordinator, a target runs out and no revision says so.
        return hasEnded(revision) || revision.getDueUs() > before.getPhase().getUntilUs();
    }

    private static boolean hasEnded(AllocationOrBuilder revision) {
        return revision.hasRunOut() || revision.getDroppedDueUs() != 0;
    }

    /** A target that the pool gave up is still asked for, until the end of the keep that this revision was made under. */
    public static boolean isAskedThoughGivenUp(AllocationOrBuilder revision, long ageMillis) {
        long leftMicros = revision.getPhase().getUntilUs() - revision.getDueUs();
        return revision.getRunOut().getGivenUp()
                && leftMicros > 0
                && ageMillis * 1_000 <= keptMicros(revision) + leftMicros;
    }

    /** False once the log shows that the operator's target has had its time. */
    public static boolean mayStillBeAsked(AllocationOrBuilder revision, long ageMillis) {
        return !revision.hasRunOut() || isAskedThoughGivenUp(revision, ageMillis);
    }

    /** What was followed of a revision's target, less what its units lacked the power or the leave for. It has no sign. */
    private static long givenWatts(Allocation revision) {
        long followedWatts = revision.getPhase().getFollowedW();
        // What is asked of silent units may long have ended, and would come back with them.
        long unsureWatts = revision.hasRunOut() ? revision.getHeldW() : 0;
        long lackedWatts = Long.signum(followedWatts)
                * (revision.getShortW() + unsureWatts - (revision.getTargetW() - followedWatts));
        // On a ramp the setpoints run ahead of slow units, which is no lack.
        double aheadWatts = revision.hasRunOut()
                ? Math.abs((double) revision.getTargetW())
                        * SLOWEST_UNIT_MILLIS
                        / Math.max(1, revision.getRunOut().getRampDownMs())
                : 0;
        boolean lacks = (double) lackedWatts > revision.getPhase().getBandW() + aheadWatts;
        return Math.max(0, Math.abs(followedWatts) - (lacks ? lackedWatts : 0));
    }

    /** Makes an epoch the ramp of the last one's target. That counts from the target's own end, however late this is logged. */
    public static void rampDown(Allocation.Builder first, PoolSettings pool, Allocation last) {
        long lateMillis = Math.max(0, first.getDueUs() - last.getPhase().getUntilUs()) / 1_000;
        int leftMillis = Math.clamp(
                pool.getRampDownMs() - lateMillis / RAMP_STEP_MILLIS * RAMP_STEP_MILLIS, 0, Integer.MAX_VALUE);
        first.setTargetW(last.getPhase().getFollowedW() * leftMillis / Math.max(1, pool.getRampDownMs()))
                .getRunOutBuilder()
                .setRampDownMs(leftMillis);
    }

    private static void runOutIfDue(Allocation.Builder revision, PoolSettings pool, long ageMillis) {
        if (!revision.hasRunOut() && !revision.getOutdated() && ageMillis > pool.getKeepTargetMs()) {
            revision.getRunOutBuilder().setKeepTargetMs(pool.getKeepTargetMs()).setRampDownMs(pool.getRampDownMs());
        }
    }

    private static void givePhase(
            Allocation.Builder revision,
            PoolSettings pool,
            long followedWatts,
            long untilMicros,
            Allocation before,
            long wallMicros) {
        var phase = Phase.newBuilder()
                .setState(state(revision, followedWatts))
                .setSinceUs(before.getPhase().getSinceUs())
                .setUntilUs(untilMicros)
                .setFollowedW(followedWatts)
                .setBandW(Pools.bandWatts(pool, revision.getTargetW()))
                .setDeadlineMs(pool.getDeadlineMs());
        if (revision.getEpoch() != before.getEpoch()) {
            phase.setSinceUs(revision.getRevision() == 0 ? revision.getDueUs() : wallMicros);
        } else if (!phase.build().equals(before.getPhase())) {
            phase.setSinceUs(wallMicros);
        }
        revision.setPhase(phase);
    }

    /** A revision as it was logged, with the phase that it would have now if it has none. */
    public static Allocation complete(Allocation revision, PoolSettings pool, Allocation before) {
        if (revision.hasPhase() || revision.getEpoch() == 0) {
            return revision;
        }
        var completed = revision.toBuilder();
        // The revision that ended the target does not say so itself, and the next may have been made without knowing.
        if (before.hasRunOut() && (revision.getRevision() > 0 || revision.getKeptMs() > 0)) {
            completed.setRunOut(before.getRunOut());
        }
        long ageMillis = (long) revision.getAgeMs() + revision.getKeptMs();
        runOutIfDue(completed, pool, ageMillis);
        long followedWatts = followedWatts(pool, completed, ageMillis);
        givePhase(completed, pool, followedWatts, untilMicros(pool, completed), before, revision.getProposedUs());
        return completed.build();
    }

    /** A target that cannot be followed has no revision to end it, but a notice. Nothing is left of it to ramp down. */
    public static Allocation endedByNotice(Allocation last, long raisedMicros) {
        var ended = last.toBuilder();
        ended.getRunOutBuilder().setKeepTargetMs(0);
        ended.getPhaseBuilder()
                .setState(Phase.State.ENDED)
                .setSinceUs(raisedMicros)
                .clearFollowedW();
        return ended.build();
    }

    private static Phase.State state(AllocationOrBuilder revision, long followedWatts) {
        if (revision.hasRunOut()) {
            return followedWatts == 0 ? Phase.State.ENDED : Phase.State.RAMPING;
        }
        if (revision.getOutdated()) {
            return Phase.State.OVERTAKEN;
        }
        return revision.getDroppedDueUs() == 0 ? Phase.State.FOLLOWING : Phase.State.DROPPED;
    }

    /** A target that the pool gave up is still asked for. */
    private static long untilMicros(PoolSettings pool, AllocationOrBuilder revision) {
        PoolSettings asked = revision.getRunOut().getGivenUp() ? pool : settingsFor(pool, revision);
        long untilMicros = revision.getDueUs() + Math.max(0, asked.getKeepTargetMs() * 1_000L - keptMicros(revision));
        return revision.getOrder().getKind() == Order.Kind.MANUAL
                ? Math.min(untilMicros, revision.getOrder().getUntilUs())
                : untilMicros;
    }

    /** The target's age as its epoch began. Only the record's times know how long an outage of all nodes took. */
    public static long keptMicros(AllocationOrBuilder revision) {
        long byRecordMicros = revision.getDroppedDueUs() == 0 ? 0 : revision.getDueUs() - revision.getDroppedDueUs();
        return Math.max(revision.getKeptMs() * 1_000L, byRecordMicros);
    }

    /** The settings that hold for a revision's target. */
    public static PoolSettings settingsFor(PoolSettings pool, AllocationOrBuilder revision) {
        return revision.hasRunOut()
                ? pool.toBuilder()
                        .setKeepTargetMs(revision.getRunOut().getKeepTargetMs())
                        .setRampDownMs(revision.getRunOut().getRampDownMs())
                        .build()
                : pool;
    }

    /** What a revision steers to: so much of its target, and its schedule. */
    public static Aim aim(AllocationOrBuilder revision) {
        boolean outlived = revision.hasRunOut()
                && revision.getKeptMs() > revision.getRunOut().getKeepTargetMs();
        return new Aim(
                revision.getPhase().getFollowedW(),
                revision.getScheduledW(),
                revision.getScheduledW() != 0 && (outlived || revision.getDroppedDueUs() != 0),
                revision.getBeyondAwardW() != 0,
                revision.getOrder().getKind() == Order.Kind.STOP);
    }

    /**
     * How much older than its epoch a planner must take a target to be, so that it winds down in time after the revisions of an
     * epoch have run out. Under a schedule, and after one, each epoch is a new aim with a deadline of its own.
     */
    public static int carriedMillis(PoolSettings pool, AllocationOrBuilder revision) {
        return revision.getScheduledW() == 0 && share(pool, revision, revision.getKeptMs()) > 0
                ? revision.getKeptMs()
                : 0;
    }

    private static long followedWatts(PoolSettings pool, AllocationOrBuilder revision, long ageMillis) {
        // A shard's target is a share of what its pool follows.
        double share = pool.hasShard() ? 1 : share(pool, revision, ageMillis);
        return revision.getOutdated() ? 0 : Math.round((revision.getTargetW() - revision.getBeyondAwardW()) * share);
    }

    /** All of a target while the operator may only be late, and then less by steps, down to nothing. */
    private static double share(PoolSettings pool, AllocationOrBuilder revision, long ageMillis) {
        PoolSettings held = settingsFor(pool, revision);
        long silentMillis = Math.max(0, ageMillis - held.getKeepTargetMs());
        double rampedMillis = (double) Math.ceilDiv(silentMillis, RAMP_STEP_MILLIS) * RAMP_STEP_MILLIS;
        return revision.getDroppedDueUs() != 0 ? 0 : Math.max(0, 1 - rampedMillis / Math.max(1, held.getRampDownMs()));
    }
}
