package tidewell.desk.offer;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What is known of a pool's day to come, and its history does not show.
 *
 * @param ratedKw of its active units, each way that is known
 * @param forecast the desk's own word on what the pool will cover. It takes the place of the history
 * @param trades the energy schedule, in the direction whose power it takes
 */
public record PoolPlans(
        double soldKw,
        Map<Way, Double> ratedKw,
        List<Span> forecast,
        List<Outage> outages,
        List<Area> areas,
        List<Span> trades) {
    public PoolPlans {
        trades = trades.stream().map(Span::asCoverSeesIt).toList();
    }

    /** Of a pool of which only a series is known. */
    public static PoolPlans only(List<Span> forecast) {
        return new PoolPlans(Double.POSITIVE_INFINITY, Map.of(), forecast, List.of(), List.of(), List.of());
    }

    /**
     * One unit's.
     *
     * @param spans its rating while it is out
     * @param isActive if not, it is taken off the history already
     */
    public record Outage(List<Span> spans, boolean isActive) {}

    /**
     * The pool's units in one area of the grid.
     *
     * @param ratedKw theirs, each way
     * @param limits what the grid allows them
     */
    public record Area(Map<Way, Double> ratedKw, List<Span> limits) {
        public Area {
            limits = limits.stream().map(Span::asCoverSeesIt).toList();
        }

        private double withheldKw(long quarter, Way way) {
            double rated = ratedKw.getOrDefault(way, 0.0);
            return rated - kwIn(limits, quarter, way).reduce(rated, Math::min);
        }
    }

    /** What is safe to sell. Empty if neither the forecast nor the history has all of the block. */
    public Optional<Power> offer(Foresight history, Block block, Way way) {
        List<Optional<Power>> quarters = block.quarters()
                .mapToObj(quarter -> offer(history, block, quarter, way))
                .toList();
        return quarters.stream().allMatch(Optional::isPresent)
                ? quarters.stream().flatMap(Optional::stream).reduce(Power::atMost)
                : Optional.empty();
    }

    private Optional<Power> offer(Foresight history, Block block, long quarter, Way way) {
        double rated = ratedKw.getOrDefault(way, Double.POSITIVE_INFINITY);
        double withheldKw = areas.stream()
                .mapToDouble(area -> area.withheldKw(quarter, way))
                .sum();
        double allowedShare = withheldKw == 0 ? 1 : Math.max(0, 1 - withheldKw / rated);
        Optional<Double> foretoldKw = kwIn(forecast, quarter, way).findAny();
        return foretoldKw
                .map(kw -> new Power(kw, Power.Cause.FORECAST))
                .or(() -> history.safe(block, way))
                .map(whole -> less(
                                whole,
                                foretoldKw
                                        .map(kw -> kw * allowedShare)
                                        .or(() -> history.safe(block, way, allowedShare)
                                                .map(Power::kw))
                                        .orElseThrow(),
                                outageKw(quarter, way, foretoldKw.isPresent()),
                                kwIn(trades, quarter, way).reduce(0.0, Math::max))
                        .atMost(new Power(soldKw, Power.Cause.SOLD_KW))
                        .atMost(new Power(
                                rated - withheldKw, withheldKw == 0 ? Power.Cause.RATINGS : Power.Cause.GRID_LIMIT)));
    }

    /** Whether the history has no say in it. */
    public boolean isForecast(Block block) {
        return block.quarters()
                .allMatch(quarter -> Stream.of(Way.values())
                        .allMatch(way -> kwIn(forecast, quarter, way).findAny().isPresent()));
    }

    /** A unit that is out may be among the best, so all its rating goes. */
    private double outageKw(long quarter, Way way, boolean alsoInactive) {
        return outages.stream()
                .filter(unit -> unit.isActive() || alsoInactive)
                .mapToDouble(unit -> kwIn(unit.spans(), quarter, way).findAny().orElse(0.0))
                .sum();
    }

    /** The cause is whichever takes the most, if any takes some. */
    private static Power less(Power whole, double underLimitsKw, double outageKw, double tradedKw) {
        List<Power> losses = List.of(
                new Power(whole.kw() - underLimitsKw, Power.Cause.GRID_LIMIT),
                new Power(outageKw, Power.Cause.OUTAGE),
                new Power(tradedKw, Power.Cause.ENERGY_SCHEDULE));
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

    private static Stream<Double> kwIn(List<Span> spans, long quarter, Way way) {
        return spans.stream().filter(span -> span.touches(quarter, way)).map(Span::kw);
    }
}
