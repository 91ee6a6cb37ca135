package tidewell.settlement.query;

import java.io.IOException;
import java.util.Optional;
import tidewell.protocol.Shards;
import tidewell.settlement.ledger.LedgerTail;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFile;

/** What one log has recorded: a pool's own, or a shard's. Without a tail, only what is sealed is read. */
public record LogRecord(Chain chain, Optional<LedgerTail> tail) {
    public static LogRecord sealed(Chain chain) {
        return new LogRecord(chain, Optional.empty());
    }

    public String name() {
        return chain.head().pool();
    }

    /** A slot keeps its name for good, so the newest list of units says. False only if the log never had the unit. */
    public boolean mayHave(String unit) throws IOException {
        if (tail.isPresent()) {
            // A restore by 0.4.0 left the parents of shards without their units.
            return !Shards.heirsOf(tail.get().settings()).isEmpty()
                    || tail.get().units().stream()
                            .anyMatch(enrolled -> enrolled.getName().equals(unit));
        }
        if (chain.head().number() == 0) {
            return false;
        }
        SegmentFile newest = chain.open(chain.head().number());
        return newest.isStub()
                || !Shards.heirsOf(newest.contents().getSettings()).isEmpty()
                || !new UnitFinder(unit).slotsIn(newest).isEmpty();
    }
}
