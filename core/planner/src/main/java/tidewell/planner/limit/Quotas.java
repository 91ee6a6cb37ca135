package tidewell.planner.limit;

import java.util.List;

/**
 * Divides a bound among the units that claim it. A unit's quota is the furthest that it may be sent. It grows only into room
 * that no other unit may still be using, and falls below a setpoint only if the units have too much together. Both follow from
 * commands and reports alone, so a successor needs no more. See journal/decisions/grid-limits.md.
 */
public final class Quotas {
    /** An area is filled to this share, and relieved only above the whole, so that a wandering gain costs no commands. */
    public static final double FILLED_SHARE = 0.99;

    /**
     * Under a low limit some units get this share of their power and the rest none. Less may only cancel a unit's baseline, and
     * leave it under its inverter's minimum.
     */
    private static final double LEAST_SHARE = 0.4;

    private final List<Claim> claims;
    private double askedWatts;
    private double absentWatts;
    private double possibleWatts;

    public Quotas(List<Claim> claims) {
        this.claims = claims;
        for (Claim claim : claims) {
            askedWatts += claim.askedWatts;
            absentWatts += claim.rank == Claim.Rank.ABSENT ? claim.possibleWatts : 0;
            possibleWatts += claim.possibleWatts;
        }
    }

    /** The sum of the setpoints that would be renewed, before any is cut. */
    public double askedWatts() {
        return askedWatts;
    }

    /**
     * @param unknownWatts what units may give beyond their claims, under commands that this planner never saw
     * @param meteredExcessWatts what must come off since meters show too much
     */
    public void divide(AreaAllotment allotment, double wallSecond, double unknownWatts, double meteredExcessWatts) {
        double filledWatts = FILLED_SHARE * allotment.leastWatts(wallSecond, 0);
        double bearableWatts = allotment.bearableWatts(wallSecond);
        double excessWatts = Math.max(
                askedWatts + absentWatts > bearableWatts ? askedWatts + absentWatts - FILLED_SHARE * bearableWatts : 0,
                meteredExcessWatts);
        divide(filledWatts, excessWatts, filledWatts - possibleWatts - unknownWatts, LEAST_SHARE);
    }

    /**
     * Whole units get it, in their order.
     *
     * @param watts the most that load may be raised to
     * @param bearableWatts the most that may stay on
     */
    public void divideAmongWholeUnits(double watts, double bearableWatts) {
        divide(watts, Math.max(0, askedWatts + absentWatts - bearableWatts), watts - possibleWatts, 1);
    }

    private void divide(double filledWatts, double excessWatts, double freeWatts, double leastShare) {
        double steeredWatts =
                Math.min(filledWatts - absentWatts, excessWatts > 0 ? askedWatts - excessWatts : filledWatts);
        double servedWatts = 0;
        for (Claim.Rank rank : Claim.Rank.values()) {
            double leftWatts = (rank == Claim.Rank.ABSENT ? filledWatts : steeredWatts) - servedWatts;
            servedWatts += shareOut(leftWatts, rank, leastShare);
        }
        grow(freeWatts, filledWatts - absentWatts - askedWatts);
        relieve(excessWatts);
    }

    /** Gives the units of one rank their fair shares of this much, and returns all that they could give. */
    private double shareOut(double watts, Claim.Rank rank, double leastShare) {
        double mostWatts = 0;
        for (Claim claim : claims) {
            mostWatts += claim.rank == rank ? claim.mostWatts : 0;
        }
        double leftWatts = Math.max(0, watts);
        double share = Math.clamp(leftWatts / Math.max(1, mostWatts), leastShare, 1);
        for (Claim claim : claims) {
            if (claim.rank == rank) {
                claim.fairWatts = Math.min(leftWatts, share * claim.mostWatts);
                leftWatts -= claim.fairWatts;
            }
        }
        return mostWatts;
    }

    /**
     * Each unit keeps what it has, and those under their fair shares divide the room that is free. A unit may take up again
     * what it may still be giving, as far as the setpoints leave room: that may date from a higher limit.
     */
    private void grow(double freeWatts, double unaskedWatts) {
        double wantedWatts = 0;
        double fadingWatts = 0;
        for (Claim claim : claims) {
            wantedWatts += claim.lackingWatts();
            fadingWatts += claim.rank == Claim.Rank.ABSENT ? 0 : claim.fadingWatts();
        }
        double resumedShare = Math.clamp(unaskedWatts / Math.max(1, fadingWatts), 0, 1);
        double share = Math.clamp(freeWatts / Math.max(1, wantedWatts), 0, 1);
        for (Claim claim : claims) {
            double resumedWatts = (claim.rank == Claim.Rank.ABSENT ? 1 : resumedShare) * claim.fadingWatts();
            claim.quotaWatts = claim.askedWatts + resumedWatts + share * claim.lackingWatts();
        }
    }

    /** Takes this much off as few units as will do. One whose maker allows no change now can only be stopped, and is last. */
    private void relieve(double excessWatts) {
        double leftWatts = excessWatts;
        for (Claim claim : claims) {
            leftWatts -= leftWatts > 0 && !claim.locked ? claim.cutTo(claim.fairWatts) : 0;
        }
        for (Claim claim : claims) {
            leftWatts -= leftWatts > 0 && !claim.locked ? claim.cutTo(Math.max(0, claim.askedWatts - leftWatts)) : 0;
        }
        for (Claim claim : claims) {
            leftWatts -= leftWatts > 0 ? claim.cutTo(0) : 0;
        }
    }
}
