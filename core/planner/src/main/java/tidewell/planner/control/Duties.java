package tidewell.planner.control;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Where each tier should come to rest. Quick units follow the target. Slow ones take their share of a high target that
 * has lasted, which frees quick power as reserve just when it is needed. Units on probation get only what is left over.
 */
final class Duties {
    /** A tier is slow if its lag is this many times that of the quickest third of the pool. */
    private static final double SLOW_LAG = 2;

    /** Slow units take a growing share as the lasting part of the target goes between these shares of sold power. */
    private static final double BASE_FROM = 0.6;

    private static final double BASE_TO = 0.85;
    private static final double QUICK_LOAD = 0.7;
    private static final double TRUSTED_LOAD = 0.9;

    private enum Duty {
        QUICK,
        BASE,
        LAST_RESORT
    }

    private final List<Tier> tiers;
    private final int sign;
    private final double slowLagSeconds;
    private final Fill quick;
    private final Fill base;
    private final Fill lastResort;

    /** {@code lastingShare} is the part of the sold power that has been asked without a break for a while. */
    Duties(List<Tier> tiers, double targetWatts, double lastingShare) {
        this.tiers = tiers;
        sign = targetWatts > 0 ? 1 : -1;
        slowLagSeconds = SLOW_LAG * quickLagSeconds(tiers);
        double trustedWatts = usableWatts(Duty.QUICK) + usableWatts(Duty.BASE);
        double watts = Math.min(Math.abs(targetWatts), TRUSTED_LOAD * trustedWatts);
        double evenBaseWatts = Fill.of(watts, preferredWatts(Duty.QUICK) + preferredWatts(Duty.BASE), trustedWatts)
                .watts(preferredWatts(Duty.BASE), usableWatts(Duty.BASE));
        double baseWatts = Math.clamp(
                watts - QUICK_LOAD * usableWatts(Duty.QUICK),
                evenBaseWatts * Math.clamp((lastingShare - BASE_FROM) / (BASE_TO - BASE_FROM), 0, 1),
                evenBaseWatts);
        double leftWatts = Math.abs(targetWatts) - watts;
        double lastResortWatts = Math.min(leftWatts, usableWatts(Duty.LAST_RESORT));
        double beyondShare = (leftWatts - lastResortWatts) / Math.max(1, trustedWatts);
        quick = fill(Duty.QUICK, watts - baseWatts + beyondShare * usableWatts(Duty.QUICK));
        base = fill(Duty.BASE, baseWatts + beyondShare * usableWatts(Duty.BASE));
        lastResort = fill(Duty.LAST_RESORT, lastResortWatts);
    }

    /** The lag within which a third of these tiers' power answers. */
    static double quickLagSeconds(List<Tier> tiers) {
        double leftWatts = tiers.stream().mapToDouble(Tier::swingWatts).sum() / 3;
        for (Tier tier : tiers.stream()
                .sorted(Comparator.comparingDouble(Tier::lagSeconds))
                .toList()) {
            leftWatts -= tier.swingWatts();
            if (leftWatts <= 0) {
                return tier.lagSeconds();
            }
        }
        return 0;
    }

    double restingWatts(Tier tier) {
        Fill fill = switch (duty(tier)) {
            case QUICK -> quick;
            case BASE -> base;
            case LAST_RESORT -> lastResort;
        };
        return sign * fill.watts(tier.side(sign).preferredWatts, tier.side(sign).usableWatts);
    }

    private Duty duty(Tier tier) {
        return !tier.trusted ? Duty.LAST_RESORT : tier.lagSeconds() > slowLagSeconds ? Duty.BASE : Duty.QUICK;
    }

    private Fill fill(Duty duty, double watts) {
        return Fill.of(watts, preferredWatts(duty), usableWatts(duty));
    }

    private double usableWatts(Duty duty) {
        return sum(duty, tier -> tier.side(sign).usableWatts);
    }

    private double preferredWatts(Duty duty) {
        return sum(duty, tier -> tier.side(sign).preferredWatts);
    }

    private double sum(Duty duty, ToDoubleFunction<Tier> watts) {
        return tiers.stream()
                .filter(tier -> duty(tier) == duty)
                .mapToDouble(watts)
                .sum();
    }
}
