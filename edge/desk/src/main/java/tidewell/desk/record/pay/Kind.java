package tidewell.desk.record.pay;

import java.util.List;

/** What an amount was paid or charged for, which decides how it is divided. */
public enum Kind {
    CAPACITY,
    ENERGY,
    PENALTY,
    TRADE;

    public static final List<Kind> ALL = List.of(values());

    /** A quarter-hour's weight in a row of revenue that covers several. */
    double weightOf(PoolQuarter quarter) {
        return switch (this) {
            case CAPACITY -> 1;
            case ENERGY -> quarter.deliveredKwh();
            case PENALTY -> quarter.shortfallKwh();
            case TRADE -> quarter.scheduledKwh();
        };
    }

    /** An owner's weight in a quarter-hour. A penalty takes back pay for capacity, whoever fell short. */
    double weightOf(OwnerQuarter owner) {
        return switch (this) {
            case CAPACITY, PENALTY -> owner.offeredKwH();
            case ENERGY -> owner.upKwh() + owner.downKwh();
            case TRADE -> owner.scheduledKwh();
        };
    }

    /** Why it is withheld if no owner has a weight. */
    Withheld.Reason reasonIfNobodyEarnedIt() {
        return switch (this) {
            case CAPACITY, PENALTY -> Withheld.Reason.NOBODY_AVAILABLE;
            case ENERGY -> Withheld.Reason.NOTHING_DELIVERED;
            case TRADE -> Withheld.Reason.NOTHING_SCHEDULED;
        };
    }
}
