package tidewell.desk.record.pay;

import java.math.BigDecimal;
import java.math.RoundingMode;
import tidewell.common.Range;

/**
 * What the aggregator has agreed with its owners.
 *
 * @param feePct the aggregator's part of all that is divided, costs included
 * @param minDeliveryPct a quarter-hour in which the pool was in band for less of its time pays owners nothing
 */
public record Terms(
        @Range(max = 100) double feePct, @Range(max = 100) double minDeliveryPct) {
    long feeOn(long cents) {
        return BigDecimal.valueOf(cents)
                .multiply(BigDecimal.valueOf(feePct))
                .movePointLeft(2)
                .setScale(0, RoundingMode.HALF_UP)
                .longValueExact();
    }

    double ownersShare() {
        return 1 - feePct / 100;
    }

    boolean pays(PoolQuarter quarter) {
        return quarter.deliveryPct() >= minDeliveryPct;
    }
}
