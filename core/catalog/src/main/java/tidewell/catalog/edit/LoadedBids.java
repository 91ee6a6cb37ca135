package tidewell.catalog.edit;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.wire.BidBlock;
import tidewell.common.TextFiles;
import tidewell.protocol.Award;
import tidewell.protocol.StepFunction;
import tidewell.protocol.log.Steps;

/**
 * The bids behind one column of a pool's schedule. A table replaces the sum. If it lacks a loaded bid, its sender may
 * believe that this one stays, or that it goes, so it is refused.
 */
final class LoadedBids {
    private final String column;
    private final long nowSecond;
    private final NavigableMap<Long, List<String>> byQuarter = new TreeMap<>();

    LoadedBids(String column, List<BidBlock> stored, long nowSecond) {
        this.column = column;
        this.nowSecond = nowSecond;
        stored.stream()
                .filter(block -> block.getColumn().equals(column))
                .forEach(block -> quarters(block.getFromS(), block.getUntilS())
                        .forEach(quarter -> byQuarter.put(quarter, block.getNamesList())));
    }

    /** @param sums the column as it was before this table */
    void replace(BidTotals.Block block, Steps sums) {
        List<String> names = block.wattsByBid().entrySet().stream()
                .filter(bid -> !bid.getKey().isEmpty() && bid.getValue() != 0)
                .map(Map.Entry::getKey)
                .toList();
        quarters(block.fromSecond(), block.untilSecond()).forEach(quarter -> {
            if (!block.wattsByBid().containsKey("")) {
                requireAll(block, quarter, sums);
            }
            byQuarter.compute(quarter, (_, _) -> names.isEmpty() ? null : names);
        });
    }

    private void requireAll(BidTotals.Block block, long quarter, Steps sums) {
        List<String> loaded = byQuarter.getOrDefault(quarter, List.of());
        String clearing = "add a row of 0 with no bid, which clears what is loaded for its time.";
        if (loaded.isEmpty() && StepFunction.wattsAt(sums, quarter + Award.QUARTER_SECONDS - 1) != 0) {
            throw RequestTally.refusal(
                    block.line(),
                    "%s at %s is loaded already, under no bid, so this may add to it or replace it. Give all bids of that time, and %s"
                            .formatted(column, Instant.ofEpochSecond(quarter), clearing));
        }
        for (String name : loaded) {
            if (!block.wattsByBid().containsKey(name)) {
                throw RequestTally.refusal(
                        block.line(),
                        "this table lacks bid %s, which is loaded in %s at %s. Give it too, with 0 to withdraw it. Or %s"
                                .formatted(TextFiles.quote(name), column, Instant.ofEpochSecond(quarter), clearing));
            }
        }
    }

    /** From the one in progress on. */
    private LongStream quarters(long fromSecond, long untilSecond) {
        long first = Math.max(fromSecond, nowSecond - nowSecond % Award.QUARTER_SECONDS);
        return LongStream.iterate(first, quarter -> quarter < untilSecond, quarter -> quarter + Award.QUARTER_SECONDS);
    }

    List<BidBlock> toBlocks() {
        var blocks = new ArrayList<BidBlock.Builder>();
        byQuarter.forEach((quarter, names) -> {
            if (blocks.isEmpty()
                    || blocks.getLast().getUntilS() != quarter
                    || !names.equals(byQuarter.get(quarter - Award.QUARTER_SECONDS))) {
                blocks.add(BidBlock.newBuilder()
                        .setColumn(column)
                        .setFromS(quarter)
                        .addAllNames(names));
            }
            blocks.getLast().setUntilS(quarter + Award.QUARTER_SECONDS);
        });
        BidTotals.refuseTooMany(
                blocks.stream().mapToInt(BidBlock.Builder::getNamesCount).sum(), column);
        return blocks.stream().map(BidBlock.Builder::build).toList();
    }
}
