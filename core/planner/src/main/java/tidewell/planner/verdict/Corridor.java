package tidewell.planner.verdict;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tidewell.planner.model.CorridorStanding;
import tidewell.planner.model.Proof;
import tidewell.planner.survey.RecentTargets;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;

/** Where the pool's power belongs: in the span of the aims that were in force within the last deadline, each with its band. */
final class Corridor {
    /** The meters must show power this far inside a band, for what reading between their samples gets wrong. */
    static final double PROVED_BAND_SHARE = 0.95;

    /** A proof that power is inside is sought in spans of this length, newest first. */
    private static final int SPAN_MILLIS = 3_000;

    /** An aim that a later one of its epoch has replaced, and until when it still counts. */
    private record Replaced(RecentTargets.Target aim, long untilMillis) {}

    private final RecentTargets targets = new RecentTargets();
    private final List<Replaced> replaced = new ArrayList<>();
    private PoolSettings settings = PoolSettings.getDefaultInstance();
    /** Until then power may still be on its way from rest. */
    private long firstDeadlineMillis;

    private long nowMillis = Long.MIN_VALUE / 2;

    /** Returns it as a target. */
    RecentTargets.Target aim(PoolSettings pool, long epoch, Aim aim, long dueMillis) {
        if (!targets.isEmpty() && targets.newest().epoch == epoch) {
            replaced.add(new Replaced(targets.newest(), nowMillis + pool.getDeadlineMs()));
        }
        firstDeadlineMillis = targets.isEmpty() ? dueMillis + pool.getDeadlineMs() : firstDeadlineMillis;
        replaced.removeIf(former -> former.untilMillis < nowMillis);
        targets.add(epoch, aim, pool, dueMillis / 1e3, (dueMillis + pool.getDeadlineMs()) / 1e3);
        return targets.newest();
    }

    void withdrawAfter(long epoch) {
        targets.withdrawAfter(epoch);
        replaced.removeIf(former -> former.aim.epoch > epoch);
    }

    void advanceTo(PoolSettings pool, long millis) {
        settings = pool;
        nowMillis = millis;
        targets.followBand(pool, millis / 1e3);
    }

    boolean isEmpty() {
        return targets.isEmpty();
    }

    RecentTargets.Target newest() {
        return targets.newest();
    }

    /** 1 if this power is below the corridor of a time, -1 if it is above, and otherwise 0. */
    int wayBack(double watts, long atMillis) {
        return watts < edgeWatts(-1, atMillis) ? 1 : watts > edgeWatts(1, atMillis) ? -1 : 0;
    }

    /** In the direction of the sign. While the pool winds down, it reaches from the last target to zero. */
    double edgeWatts(int sign, long atMillis) {
        double watts = sign * targets.edgeWatts(sign, 1, atMillis / 1e3);
        for (Replaced former : replaced) {
            watts = Math.max(
                    watts, former.untilMillis > atMillis ? sign * former.aim.watts + former.aim.bandWatts : watts);
        }
        if (atMillis < firstDeadlineMillis) {
            watts = Math.max(watts, Pools.bandWatts(settings, 0));
        }
        if (isWindingDown()) {
            long lastWatts = Math.round(Math.max(0, sign * targets.firstWatts()));
            watts = Math.max(watts, (double) lastWatts + Pools.bandWatts(settings, lastWatts));
        }
        return sign * watts;
    }

    /** The last target has run out, and no schedule is left. */
    boolean isWindingDown() {
        return targets.newestAim().scheduledWatts() == 0
                && targets.isNewestAmended()
                && nowMillis > Math.round(newest().dueSeconds * 1e3) + settings.getKeepTargetMs();
    }

    /** The ramp is over. Units may be slow to come down, but those that stay where they are owe nothing to that. */
    boolean isOutlastedBy(double lastingWatts) {
        return isWindingDown()
                && newest().watts == 0
                && Math.abs(lastingWatts) > Pools.bandWatts(settings, settings.getSoldW());
    }

    /** The newest time at which a proof has power inside, or {@link CorridorStanding#NEVER}. */
    long insideMillis(Proof proof) {
        return IntStream.iterate(proof.ticks() - 1, tick -> tick >= 0, tick -> tick - 1)
                .mapToLong(tick -> proof.startMillis() + (long) tick * Proof.TICK_MILLIS - 1)
                .filter(fromMillis -> isInside(proof, fromMillis))
                .findFirst()
                .orElse(CorridorStanding.NEVER);
    }

    private boolean isInside(Proof proof, long fromMillis) {
        long toMillis = Math.min(proof.endMillis() + Proof.TICK_MILLIS, fromMillis + SPAN_MILLIS);
        Proof.Extremes proved = proof.extremes(fromMillis, toMillis);
        return proved.highWatts() >= lastingEdgeWatts(-1, fromMillis, toMillis)
                && proved.lowWatts() <= lastingEdgeWatts(1, fromMillis, toMillis);
    }

    private double lastingEdgeWatts(int sign, long fromMillis, long toMillis) {
        if (!isWindingDown()) {
            return targets.lastingEdgeWatts(sign, PROVED_BAND_SHARE, fromMillis / 1e3, toMillis / 1e3);
        }
        // A tail that outlasts the ramp by a deadline raises no alarm, but it is no proof of being inside either.
        long dueAtZeroMillis =
                Math.round(newest().dueSeconds * 1e3) + Pools.woundDownAfterMillis(settings) + settings.getDeadlineMs();
        return newest().watts == 0 && toMillis > dueAtZeroMillis
                ? sign * PROVED_BAND_SHARE * newest().bandWatts
                : edgeWatts(sign, toMillis);
    }
}
