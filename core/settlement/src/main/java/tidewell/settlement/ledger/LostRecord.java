package tidewell.settlement.ledger;

import tidewell.protocol.Shards;

/** A log that the catalog knows to have had a record, and that is blank: all its replicas have lost their disks. */
public final class LostRecord {
    private LostRecord() {}

    static boolean isOf(LedgerBook book) {
        return book.isBlank()
                && book.roster()
                        .settings()
                        .getRecordedLogsList()
                        .contains(Shards.numberOf(book.head().pool()));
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
