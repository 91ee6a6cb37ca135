package tidewell.desk.offer;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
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

    /** A median needs so many days. */
    private static final int LEAST_DAYS = 3;

    /** A dull day or an outage spoils several blocks at once. So only this share of the failures that are allowed is planned for. */
    private static final double PLANNED_FAILURES = 0.75;

    private static final int BLOCKS_A_DAY = 24 / Block.HOURS;

    private record Past(Block block, Power power) {}

    private final CoverHistory history;
    private final Block.Length length;
    private final List<LocalDate> days;
    private final double knownDays;

    /** What is offered of a block's usual cover. */
    private final OptionalDouble safeShare;

    /** @param confidence the share of offers that must hold, from 0 to 1 */
    public LikeDays(CoverHistory all, Instant now, ZoneId zone, Block.Length length, double confidence) {
        this.length = length;
        LocalDate today = LocalDate.ofInstant(now, zone);
        history = all.between(today.minusDays(RECALLED_DAYS).atStartOfDay(zone).toInstant(), now);
        days = today.minusDays(RECALLED_DAYS).datesUntil(today.plusDays(1)).toList();
        var shares = new ArrayList<Double>();
        int known = 0;
        for (Block block : days.stream()
                .flatMap(day -> Block.of(day, zone, length).stream())
                .toList()) {
            for (Way way : Way.values()) {
                Optional<Power> had = history.in(block, way);
                known += had.isPresent() ? 1 : 0;
                had.ifPresent(power -> usual(block, way)
                        .filter(usual -> usual.kw() > 0)
                        .ifPresent(usual -> shares.add(power.kw() / usual.kw())));
            }
        }
        knownDays = (double) known / samplesADay();
        safeShare = knownDays < daysNeeded(confidence)
                ? OptionalDouble.empty()
                : OptionalDouble.of(fleetShare(shares) * lowShare(shares, confidence));
    }

    private int samplesADay() {
        return Way.values().length * BLOCKS_A_DAY * failingTogether();
    }

    /** Neighbouring quarter-hours fail together, so a day of them says no more than its six long blocks do. */
    private int failingTogether() {
        return length == Block.Length.FOUR_HOURS ? 1 : 4 * Block.HOURS;
    }

    /** Room is left for one more block that is worse than any so far. */
    private double lowShare(List<Double> shares, double confidence) {
        double allowed = Math.floor((shares.size() + failingTogether()) * (1 - confidence)) - failingTogether();
        return shares.stream()
                .sorted()
                .skip((long) Math.max(0, PLANNED_FAILURES * allowed))
                .findFirst()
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
    public Optional<Instant> oldest() {
        return history.oldest();
    }

    @Override
    public Optional<Power> safe(Block block, Way way) {
        return safeShare.isEmpty()
                ? Optional.empty()
                : usual(block, way).map(usual -> new Power(safeShare.getAsDouble() * usual.kw(), usual.cause()));
    }

    /** The median of the other days, with the cause of their lowest. */
    private Optional<Power> usual(Block block, Way way) {
        List<Past> others = days.stream()
                .filter(day -> !day.equals(block.day()))
                .map(block::on)
                .flatMap(then -> history.in(then, way).map(power -> new Past(then, power)).stream())
                .toList();
        if (others.size() < LEAST_DAYS) {
            return Optional.empty();
        }
        List<Past> alike = others.stream()
                .filter(past -> past.block.isOnAWeekend() == block.isOnAWeekend())
                .toList();
        List<Power> powers = (alike.size() < LEAST_ALIKE ? others : alike)
                .stream().map(Past::power).toList();
        return Optional.of(new Power(
                median(powers.stream().mapToDouble(Power::kw)),
                powers.stream().reduce(Power::atMost).orElseThrow().cause()));
    }

    private static double median(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
    }
}
