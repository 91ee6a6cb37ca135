package tidewell.settlement.ledger;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.protocol.Ledger;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFile;

/**
 * Answers {@link Ledger#restoredCommand} from the segments that a restore brought, newest first and only as far back as
 * is asked. One task reads one block, so that sealing never waits long.
 */
final class RestoredCommands {
    private static final Logger LOG = LoggerFactory.getLogger(RestoredCommands.class);

    /**
     * What the segments above {@code unread} show of one block's units.
     *
     * @param units how many of them the oldest of those has. The others were enrolled later
     */
    private record Search(long unread, int units, long[] earliest) {
        static Search from(long segment) {
            long[] none = new long[Block.MAX_UNITS];
            Arrays.fill(none, Long.MAX_VALUE);
            return new Search(segment, Block.MAX_UNITS, none);
        }

        boolean answers(int unit, long stamp) {
            return unread == 0 || unit >= units || earliest[unit] <= stamp;
        }

        Search further(Chain chain, int index) throws IOException {
            SegmentFile segment = chain.open(unread);
            if (segment.isStub() || index >= segment.blocks()) {
                return new Search(0, 0, earliest);
            }
            Block block = segment.block(index);
            long[] stamps = segment.revisions().stamps();
            long[] found = earliest.clone();
            for (int unit = 0; unit < block.units(); unit++) {
                if (block.starts()[unit] < block.starts()[unit + 1]) {
                    found[unit] = stamps[block.revision()[block.starts()[unit]]];
                }
            }
            return new Search(unread - 1, block.units(), found);
        }
    }

    private final PoolLedger.Surroundings around;
    private final Supplier<Chain> chains;
    private final Map<Integer, Search> byBlock = new HashMap<>();
    private final Set<Integer> reading = new HashSet<>();

    RestoredCommands(PoolLedger.Surroundings around, Supplier<Chain> chains) {
        this.around = around;
        this.chains = chains;
    }

    /** @param restoredSegments the same at each call */
    OptionalLong find(long restoredSegments, int slot, long stamp) {
        int index = slot / Block.MAX_UNITS;
        int unit = slot % Block.MAX_UNITS;
        Search search = byBlock.computeIfAbsent(index, _ -> Search.from(restoredSegments));
        if (search.answers(unit, stamp)) {
            return OptionalLong.of(search.earliest()[unit]);
        }
        if (reading.add(index)) {
            Chain chain = chains.get();
            around.background().execute(() -> read(chain, search, slot, stamp));
        }
        return OptionalLong.empty();
    }

    /** In the background. After a failure, the next question starts it again. */
    private void read(Chain chain, Search before, int slot, long stamp) {
        int index = slot / Block.MAX_UNITS;
        try {
            Search after = before.further(chain, index);
            if (after.answers(slot % Block.MAX_UNITS, stamp)) {
                finish(index, after);
            } else {
                around.background().execute(() -> read(chain, after, slot, stamp));
            }
        } catch (IOException | RuntimeException problem) {
            LOG.debug("pool {}: segment {} cannot be read yet", around.pool(), before.unread(), problem);
            finish(index, before);
        }
    }

    private void finish(int index, Search search) {
        around.loop().execute(() -> {
            byBlock.put(index, search);
            reading.remove(index);
        });
    }
}
