package tidewell.planner;

import java.util.Optional;
import tidewell.planner.control.Targets;
import tidewell.protocol.Aim;
import tidewell.protocol.log.PoolSettings;

/**
 * Says of targets only what can be stood behind: one is met when the meters prove it, and never on a forecast. It sees
 * only sums, so it serves one planner's units or all of a pool's shards alike.
 */
public final class Verdicts {
    /** The meters must show power this far inside the band, for what reading between their samples gets wrong. */
    private static final double PROVED_BAND_SHARE = 0.95;

    /** At the last call a pool this near its limit is called short, since its limit is known no better than that. */
    private static final double NEAR_LIMIT_BAND_SHARE = 0.3;

    /** A proof that power is inside the corridor is sought in spans of this length, newest first. */
    private static final int SPAN_MILLIS = 3_000;

    /**
     * A verdict cannot be taken back, so it waits for late meters until this long before the deadline. That leaves it time
     * to reach the followers before their last call.
     */
    static final int LAST_READINGS_MILLIS = 650;

    private static final String NOT_FOLLOWED = "this node has not followed the target";

    private final Targets targets;

    /** The units that are silent or deaf, and what they could deliver each way. */
    record Absent(int units, double upWatts, double downWatts) {
        /** An aggregate tells only what they still hold. */
        static Absent of(Aggregate sums) {
            return new Absent(0, (double) Math.abs(sums.heldWatts()), (double) Math.abs(sums.heldWatts()));
        }

        double watts(int sign) {
            return sign > 0 ? upWatts : downWatts;
        }

        String cause() {
            return (units > 0 ? units : "some") + " units are out of reach";
        }
    }

    public Verdicts() {
        this(new Targets());
    }

    /** For a planner, which keeps the targets itself. */
    Verdicts(Targets targets) {
        this.targets = targets;
    }

    /** As {@link Planner#aim}. */
    public void aim(PoolSettings settings, long epoch, Aim aim, long dueMillis) {
        double bandWatts = Math.max(1, aim.bandWatts(settings));
        targets.add(new Targets.Target(
                epoch, aim.watts(), bandWatts, dueMillis / 1e3, (dueMillis + settings.getDeadlineMs()) / 1e3));
    }

    /** As {@link Planner#outlook}. */
    public Outlook outlook(long epoch, long nowMillis, boolean lastCall, Proof proof, Aggregate sums) {
        targets.observe((double) sums.forecastWatts().getFirst(), nowMillis / 1e3);
        return outlook(epoch, nowMillis, lastCall, proof, sums, Absent.of(sums));
    }

    /** The forecast begins at {@code sumsMillis}. */
    Outlook outlook(long epoch, long sumsMillis, boolean lastCall, Proof proof, Aggregate sums, Absent absent) {
        Optional<Targets.Target> found = targets.find(epoch);
        if (found.isEmpty()) {
            return lastCall ? new Outlook.Unconfirmed(0, NOT_FOLLOWED) : new Outlook.Open();
        }
        Targets.Target target = found.get();
        long deadlineMillis = Math.round(target.deadlineSeconds * 1e3);
        boolean waiting = !lastCall && proof.endMillis() + Proof.TICK_MILLIS < deadlineMillis - LAST_READINGS_MILLIS;
        Proof.Extremes proved =
                (waiting ? proof.byMetersAlone() : proof).extremes(Math.round(target.dueSeconds * 1e3), deadlineMillis);
        double belowWatts = target.watts - proved.highWatts();
        double aboveWatts = proved.lowWatts() - target.watts;
        if (Math.max(belowWatts, aboveWatts) <= PROVED_BAND_SHARE * target.bandWatts) {
            return new Outlook.Met();
        }
        int sign = target.watts > 0 ? 1 : -1;
        double missingWatts = missingWatts(target, sums);
        int toGo = target.stillToGo(target.bandWatts);
        if (missingWatts > (lastCall ? NEAR_LIMIT_BAND_SHARE : 1) * target.bandWatts && (lastCall || toGo != 0)) {
            return new Outlook.Shortfall(Math.round(sign * missingWatts), shortCause(absent, sign, missingWatts));
        }
        if (!lastCall) {
            return new Outlook.Open();
        }
        int step = Math.clamp(
                Math.round((double) (deadlineMillis - sumsMillis) / Aggregate.FORECAST_STEP_MILLIS),
                0,
                sums.forecastWatts().size() - 1);
        double gapWatts = target.watts - sums.forecastWatts().get(step);
        if (toGo * gapWatts > target.bandWatts) {
            return new Outlook.Shortfall(Math.round(gapWatts), "the units will not get there by the deadline");
        }
        // The forecast of a last step into the band is no more to be trusted than those that went before.
        double nowGapWatts = target.watts - sums.forecastWatts().getFirst();
        if (toGo * nowGapWatts > target.bandWatts && toGo * gapWatts > target.bandWatts / 2) {
            return new Outlook.Shortfall(Math.round(nowGapWatts), "the meters show that the units have not got there");
        }
        double doubtWatts = belowWatts > aboveWatts ? belowWatts : -aboveWatts;
        return new Outlook.Unconfirmed(
                Math.round(Double.isFinite(doubtWatts) ? doubtWatts : target.watts),
                absent.watts(sign) > target.bandWatts
                        ? absent.cause() + ", and the rest do not prove the target"
                        : "the meters have not yet shown the target to be met");
    }

