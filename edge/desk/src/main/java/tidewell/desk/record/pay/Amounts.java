package tidewell.desk.record.pay;

import java.util.List;
import java.util.function.ToLongFunction;

/** Cents of each kind. */
public record Amounts(long capacity, long energy, long penalty, long trade) {
    public static final Amounts NONE = new Amounts(0, 0, 0, 0);

    public static Amounts of(ToLongFunction<Kind> cents) {
        return new Amounts(
                cents.applyAsLong(Kind.CAPACITY),
                cents.applyAsLong(Kind.ENERGY),
                cents.applyAsLong(Kind.PENALTY),
                cents.applyAsLong(Kind.TRADE));
    }

    static Amounts sum(List<Amounts> all) {
        return all.stream().reduce(NONE, Amounts::plus);
    }

    public long get(Kind kind) {
        return switch (kind) {
            case CAPACITY -> capacity;
            case ENERGY -> energy;
            case PENALTY -> penalty;
            case TRADE -> trade;
        };
    }

    public long total() {
        return capacity + energy + penalty + trade;
    }

    public Amounts plus(Amounts other) {
        return of(kind -> get(kind) + other.get(kind));
    }

    public Amounts minus(Amounts other) {
        return of(kind -> get(kind) - other.get(kind));
    }

    Amounts plus(Kind only, long cents) {
        return of(kind -> get(kind) + (kind == only ? cents : 0));
    }
}
