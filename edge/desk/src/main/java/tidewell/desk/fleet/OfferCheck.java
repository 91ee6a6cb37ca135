package tidewell.desk.fleet;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tidewell.catalog.wire.ScheduleEdit;
import tidewell.common.InputException;
import tidewell.common.Numbers;
import tidewell.common.Words;
import tidewell.desk.offer.Block;
import tidewell.desk.offer.CoverHistory;
import tidewell.desk.offer.LikeDays;
import tidewell.desk.offer.PoolPlans;
import tidewell.desk.offer.Power;
import tidewell.desk.offer.Way;
import tidewell.web.NodeClient;

/** Warns of awards above what {@code tidewell offer} would bid by default. It names the pools that have too little history for that. */
final class OfferCheck {
    /** The offer has moved by about so much since the bid was made from it. */
    private static final double TOLERATED_SHARE = 0.02;

    /** Each pool's history takes a moment to read, and a table may have a thousand pools. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final int ATTEMPTS = 3;
    private static final Duration RETRY_GAP = Duration.ofSeconds(1);

    private static final int NAMED_POOLS = 5;
    private static final double CONFIDENCE = OfferCommand.DEFAULT_CONFIDENCE_PERCENT / 100.0;

    /** @param offer empty if there is too little history */
    private record Sale(Block quarter, double soldKw, Optional<Power> offer) {}

    private record Excess(Block quarter, double soldKw, Power offer) {}

    private final Instant now;
    private final ZoneId zone;

    OfferCheck(Instant now, ZoneId zone) {
        this.now = now;
        this.zone = zone;
    }

    /** A node breaks off an answer when it finds a segment damaged, and then fetches that from a peer. So it is asked again. */
    List<String> compared(List<ScheduleEdit> table, NodeClient client) {
        for (int attempt = 1; ; attempt++) {
            var lines = new ArrayList<String>();
            try {
                warn(table, client, lines::add);
                return lines;
            } catch (InputException problem) {
                if (attempt == ATTEMPTS || !(problem.getCause() instanceof IOException)) {
                    throw problem;
                }
                pause();
            }
        }
    }

    private static void pause() {
        try {
            Thread.sleep(RETRY_GAP);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InputException("interrupted while comparing awards with offers", interrupted);
        }
    }

    private void warn(List<ScheduleEdit> table, NodeClient client, Consumer<String> out) {
        Map<String, List<ScheduleEdit>> byPool = table.stream()
                .filter(edit -> (edit.getUpW() > 0 || edit.getDownW() > 0) && edit.getUntilS() > now.getEpochSecond())
                .collect(Collectors.groupingBy(ScheduleEdit::getPool, TreeMap::new, Collectors.toList()));
        if (byPool.isEmpty()) {
            return;
        }
        var grounds = new OfferGrounds(client, Map.of());
        var uncompared = new ArrayList<String>();
        for (var pool : byPool.entrySet()) {
            if (Instant.now().isAfter(now.plus(PATIENCE))) {
                out.accept("warning: the awards of " + pool.getKey()
                        + " and later pools were not compared with their offers. `tidewell offer` prints those.");
                break;
            }
            Map<Way, List<Sale>> sales = sales(
                    pool.getValue(), grounds.history(pool.getKey(), now), grounds.plans(pool.getKey(), List.of()));
            sales.forEach((way, ofWay) -> furthestOver(ofWay)
                    .map(excess -> warning(pool.getKey(), way, excess))
                    .ifPresent(out));
            if (sales.values().stream().flatMap(List::stream).anyMatch(sale -> sale.offer.isEmpty())) {
                uncompared.add(pool.getKey());
            }
        }
        if (!uncompared.isEmpty()) {
            out.accept(note(uncompared));
        }
    }

    private static String warning(String pool, Way way, Excess excess) {
        return "warning: pool %s sells %s kW %s at %s, but by its history only %d kW are safe to offer then (bound by: %s). See `tidewell offer`."
                .formatted(
                        pool,
                        Numbers.plain(excess.soldKw),
                        Words.of(way),
                        excess.quarter.from().toInstant(),
                        (long) excess.offer.kw(),
                        Words.of(excess.offer.cause()));
    }

    private static String note(List<String> pools) {
        String named = pools.stream().limit(NAMED_POOLS).collect(Collectors.joining(", "));
        return "note: awards of %s could not be compared with an offer. That needs %d days of history, with their time of day among them."
                .formatted(
                        pools.size() > NAMED_POOLS ? named + " and " + (pools.size() - NAMED_POOLS) + " more" : named,
                        LikeDays.daysNeeded(CONFIDENCE));
    }

    /** Each quarter-hour to come in which something is sold. */
    private Map<Way, List<Sale>> sales(List<ScheduleEdit> ofPool, CoverHistory history, PoolPlans plans) {
        var byLength = new EnumMap<Block.Length, LikeDays>(Block.Length.class);
        for (Block.Length length : Block.Length.values()) {
            byLength.put(length, new LikeDays(history, now, zone, length, CONFIDENCE));
        }
        List<Block> quarters = quartersUntil(
                ofPool.stream().mapToLong(ScheduleEdit::getUntilS).max().orElseThrow());
        var sales = new EnumMap<Way, List<Sale>>(Way.class);
        for (Way way : Way.values()) {
            sales.put(
                    way,
                    quarters.stream()
                            .filter(quarter -> soldKw(ofPool, quarter, way) > 0)
                            .map(quarter -> new Sale(
                                    quarter, soldKw(ofPool, quarter, way), offer(quarter, way, byLength, plans)))
                            .toList());
        }
        return sales;
    }

    private static Optional<Excess> furthestOver(List<Sale> sales) {
        return sales.stream()
                .flatMap(sale -> sale.offer.map(offer -> new Excess(sale.quarter, sale.soldKw, offer)).stream())
                .filter(excess -> excess.soldKw > (1 + TOLERATED_SHARE) * excess.offer.kw())
                .reduce((one, later) -> later.soldKw - later.offer.kw() > one.soldKw - one.offer.kw() ? later : one);
    }

    private List<Block> quartersUntil(long untilSecond) {
        LocalDate today = LocalDate.ofInstant(now, zone);
        return today.datesUntil(LocalDate.ofInstant(Instant.ofEpochSecond(untilSecond), zone)
                        .plusDays(1))
                .flatMap(day -> Block.of(day, zone, Block.Length.QUARTER_HOUR).stream())
                .filter(quarter -> quarter.until().toInstant().isAfter(now))
                .toList();
    }

    /** Bids that overlap add up. */
    private static double soldKw(List<ScheduleEdit> ofPool, Block quarter, Way way) {
        long second = quarter.from().toEpochSecond();
        return ofPool.stream()
                        .filter(edit -> edit.getFromS() <= second && second < edit.getUntilS())
                        .mapToDouble(edit -> way == Way.UP ? edit.getUpW() : edit.getDownW())
                        .sum()
                / 1e3;
    }

    /** An award may have come from an offer of either length. */
    private static Optional<Power> offer(
            Block quarter, Way way, Map<Block.Length, LikeDays> byLength, PoolPlans plans) {
        return byLength.entrySet().stream()
                .flatMap(history -> plans.offer(history.getValue(), quarter.within(history.getKey()), way).stream())
                .reduce((one, other) -> other.kw() > one.kw() ? other : one);
    }
}
