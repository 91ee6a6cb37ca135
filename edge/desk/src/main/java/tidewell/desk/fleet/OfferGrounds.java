package tidewell.desk.fleet;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import tidewell.common.Labels;
import tidewell.common.TextFiles;
import tidewell.desk.offer.CoverHistory;
import tidewell.desk.offer.PoolPlans;
import tidewell.desk.offer.Span;
import tidewell.desk.offer.Way;
import tidewell.web.NodeClient;

/** Asks a cluster for what an offer rests on: a pool's series, its grid limits, its trades and its units' ratings. */
final class OfferGrounds {
    private static final String WHOLE_POOL = "";
    private static final int STEP_SECONDS = 10;

    private final NodeClient client;
    private final Map<String, Double> soldKw = new LinkedHashMap<>();
    private final LimitSheet.Listing limits;
    private final List<ScheduleSheet.Row> schedule;

    /** By pool, and then by area. */
    private final Map<String, Map<String, Map<Way, Double>>> ratedKw = new HashMap<>();

    private final Map<String, List<List<Span>>> outages = new HashMap<>();

    OfferGrounds(NodeClient client, Map<String, List<OfferSheets.Outage>> outagesByUnit) {
        this.client = client;
        PoolsCommand.Listing.from(client)
                .pools()
                .forEach(pool ->
                        soldKw.put(Columns.text(pool.get("pool")), Double.valueOf(Columns.text(pool.get("sold_kw")))));
        limits = client.get(LimitsCommand.ROUTE, LimitSheet.Listing.class);
        schedule =
                client.get(ScheduleCommand.ROUTE, ScheduleSheet.Listing.class).schedule();
        var unfound = new LinkedHashMap<>(outagesByUnit);
        List<String> withUnitsThatMatter = outagesByUnit.isEmpty()
                ? limits.parts().stream().map(LimitSheet.Part::pool).distinct().toList()
                : pools();
        Slots.forEach(client, withUnitsThatMatter, Map.of(), unit -> {
            unfound.remove(unit.unit());
            if (unit.standing().equals("active")) {
                add(unit, outagesByUnit.getOrDefault(unit.unit(), List.of()));
            }
        });
        unfound.entrySet().stream().findFirst().ifPresent(unit -> {
            throw OfferSheets.unknownUnit(unit.getKey(), unit.getValue().getFirst());
        });
    }

    private void add(UnitJson unit, List<OfferSheets.Outage> itsOutages) {
        var spans = new ArrayList<Span>();
        Map.of(Way.UP, unit.dischargeKw(), Way.DOWN, unit.chargeKw()).forEach((way, kw) -> {
            Stream.of(WHOLE_POOL, unit.allLabels().getOrDefault(Labels.AREA, WHOLE_POOL))
                    .distinct()
                    .forEach(area -> ratedKw(unit.pool(), area).merge(way, kw, Double::sum));
            itsOutages.forEach(outage -> spans.add(new Span(outage.fromSecond(), outage.untilSecond(), way, kw)));
        });
        if (!spans.isEmpty()) {
            outages.computeIfAbsent(unit.pool(), _ -> new ArrayList<>()).add(spans);
        }
    }

    private Map<Way, Double> ratedKw(String pool, String area) {
        return ratedKw.computeIfAbsent(pool, _ -> new HashMap<>()).computeIfAbsent(area, _ -> new EnumMap<>(Way.class));
    }

    List<String> pools() {
        return List.copyOf(soldKw.keySet());
    }

    /** Of so many days before now. */
    CoverHistory history(String pool, Instant now, int days) {
        Instant end = Instant.ofEpochSecond(now.getEpochSecond() / STEP_SECONDS * STEP_SECONDS);
        String path = "/v1/pools/%s/series.csv?step=%d&from=%s&to=%s"
                .formatted(NodeClient.encode(pool), STEP_SECONDS, end.minus(days, ChronoUnit.DAYS), end);
        var history = new CoverHistory();
        history.read("the series of " + pool, TextFiles.utf8(client.open(path)));
        return history;
    }

    PoolPlans plans(String pool, List<Span> forecast) {
        return new PoolPlans(
                Objects.requireNonNull(soldKw.get(pool)),
                forecast,
                outages.getOrDefault(pool, List.of()),
                limits.parts().stream()
                        .filter(part -> part.pool().equals(pool))
                        .map(this::area)
                        .toList(),
                schedule.stream()
                        .filter(row -> row.pool().equals(pool))
                        .flatMap(OfferGrounds::trade)
                        .toList());
    }

    private PoolPlans.Area area(LimitSheet.Part part) {
        Map<Way, Double> rated = ratedKw(part.pool(), part.area());
        var shares = new EnumMap<Way, Double>(Way.class);
        rated.forEach((way, kw) ->
                shares.put(way, kw / ratedKw(part.pool(), WHOLE_POOL).getOrDefault(way, kw)));
        var spans = new ArrayList<Span>();
        for (LimitSheet.Row row : limits.limits()) {
            if (row.area().equals(part.area())) {
                long untilSecond = Optional.ofNullable(row.until())
                        .map(OfferGrounds::second)
                        .orElse(Long.MAX_VALUE);
                Optional.ofNullable(row.maxUpKw())
                        .ifPresent(kw -> spans.add(new Span(second(row.from()), untilSecond, Way.UP, kw * part.up())));
                Optional.ofNullable(row.maxDownKw())
                        .ifPresent(
                                kw -> spans.add(new Span(second(row.from()), untilSecond, Way.DOWN, kw * part.down())));
            }
        }
        return new PoolPlans.Area(rated, shares, spans);
    }

    private static Stream<Span> trade(ScheduleSheet.Row row) {
        return Stream.ofNullable(row.scheduledKw())
                .map(kw -> new Span(second(row.from()), second(row.until()), kw > 0 ? Way.UP : Way.DOWN, Math.abs(kw)));
    }

    static long second(String time) {
        return Instant.parse(time).getEpochSecond();
    }
}
