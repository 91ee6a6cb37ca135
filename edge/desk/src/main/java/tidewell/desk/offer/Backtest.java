package tidewell.desk.offer;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Optional;

/**
 * How the offers of past days would have fared, each made only from what was known on the morning before.
 *
 * @param offers one for each block and direction that had an offer, and whose cover is known
 * @param offeredKw the sum of them
 * @param hindsightKw the sum of what the pool covered in those blocks
 */
public record Backtest(int offers, int held, double offeredKw, double hindsightKw) {
    /** German bids close an hour later. */
    private static final LocalTime BIDDING_TIME = LocalTime.of(8, 0);

    private static final Backtest NONE = new Backtest(0, 0, 0, 0);

    /** Of the {@link LikeDays#RECALLED_DAYS} that end with this one. */
    public static Backtest upTo(
            LocalDate last, CoverHistory history, ZoneId zone, Block.Length length, double confidence) {
        return last.minusDays(LikeDays.RECALLED_DAYS - 1)
                .datesUntil(last.plusDays(1))
                .map(day -> of(day, history, zone, length, confidence))
                .reduce(NONE, Backtest::plus);
    }

    private static Backtest of(
            LocalDate day, CoverHistory history, ZoneId zone, Block.Length length, double confidence) {
        Instant bid = day.minusDays(1).atTime(BIDDING_TIME).atZone(zone).toInstant();
        var known = new LikeDays(history, bid, zone, length, confidence);
        Backtest sum = NONE;
        for (Block block : Block.of(day, zone, length)) {
            for (Way way : Way.values()) {
                Optional<Power> offer = known.safe(block, way);
                Optional<Power> covered = history.in(block, way);
                if (offer.isPresent() && covered.isPresent()) {
                    double kw = offer.get().kw();
                    sum = sum.plus(new Backtest(
                            1,
                            kw <= covered.get().kw() ? 1 : 0,
                            kw,
                            covered.get().kw()));
                }
            }
        }
        return sum;
    }

    private Backtest plus(Backtest other) {
        return new Backtest(
                offers + other.offers, held + other.held, offeredKw + other.offeredKw, hindsightKw + other.hindsightKw);
    }
}
