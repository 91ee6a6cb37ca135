package tidewell.planner;

import java.util.Optional;
import java.util.stream.IntStream;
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

    /** A forecast that comes nearer than this many bands may be wrong, so the target is only unconfirmed. */
    private static final double SURELY_SHORT_BANDS = 2;

    /** A proof that power is inside the corridor is sought in spans of this length, newest first. */
    private static final int SPAN_MILLIS = 3_000;

    /**
     * A verdict cannot be taken back, so it waits for late meters until this long before the deadline. That leaves it time
     * to reach the followers before their last call.
     */
    static final int LAST_READINGS_MILLIS = 650;

    /** At the last call even prompt units have not been read for the last of a deadline, so the forecast speaks for it. */
    private static final int UNREAD_MILLIS = 1_250;

    /** A standing target's proof must have this long left, so that the next reaches the followers before their last call. */
    private static final int STANDING_LEAD_MILLIS = 2_000;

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
        long dueMillis = Math.round(target.dueSeconds * 1e3);
        long deadlineMillis = Math.round(target.deadlineSeconds * 1e3);
        boolean waiting = !lastCall && proof.endMillis() + Proof.TICK_MILLIS < deadlineMillis - LAST_READINGS_MILLIS;
        Proof.Extremes proved = (waiting ? proof.byMetersAlone() : proof).extremes(dueMillis, deadlineMillis);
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
        double forecastGapWatts = sums.forecastWatts().stream()
                .limit(1 + Math.max(0, Math.ceilDiv(deadlineMillis - sumsMillis, Aggregate.FORECAST_STEP_MILLIS)))
                .mapToDouble(watts -> toGo * (target.watts - watts))
                .min()
                .orElse(0);
        Proof.Extremes possible = proof.possible(dueMillis, deadlineMillis - UNREAD_MILLIS);
        double leastGapWatts = toGo > 0 ? target.watts - possible.highWatts() : possible.lowWatts() - target.watts;
        if (leastGapWatts > target.bandWatts && forecastGapWatts > SURELY_SHORT_BANDS * target.bandWatts) {
            // The pool may be on its way to a newer target by now, so the size is by its closest approach.
            double gapWatts = Math.min(forecastGapWatts, toGo > 0 ? belowWatts : aboveWatts);
            return new Outlook.Shortfall(Math.round(toGo * gapWatts), "the units will not get there by the deadline");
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
                : new Standing(insideMillis(proof, sumsMillis), lapse(sumsMillis / 1e3, sums, absent));
    }

    /**
     * The newest time at which the meters show power inside the corridor. Responses may show a newer one, but a unit that
     * has stopped following looks sound until its meter says otherwise, so they are used no sooner than they must be.
     */
    private long insideMillis(Proof proof, long nowMillis) {
        Targets.Target target = targets.newest();
        long waitMillis = Math.round((target.deadlineSeconds - target.dueSeconds) * 1e3) - STANDING_LEAD_MILLIS;
        long neededTick = Math.floorDiv(nowMillis - waitMillis - proof.startMillis(), Proof.TICK_MILLIS);
        int needed = Math.clamp(neededTick, 0, proof.ticks());
        Proof metered = proof.byMetersAlone();
        IntStream newestFirst = IntStream.iterate(proof.ticks() - 1, tick -> tick >= needed, tick -> tick - 1);
        IntStream leastNewFirst = IntStream.concat(
                IntStream.range(needed, proof.ticks()),
                IntStream.iterate(needed - 1, tick -> tick >= 0, tick -> tick - 1));
        return firstInside(metered, newestFirst)
                .or(() -> firstInside(proof, leastNewFirst))
                .orElse(Standing.NEVER);
    }

    private Optional<Long> firstInside(Proof proof, IntStream ticks) {
        return ticks.mapToObj(tick -> proof.startMillis() + (long) tick * Proof.TICK_MILLIS - 1)
                .filter(fromMillis -> isInside(proof, fromMillis))
                .findFirst();
    }

    private boolean isInside(Proof proof, long fromMillis) {
        long toMillis = Math.min(proof.endMillis() + Proof.TICK_MILLIS, fromMillis + SPAN_MILLIS);
        Proof.Extremes proved = proof.extremes(fromMillis, toMillis);
        return proved.highWatts() >= targets.lastingEdgeWatts(-1, PROVED_BAND_SHARE, fromMillis / 1e3, toMillis / 1e3)
                && proved.lowWatts()
                        <= targets.lastingEdgeWatts(1, PROVED_BAND_SHARE, fromMillis / 1e3, toMillis / 1e3);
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
