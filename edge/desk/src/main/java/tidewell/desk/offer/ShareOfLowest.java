package tidewell.desk.offer;

import java.time.LocalDate;
import java.util.Optional;

/**
 * For a pool's first days, which bear out no confidence: a share of the least that it has covered at each time of day. A
 * block that it has never been through goes by the least that it has covered at any time.
 */
public record ShareOfLowest(CoverHistory history, LocalDate today, double share) implements Foresight {
    @Override
    public Optional<Power> safe(Block block, Way way, double allowedShare) {
        return atItsTime(block, way, allowedShare)
                .or(() -> history.lowest(way, allowedShare))
                .map(lowest -> new Power(share * lowest.kw(), lowest.cause()));
    }

    /** Whether some day has figures throughout it. */
    public boolean hasSeen(Block block) {
        return atItsTime(block, Way.UP, 1).isPresent();
    }

    private Optional<Power> atItsTime(Block block, Way way, double allowedShare) {
        return today.minusDays(LikeDays.RECALLED_DAYS)
                .datesUntil(today.plusDays(1))
                .flatMap(day -> history.forToday(block.on(day), way, allowedShare).stream())
                .reduce(Power::atMost);
    }
}
