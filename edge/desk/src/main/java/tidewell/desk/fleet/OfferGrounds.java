package tidewell.desk.fleet;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import tidewell.common.Labels;
import tidewell.common.TextFiles;
import tidewell.desk.offer.CoverHistory;
import tidewell.desk.offer.LikeDays;
import tidewell.desk.offer.PastConditions;
import tidewell.desk.offer.PoolPlans;
import tidewell.desk.offer.Span;
import tidewell.desk.offer.Way;
import tidewell.web.NodeClient;

/** Asks a cluster for what an offer rests on: a pool's series and its conditions, its grid limits, its trades and its units' ratings. */
final class OfferGrounds {
    private static final String WHOLE_POOL = "";
    private static final int STEP_SECONDS = 10;

    private final NodeClient client;
    private final Map<String, Double> soldKw = new LinkedHashMap<>();
    private final LimitSheet.Listing limits;
    private final List<ScheduleSheet.Row> schedule;

    /** By pool, and then by area. */
    private final Map<String, Map<String, Map<Way, Double>>> ratedKw = new HashMap<>();

    private final Map<String, List<PoolPlans.Outage>> outages = new HashMap<>();
    private final Map<String, List<OfferSheets.Outage>> outagesByUnit;
    private final Set<String> poolsRead = new HashSet<>();

    OfferGrounds(NodeClient client, Map<String, List<OfferSheets.Outage>> outagesByUnit) {
        this.client = client;
        this.outagesByUnit = outagesByUnit;
        PoolsCommand.Listing.from(client)
                .pools()
                .forEach(pool ->
                        soldKw.put(Columns.text(pool.get("pool")), Double.valueOf(Columns.text(pool.get("sold_kw")))));
        limits = client.get(LimitsCommand.ROUTE, LimitSheet.Listing.class);
        schedule =
                client.get(ScheduleCommand.ROUTE, ScheduleSheet.Listing.class).schedule();
        var unfound = new LinkedHashMap<>(outagesByUnit);
        if (!outagesByUnit.isEmpty()) {
            readUnits(pools(), unfound::remove);
        }
        unfound.entrySet().stream().findFirst().ifPresent(unit -> {
            throw OfferSheets.unknownUnit(unit.getKey(), unit.getValue().getFirst());
        });
    }

    private void readUnits(List<String> pools, Consumer<String> found) {
        Slots.forEach(client, pools.stream().filter(poolsRead::add).toList(), Map.of(), unit -> {
            found.accept(unit.unit());
            if (!unit.superseded()) {
                add(unit);
            }
        });
    }

    private void add(UnitJson unit) {
        boolean isActive = unit.standing().equals("active");
        var spans = new ArrayList<Span>();
        Map.of(Way.UP, unit.dischargeKw(), Way.DOWN, unit.chargeKw()).forEach((way, kw) -> {
            Stream.of(WHOLE_POOL, unit.allLabels().getOrDefault(Labels.AREA, WHOLE_POOL))
                    .distinct()
                    .forEach(area -> ratedKw(unit.pool(), area).merge(way, isActive ? kw : 0, Double::sum));
            outagesByUnit
                    .getOrDefault(unit.unit(), List.of())
                    .forEach(outage -> spans.add(new Span(outage.fromSecond(), outage.untilSecond(), way, kw)));
        });
        if (!spans.isEmpty()) {
            outages.computeIfAbsent(unit.pool(), _ -> new ArrayList<>()).add(new PoolPlans.Outage(spans, isActive));
        }
    }

    private Map<Way, Double> ratedKw(String pool) {
        readUnits(List.of(pool), _ -> {});
        Stream.of(Way.values()).forEach(way -> ratedKw(pool, WHOLE_POOL).putIfAbsent(way, 0.0));
        return ratedKw(pool, WHOLE_POOL);
    }

    private Map<Way, Double> ratedKw(String pool, String area) {
        return ratedKw.computeIfAbsent(pool, _ -> new HashMap<>()).computeIfAbsent(area, _ -> new EnumMap<>(Way.class));
    }

    List<String> pools() {
        return List.copyOf(soldKw.keySet());
    }

    /** Of the days that an offer recalls, as far as retention has left them. */
    CoverHistory history(String pool, Instant now) {
        Map<Way, Double> today = ratedKw(pool);
        return history(pool, now, LikeDays.RECALLED_DAYS + 1, conditions -> new CoverHistory(conditions, today));
    }

    /** Of twice as many days, with the units that the pool had then. */
    CoverHistory historyAsItWas(String pool, Instant now) {
        return history(
                pool,
                now,
                2 * (LikeDays.RECALLED_DAYS + 1),
                conditions -> new CoverHistory(
                        new PastConditions(0, 0, List.of(), List.of(), List.of(), conditions.tests()), Map.of()));
    }

    private CoverHistory history(String pool, Instant now, int days, Function<PastConditions, CoverHistory> empty) {
        String path = "/v1/pools/" + NodeClient.encode(pool) + "/";
        Instant end = Instant.ofEpochSecond(now.getEpochSecond() / STEP_SECONDS * STEP_SECONDS);
        var conditions = client.get(
                path + PastConditions.ROUTE + "?from=" + end.minus(days, ChronoUnit.DAYS), PastConditions.class);
        CoverHistory history = empty.apply(conditions);
        Instant from = Instant.ofEpochSecond(conditions.fromSecond());
        if (from.isBefore(end)) {
            history.read(
                    "the series of " + pool,
                    TextFiles.utf8(
                            client.open(path + "series.csv?step=%d&from=%s&to=%s".formatted(STEP_SECONDS, from, end))));
        }
        return history;
    }

    PoolPlans plans(String pool, List<Span> forecast) {
        return new PoolPlans(
                Objects.requireNonNull(soldKw.get(pool)),
                ratedKw(pool),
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
        return new PoolPlans.Area(rated, spans);
    }

    private static Stream<Span> trade(ScheduleSheet.Row row) {
        return Stream.ofNullable(row.scheduledKw())
                .map(kw -> new Span(second(row.from()), second(row.until()), kw > 0 ? Way.UP : Way.DOWN, Math.abs(kw)));
    }

    static long second(String time) {
        return Instant.parse(time).getEpochSecond();
    }
}
