package tidewell.desk.record.pay;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What one owner's units did for one pool in a day, and earned. */
final class OwnerDay {
    /** The quarter-hour in which the owner's units moved most energy for the grid operator. */
    record Busiest(PoolQuarter quarter, double upKwh, double downKwh) {
        double kwh() {
            return upKwh + downKwh;
        }
    }

    final IssuedDay day;

    /** After the fee, and not yet rounded. */
    private final double[] centsByKind = new double[Kind.ALL.size()];

    double offeredKwH;
    double unfollowedKwH;
    double upKwh;
    double downKwh;
    double scheduledKwh;
    long commands;

    /** Those with revenue in which the owner took part, and the pool's delivery was too low. */
    int unpaidQuarters;

    @Nullable
    Busiest busiest;

    OwnerDay(IssuedDay day) {
        this.day = day;
    }

    void add(PoolQuarter quarter, OwnerQuarter row, boolean unpaid) {
        offeredKwH += row.offeredKwH();
        unfollowedKwH += row.unfollowedKwH();
        upKwh += row.upKwh();
        downKwh += row.downKwh();
        scheduledKwh += row.scheduledKwh();
        commands += row.commands();
        unpaidQuarters += unpaid ? 1 : 0;
        if (row.upKwh() + row.downKwh() > (busiest == null ? 0 : busiest.kwh())) {
            busiest = new Busiest(quarter, row.upKwh(), row.downKwh());
        }
    }

    @SuppressWarnings("EnumOrdinal")
    void earn(Kind kind, double cents) {
        centsByKind[kind.ordinal()] += cents;
    }

    @SuppressWarnings("EnumOrdinal")
    double cents(Kind kind) {
        return centsByKind[kind.ordinal()];
    }

    double cents() {
        return Arrays.stream(centsByKind).sum();
    }
}
