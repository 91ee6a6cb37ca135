package tidewell.desk.offer;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What is known of a pool's day to come, and its history does not show.
 *
 * @param forecast the desk's own word on what the pool will cover. It takes the place of the history
 * @param outages for each unit, its rating while it is out
 * @param trades the energy schedule, in the direction whose power it takes
 */
public record PoolPlans(
        double soldKw, List<Span> forecast, Collection<List<Span>> outages, List<Area> areas, List<Span> trades) {
    /** Of a pool of which only a series is known. */
    public static PoolPlans only(List<Span> forecast) {
        return new PoolPlans(Double.POSITIVE_INFINITY, forecast, List.of(), List.of(), List.of());
    }

    /**
     * The pool's units in one area of the grid.
     *
     * @param ratedKw theirs, each way
     * @param poolShare that, over the ratings of all the pool's units
     * @param limits what the grid allows them
     */
    public record Area(Map<Way, Double> ratedKw, Map<Way, Double> poolShare, List<Span> limits) {
        /** The share of the pool's power that the limits keep back. */
        private double withheldShare(long quarter, Way way) {
            double rated = ratedKw.getOrDefault(way, 0.0);
            double allowedKw = kwIn(limits, quarter, way).reduce(rated, Math::min);
            return rated == 0 ? 0 : poolShare.getOrDefault(way, 0.0) * (1 - allowedKw / rated);
        }
    }

    /** What is safe to sell. Empty if neither the forecast nor the history has all of the block. */
    public Optional<Power> offer(Foresight history, Block block, Way way) {
        Optional<Power> usual = history.safe(block, way);
        List<Optional<Power>> quarters = block.quarters()
                .mapToObj(quarter -> kwIn(forecast, quarter, way)
                        .findAny()
                        .map(kw -> less(new Power(kw, Power.Cause.FORECAST), 1, quarter, way))
                        .or(() -> usual.map(power -> less(power, allowedBefore(history, way), quarter, way))))
                .toList();
        return quarters.stream().allMatch(Optional::isPresent)
                ? quarters.stream()
                        .flatMap(Optional::stream)
                        .reduce(Power::atMost)
                        .map(power -> power.atMost(new Power(soldKw, Power.Cause.SOLD_KW)))
                : Optional.empty();
    }

    /** Whether the history has no say in it. */
    public boolean isForecast(Block block) {
        return block.quarters()
                .allMatch(quarter -> Stream.of(Way.values())
                        .allMatch(way -> kwIn(forecast, quarter, way).findAny().isPresent()));
    }

    /** The cause is whichever takes the most, if any takes some. A unit that is out may be among the best, so all its rating goes. */
    private Power less(Power whole, double allowedShareBefore, long quarter, Way way) {
        double limitedShare = 1 - Math.min(1, allowedShare(quarter, way) / Math.max(1e-9, allowedShareBefore));
        List<Power> losses = List.of(
                new Power(whole.kw() * limitedShare, Power.Cause.GRID_LIMIT),
                new Power(
                        outages.stream()
                                .mapToDouble(unit ->
                                        kwIn(unit, quarter, way).findAny().orElse(0.0))
                                .sum(),
                        Power.Cause.OUTAGE),
                new Power(kwIn(trades, quarter, way).reduce(0.0, Math::max), Power.Cause.ENERGY_SCHEDULE));
        double lostKw = losses.stream().mapToDouble(Power::kw).sum();
        return lostKw == 0
                ? whole
                : new Power(
                        whole.kw() - lostKw,
                        losses.stream()
                                .max(Comparator.comparingDouble(Power::kw))
                                .orElseThrow()
                                .cause());
    }

    private double allowedShare(long quarter, Way way) {
        return 1
                - areas.stream()
                        .mapToDouble(area -> area.withheldShare(quarter, way))
                        .sum();
    }

    /** A limit that has stood since the history began is in its figures already. */
    private double allowedBefore(Foresight history, Way way) {
        return history.oldest()
                .map(oldest -> allowedShare(oldest.getEpochSecond(), way))
                .orElse(1.0);
    }

    private static Stream<Double> kwIn(List<Span> spans, long quarter, Way way) {
        return spans.stream().filter(span -> span.touches(quarter, way)).map(Span::kw);
    }
}