    /** As {@link Planner#standing}. */
    public Standing standing(long nowMillis, Proof proof, Aggregate sums) {
        return standing(nowMillis, proof, sums, Absent.of(sums));
    }

    Standing standing(long sumsMillis, Proof proof, Aggregate sums, Absent absent) {
        return targets.isEmpty()
                ? new Standing(Standing.NEVER, new Outlook.Unconfirmed(0, NOT_FOLLOWED))
                : new Standing(insideMillis(proof), lapse(sumsMillis / 1e3, sums, absent));
    }

    private long insideMillis(Proof proof) {
        for (int tick = proof.ticks() - 1; tick >= 0; tick--) {
            long fromMillis = proof.startMillis() + (long) tick * Proof.TICK_MILLIS - 1;
            long toMillis = Math.min(proof.endMillis() + Proof.TICK_MILLIS, fromMillis + SPAN_MILLIS);
            Proof.Extremes proved = proof.extremes(fromMillis, toMillis);
            if (proved.highWatts() >= targets.lastingEdgeWatts(-1, PROVED_BAND_SHARE, fromMillis / 1e3, toMillis / 1e3)
                    && proved.lowWatts()
                            <= targets.lastingEdgeWatts(1, PROVED_BAND_SHARE, fromMillis / 1e3, toMillis / 1e3)) {
                return fromMillis;
            }
        }
        return Standing.NEVER;
    }

    /** What to say when there has been no proof of the corridor for too long. */
    private Outlook lapse(double nowSeconds, Aggregate sums, Absent absent) {
        Targets.Target target = targets.newest();
        int sign = target.watts < 0 ? -1 : 1;
        long watts = sums.forecastWatts().getFirst();
        double gapWatts = target.watts - watts;
        if (watts >= targets.edgeWatts(-1, 1, nowSeconds) && watts <= targets.edgeWatts(1, 1, nowSeconds)) {
            return new Outlook.Unconfirmed(
                    sign * Math.round(Math.max(Math.abs(gapWatts), target.bandWatts)),
                    "the meters do not show that the pool keeps to its target");
        }
        double missingWatts = missingWatts(target, sums);
        return new Outlook.Shortfall(
                Math.round(gapWatts),
                missingWatts > 0 ? shortCause(absent, sign, missingWatts) : "the units are not keeping to the target");
    }

    private static double missingWatts(Targets.Target target, Aggregate sums) {
        return Math.abs(target.watts) - (target.watts > 0 ? sums.up() : sums.down()).availableWatts();
    }

    private static String shortCause(Absent absent, int sign, double missingWatts) {
        if (absent.watts(sign) > missingWatts / 2) {
            return absent.cause() + ", and the rest cannot make up for them";
        }
        return sign > 0
                ? "the units are too empty, derated or too few to give this much"
                : "the units are too full, derated or too few to take this much";
    }
}
