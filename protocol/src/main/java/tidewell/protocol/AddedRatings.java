package tidewell.protocol;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import tidewell.protocol.log.Change;
import tidewell.protocol.log.Unit;

/** What one change adds to the ratings of a pool's active units, or takes off. It counts the units that it does not list too. */
public record AddedRatings(long dischargeWatts, long chargeWatts) {
    public static final AddedRatings NONE = new AddedRatings(0, 0);

    /** By which units. */
    public enum Kind {
        /** Those that the pool had: they leave, come back, or are rated anew. */
        CHANGED,
        /** Those that are new to it, of which its record shows nothing yet. */
        JOINED;

        private String column(String way) {
            return name().toLowerCase(Locale.ROOT) + "_" + way + "_kw";
        }
    }

    public static AddedRatings by(Unit unit) {
        return unit.getStanding() == Unit.Standing.ACTIVE
                ? new AddedRatings(unit.getDischargeW(), unit.getChargeW())
                : NONE;
    }

    public static AddedRatings in(Change change, Kind kind) {
        return new AddedRatings(watts(change, kind.column("discharge")), watts(change, kind.column("charge")));
    }

    public AddedRatings plus(AddedRatings other) {
        return new AddedRatings(dischargeWatts + other.dischargeWatts, chargeWatts + other.chargeWatts);
    }

    public AddedRatings negated() {
        return new AddedRatings(-dischargeWatts, -chargeWatts);
    }

    public List<Change.Item> items(Kind kind) {
        return Stream.concat(item(kind.column("discharge"), dischargeWatts), item(kind.column("charge"), chargeWatts))
                .toList();
    }

    private static Stream<Change.Item> item(String column, long watts) {
        return watts == 0
                ? Stream.empty()
                : Stream.of(Change.Item.newBuilder()
                        .setSubject(Change.Item.Subject.SETTINGS)
                        .setColumn(column)
                        .setAfter(BigDecimal.valueOf(watts, 3)
                                .stripTrailingZeros()
                                .toPlainString())
                        .build());
    }

    private static long watts(Change change, String column) {
        return change.getItemsList().stream()
                .filter(item -> item.getColumn().equals(column))
                .mapToLong(item ->
                        new BigDecimal(item.getAfter()).movePointRight(3).longValue())
                .sum();
    }
}
