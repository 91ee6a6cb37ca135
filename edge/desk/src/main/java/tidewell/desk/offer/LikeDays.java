package tidewell.desk.offer;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Function;
import java.util.stream.DoubleStream;

/**
 * Foretells what a pool will cover in a block, from the same block of recent days. The margin assumes no distribution: each
 * past block is foretold from the other days, and the margin is the one that all but the allowed share of them would have
 * kept to. See journal/decisions/offers.md.
 */
public final class LikeDays implements Foresight {
    public static final int RECALLED_DAYS = 28;

    /** With fewer working days, or fewer days of a weekend, all days count as alike. */
    private static final int LEAST_ALIKE = 5;

    /** A quantile needs so many days. */
    private static final int LEAST_DAYS = 3;

    /** A dull day or an outage spoils several blocks at once. So only this share of the failures that are allowed is planned for. */
    private static final double PLANNED_FAILURES = 0.75;

    private static final double USUAL_DAY = 0.5;

    /** Offers start from this quantile of like days. So a noon gets a margin for the weather, which a night does not need. */
    private static final double POOR_DAY = 0.15;

    private static final int BLOCKS_A_DAY = 24 / Block.HOURS;

    private record Past(Block block, Power power) {}

    private final CoverHistory history;
    private final Block.Length length;
    private final List<LocalDate> days;
    private final double knownDays;

    /** What is offered of a block's cover on a poor day. */
    private final OptionalDouble safeShare;

    /** @param confidence the share of offers that must hold, from 0 to 1 */
    public LikeDays(CoverHistory all, Instant now, ZoneId zone, Block.Length length, double confidence) {
        this.length = length;
        LocalDate today = LocalDate.ofInstant(now, zone);
        history = all.between(today.minusDays(RECALLED_DAYS).atStartOfDay(zone).toInstant(), now);
        days = today.minusDays(RECALLED_DAYS).datesUntil(today.plusDays(1)).toList();
        var sharesOfUsual = new ArrayList<Double>();
        var sharesOfPoor = new ArrayList<Double>();
        int known = 0;
        for (Block block : days.stream()
                .flatMap(day -> Block.of(day, zone, length).stream())
                .toList()) {
            for (Way way : Way.values()) {
                Optional<Power> had = history.in(block, way);
                known += had.isPresent() ? 1 : 0;
                had.ifPresent(power -> {
                    List<Power> others = onLikeDays(block, then -> history.in(then, way));
                    shareOf(power, others, USUAL_DAY).ifPresent(sharesOfUsual::add);
                    shareOf(power, others, POOR_DAY).ifPresent(sharesOfPoor::add);
                });
            }
        }
        knownDays = (double) known / samplesADay();
        safeShare = knownDays < daysNeeded(confidence)
                ? OptionalDouble.empty()
                : OptionalDouble.of(fleetShare(sharesOfUsual) * lowShare(sharesOfPoor, confidence));
    }

    private static Optional<Double> shareOf(Power had, List<Power> others, double quantile) {
        return quantileKw(others, quantile).filter(kw -> kw > 0).map(kw -> had.kw() / kw);
    }

    /** Neighbouring quarter-hours fail together, so a day of them says no more than its six long blocks do. */
    private int samplesADay() {
        return Way.values().length * BLOCKS_A_DAY * (length == Block.Length.FOUR_HOURS ? 1 : 4 * Block.HOURS);
    }

    /** Room is left for one more block that is worse than any so far. */
    private static double lowShare(List<Double> shares, double confidence) {
        double rank = PLANNED_FAILURES * (shares.size() + 1) * (1 - confidence) - 1;
        return atRank(shares.stream().mapToDouble(Double::doubleValue), Math.max(0, rank))
                .orElse(0.0);
    }

    /** Weather takes from some blocks and gives to others. If all of the last day's were lower, units have left. */
    private double fleetShare(List<Double> oldestFirst) {
        return Math.min(
                1,
                oldestFirst.reversed().stream()
                        .limit(samplesADay())
                        .max(Comparator.naturalOrder())
                        .orElse(1.0));
    }

    /** How many whole days of figures an offer at this confidence needs. */
    public static int daysNeeded(double confidence) {
        return Math.max(LEAST_DAYS + 1, (int)
                Math.ceil((1 / (1 - confidence) - 1 - 1e-9) / (Way.values().length * BLOCKS_A_DAY)));
    }

    /** How many it has, in sum. */
    public double knownDays() {
        return knownDays;
    }

    @Override
    public Optional<Power> safe(Block block, Way way, double allowedShare) {
        if (safeShare.isEmpty()) {
            return Optional.empty();
        }
        List<Power> others = onLikeDays(block, then -> history.forToday(then, way, allowedShare));
        return quantileKw(others, POOR_DAY)
                .map(kw -> new Power(
                        safeShare.getAsDouble() * kw,
                        others.stream().reduce(Power::atMost).orElseThrow().cause()));
    }

    /** On the other days of its kind. Empty if there are too few. */
    private List<Power> onLikeDays(Block block, Function<Block, Optional<Power>> covered) {
        List<Past> others = days.stream()
                .filter(day -> !day.equals(block.day()))
                .map(block::on)
                .flatMap(then -> covered.apply(then).map(power -> new Past(then, power)).stream())
                .toList();
        if (others.size() < LEAST_DAYS) {
            return List.of();
        }
        List<Past> alike = others.stream()
                .filter(past -> past.block.isOnAWeekend() == block.isOnAWeekend())
                .toList();
        return (alike.size() < LEAST_ALIKE ? others : alike)
                .stream().map(Past::power).toList();
    }

    private static Optional<Double> quantileKw(List<Power> powers, double quantile) {
        return atRank(powers.stream().mapToDouble(Power::kw), quantile * (powers.size() - 1));
    }

    /** @param rank from 0 for the lowest. A fraction lies between two */
    private static Optional<Double> atRank(DoubleStream values, double rank) {
        double[] sorted = values.sorted().toArray();
        if (sorted.length == 0) {
            return Optional.empty();
        }
        double below = sorted[(int) rank];
        return Optional.of(below + (rank - Math.floor(rank)) * (sorted[(int) Math.ceil(rank)] - below));
    }
}
