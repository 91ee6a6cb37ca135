package tidewell.dispatch.lead;

import java.util.OptionalLong;
import tidewell.dispatch.host.Attempt;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.PoolSettings;

/**
 * A target cannot say how long it sat in a stalled connection or a busy node's socket. The operator's period shows it,
 * with no common clock. A target that is sent when it is due risks an early verdict, and nothing more.
 */
final class TargetBeat {
    /** A target this little ahead of a beat is on it, and not a whole period behind the one before. */
    private static final int JITTER_MILLIS = 80;

    /** Doubt passes from each target to the next, less this much, since a slow node is slow for a while. */
    private static final int FORGIVEN_MILLIS = 300;

    /** A notice has taken 1.4 s to leave a starved node. */
    private static final int STRAINED_WARNING_MILLIS = 2_000;

    private TargetBeat() {}

    /**
     * The age at which an attempt is refused, if it has reached that. The last quarter of the deadline is too little to
     * commit a target and still warn of it in time. Doubt counts for half the deadline at most, so that a fresh attempt
     * is always taken. One that is overtaken is not fresh. One that has run out already would not be followed.
     */
    static OptionalLong excessiveAgeMillis(
            PoolSettings pool, Attempt attempt, int behindMillis, boolean overtaken, long nowMillis) {
        int doubtMillis = overtaken ? behindMillis : Math.min(behindMillis, pool.getDeadlineMs() / 2);
        long ageMillis = Math.max(nowMillis - attempt.dueMillis(), attempt.ageOnArrivalMillis() + doubtMillis);
        boolean runOut = nowMillis - attempt.dueMillis() >= pool.getKeepTargetMs() || attempt.hasExpired(nowMillis);
        return runOut || ageMillis > pool.getDeadlineMs() * 3L / 4 ? OptionalLong.of(ageMillis) : OptionalLong.empty();
    }

    /** The same on a full machine, where that takes longer. */
    static OptionalLong excessiveAgeUnderStrainMillis(PoolSettings pool, Attempt attempt, long nowMillis) {
        long ageMillis = nowMillis - attempt.dueMillis();
        int neededMillis = Math.min(STRAINED_WARNING_MILLIS, pool.getDeadlineMs() / 2);
        return ageMillis > pool.getDeadlineMs() - neededMillis ? OptionalLong.of(ageMillis) : OptionalLong.empty();
    }

    /**
     * How much older than it says the attempt may be.
     *
     * @param afterOutage it is the first target of a term, or it came together with a newer one
     */
    static int behindMillis(PoolState state, OptionalLong lastDueMillis, Attempt attempt, boolean afterOutage) {
        PoolSettings pool = state.settings();
        Allocation last = state.last();
        int periodMillis = pool.getPeriodMs();
        int halfDeadlineMillis = pool.getDeadlineMs() / 2;
        if (lastDueMillis.isEmpty()) {
            // A process that has just restarted has no beat to go by, and is at its slowest.
            return state.hasHadTarget() ? halfDeadlineMillis : 0;
        }
        long gapMillis = attempt.dueMillis() - lastDueMillis.getAsLong();
        int phaseMillis = Math.floorMod(gapMillis, periodMillis);
        boolean offBeat = gapMillis > periodMillis && phaseMillis < periodMillis - JITTER_MILLIS;
        int byPhaseMillis = offBeat ? Math.min(phaseMillis, halfDeadlineMillis) : 0;
        // Skipped seqs show that the operator kept its beat through an outage, so that whole periods count too.
        // So they do after an outage of our own. Otherwise the operator may just have had nothing to send.
        double beats = attempt.isSetpoint() ? 1 : attempt.seq() - last.getSeq();
        int bySeqMillis = beats > 1 || afterOutage
                ? (int) Math.clamp(gapMillis - beats * periodMillis, 0, pool.getDeadlineMs())
                : 0;
        long inheritedMillis = last.getOffBeatMs() + Math.min(0, gapMillis - periodMillis) - FORGIVEN_MILLIS;
        return Math.max(Math.max(byPhaseMillis, bySeqMillis), Math.clamp(inheritedMillis, 0, halfDeadlineMillis));
    }
}
