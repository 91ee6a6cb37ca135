package tidewell.gateway;

import tidewell.gateway.api.MakerFile;
import tidewell.gateway.journal.SharedJournal;
import tidewell.protocol.WriteBudget;

/** One battery's budget of writes, which the journal carries through a restart. */
final class DaysWrites {
    private final String id;
    private final SharedJournal journal;
    private final WriteBudget budget;
    private double unspentSeconds;

    DaysWrites(String id, MakerFile maker, SharedJournal journal, long nowMillis) {
        this.id = id;
        this.journal = journal;
        budget = maker.writeBudget();
        if (isLimited()) {
            budget.fullAt((double) (nowMillis + journal.writesFullInMillis(id)) / 1e3);
        }
    }

    boolean isLimited() {
        return budget.secondsPerWrite() > 0;
    }

    long millisPerWrite() {
        return (long) (1e3 * budget.secondsPerWrite());
    }

    /** How long a new load must wait. */
    int waitMillis(long nowMillis) {
        return (int) Math.ceil(budget.waitSeconds(nowMillis / 1e3) * 1_000);
    }

    /** After one more write, a new load would still not have to wait. */
    boolean hasOneToSpare(long nowMillis) {
        return waitMillis(nowMillis - millisPerWrite()) == 0;
    }

    void spend(long nowMillis) {
        unspentSeconds = budget.fullSeconds();
        budget.spend(nowMillis / 1e3);
        keep(nowMillis);
    }

    /** The API did not act on the last that was spent. */
    void refund(long nowMillis) {
        budget.fullAt(unspentSeconds);
        keep(nowMillis);
    }

    private void keep(long nowMillis) {
        if (isLimited()) {
            journal.keepWrites(id, Math.max(0, (long) Math.ceil(1e3 * budget.fullSeconds()) - nowMillis));
        }
    }
}
