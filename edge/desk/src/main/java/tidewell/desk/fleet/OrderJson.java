package tidewell.desk.fleet;

import org.jspecify.annotations.Nullable;
import tidewell.common.Words;
import tidewell.protocol.Orders;
import tidewell.protocol.log.Order;

/**
 * A pool's last order, over HTTP.
 *
 * @param number 0 if it has had none
 * @param kw positive for discharge, whatever the operator's sign
 * @param state in words
 */
public record OrderJson(
        long number,
        String action,
        @Nullable Double kw,
        @Nullable String until,
        String state,
        String by,
        @Nullable String given,
        String reason) {
    /** A new one. {@code after} is the number of the last. */
    public record Wanted(
            @Nullable String action,
            @Nullable Long after,
            @Nullable Double kw,
            @Nullable String until,
            @Nullable String reason) {}

    public static OrderJson of(Order order) {
        boolean manual = order.getKind() == Order.Kind.MANUAL;
        return new OrderJson(
                order.getNumber(),
                Words.of(order.getKind()),
                manual ? order.getWatts() / 1e3 : null,
                manual ? UnitJson.time(order.getUntilUs()) : null,
                Orders.words(order),
                order.getBy(),
                order.getNumber() == 0 ? null : UnitJson.time(order.getGivenUs()),
                order.getReason());
    }

    public String words() {
        return number == 0
                ? state
                : "%s, by order %d of %s at %s%s"
                        .formatted(state, number, by, given, reason.isEmpty() ? "" : ": " + reason);
    }
}
