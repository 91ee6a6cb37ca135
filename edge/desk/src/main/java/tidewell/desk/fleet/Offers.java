package tidewell.desk.fleet;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import tidewell.catalog.wire.ScheduleEdit;
import tidewell.catalog.wire.ScheduleEditsOrBuilder;
import tidewell.common.Numbers;

/** What each pool can follow within its deadline now. A pool of which too little is known is left out. */
public record Offers(Map<String, Offer> byPool) {
    public record Offer(double upKw, double downKw) {}

    /** One for each pool and direction in which the table sells more than that, for the time to come. */
    List<String> warnings(ScheduleEditsOrBuilder table) {
        var warnings = new ArrayList<String>();
        table.getEditsList().stream()
                .filter(edit -> byPool.containsKey(edit.getPool()) && edit.getUntilS() > table.getNowS())
                .collect(Collectors.groupingBy(ScheduleEdit::getPool, TreeMap::new, Collectors.toList()))
                .forEach((pool, edits) -> {
                    Offer offer = byPool.getOrDefault(pool, new Offer(0, 0));
                    warning(edits, "up", ScheduleEdit::getUpW, offer.upKw()).ifPresent(warnings::add);
                    warning(edits, "down", ScheduleEdit::getDownW, offer.downKw())
                            .ifPresent(warnings::add);
                });
        return warnings;
    }

    /** Bids that overlap add up. */
    private static Optional<String> warning(
            List<ScheduleEdit> edits, String way, ToLongFunction<ScheduleEdit> watts, double offeredKw) {
        var changes = new TreeMap<Long, Long>();
        for (ScheduleEdit edit : edits) {
            changes.merge(edit.getFromS(), watts.applyAsLong(edit), Long::sum);
            changes.merge(edit.getUntilS(), -watts.applyAsLong(edit), Long::sum);
        }
        long soldWatts = 0;
        long mostWatts = 0;
        long fromSecond = 0;
        for (var change : changes.entrySet()) {
            soldWatts += change.getValue();
            if (soldWatts > mostWatts) {
                mostWatts = soldWatts;
                fromSecond = change.getKey();
            }
        }
        return (double) mostWatts / 1e3 <= offeredKw
                ? Optional.empty()
                : Optional.of(
                        "pool %s sells %s kW %s from %s, but its units now reach only %s kW by the deadline. It will follow a larger target late. Sell less, or add quick units."
                                .formatted(
                                        edits.getFirst().getPool(),
                                        Numbers.plain((double) mostWatts / 1e3),
                                        way,
                                        Instant.ofEpochSecond(fromSecond),
                                        Numbers.plain(offeredKw)));
    }
}
