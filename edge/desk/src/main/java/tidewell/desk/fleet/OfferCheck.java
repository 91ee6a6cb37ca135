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

/** Warns of awards above what {@code tidewell offer} would bid by default. A pool with too little history gets no warning. */
final class OfferCheck {
    /** The offer has moved by about so much since the bid was made from it. */
    private static final double TOLERATED_SHARE = 0.02;

    /** Each pool's history takes a moment to read, and a table may have a thousand pools. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final int ATTEMPTS = 3;
    private static final Duration RETRY_GAP = Duration.ofSeconds(1);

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
        for (var pool : byPool.entrySet()) {
            if (Instant.now().isAfter(now.plus(PATIENCE))) {
                out.accept("the awards of " + pool.getKey()
                        + " and later pools were not compared with their offers. `tidewell offer` prints those.");
                return;
            }
            warnings(
                            pool.getValue(),
                            grounds.history(pool.getKey(), now, LikeDays.RECALLED_DAYS + 1),
                            grounds.plans(pool.getKey(), List.of()))
                    .forEach(out);
        }
    }

    /** One for each direction at most, of the quarter-hour that is furthest over. */
    List<String> warnings(List<ScheduleEdit> ofPool, CoverHistory history, PoolPlans plans) {
        var byLength = new EnumMap<Block.Length, LikeDays>(Block.Length.class);
        for (Block.Length length : Block.Length.values()) {
            byLength.put(
                    length, new LikeDays(history, now, zone, length, OfferCommand.DEFAULT_CONFIDENCE_PERCENT / 100.0));
        }
        var warnings = new ArrayList<String>();
        for (Way way : Way.values()) {
            quartersUntil(ofPool.stream()
                            .mapToLong(ScheduleEdit::getUntilS)
                            .max()
                            .orElseThrow())
                    .stream()
                    .flatMap(quarter -> excess(quarter, way, soldKw(ofPool, quarter, way), byLength, plans).stream())
                    .reduce((one, later) -> later.soldKw - later.offer.kw() > one.soldKw - one.offer.kw() ? later : one)
                    .ifPresent(excess -> warnings.add(
                            "pool %s sells %s kW %s at %s, but by its history only %d kW are safe to offer then (bound by: %s). See `tidewell offer`."
                                    .formatted(
                                            ofPool.getFirst().getPool(),
                                            Numbers.plain(excess.soldKw),
                                            Words.of(way),
                                            excess.quarter.from().toInstant(),
                                            (long) excess.offer.kw(),
                                            Words.of(excess.offer.cause()))));
        }
        return warnings;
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
    private static Optional<Excess> excess(
            Block quarter, Way way, double soldKw, Map<Block.Length, LikeDays> byLength, PoolPlans plans) {
        return byLength.entrySet().stream()
                .filter(_ -> soldKw > 0)
                .flatMap(history -> plans.offer(history.getValue(), quarter.within(history.getKey()), way).stream())
                .reduce((one, other) -> other.kw() > one.kw() ? other : one)
                .filter(offer -> soldKw > (1 + TOLERATED_SHARE) * offer.kw())
                .map(offer -> new Excess(quarter, soldKw, offer));
    }
}
