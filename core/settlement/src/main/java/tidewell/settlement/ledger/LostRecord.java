package tidewell.settlement.ledger;

import tidewell.protocol.LogIds;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;

/** A blank log that the catalog knows to have had a record, or another id: all its replicas have lost their disks. */
public final class LostRecord {
    private LostRecord() {}

    static boolean isOf(LedgerBook book) {
        if (!book.isBlank()) {
            return false;
        }
        PoolSettings settings = book.roster().settings();
        int log = Shards.numberOf(book.head().pool());
        long stored = LogIds.stored(settings, log);
        return settings.getRecordedLogsList().contains(log) || (stored != 0 && stored != book.logId());
    }

    public static String refusal(String log) {
        return problem(log) + ": it waits for `tidewell restore`";
    }

    static Trouble trouble(String log) {
        return new Trouble(
                true,
                problem(log) + ", so it takes no target and answers no query",
                "Run `tidewell restore` with a backup. If there is none, run `tidewell restore --give-up "
                        + Shards.poolOf(log) + "`.");
    }

    private static String problem(String log) {
        return "the record of " + log + " is on none of its replicas";
    }
}
