package tidewell.desk.record.pay;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tidewell.settlement.query.Parallel;

/**
 * One pool's month in money. Each quarter-hour is divided by itself, and an owner's parts are rounded to cents only once
 * they are summed: a home earns about a cent in a quarter-hour, so rounding each would always favour the same homes.
 * See journal/decisions/paying-owners.md.
 */
public final class PoolPay {
    private record DividedDay(Map<String, OwnerDay> byOwner, List<Unpaid> unpaid) {}

    private record Earning(Instant start, Kind kind) {}

    /** What is withheld, before it is rounded. */
    private record Unpaid(PoolQuarter quarter, Kind kind, double cents, Withheld.Reason reason) {}

    private final Terms terms;
    private final Map<Earning, Double> exactCents = new HashMap<>();
    private final SortedMap<String, List<OwnerDay>> daysByOwner = new TreeMap<>();
    private final SortedMap<String, Amounts> owed = new TreeMap<>();
    private final List<Withheld> withheld = new ArrayList<>();
    private final Amounts revenue;
    private final Amounts owedInAll;

    /** @param days in order, and at least all that the rows touch */
    public PoolPay(List<Revenue.Row> rows, List<? extends IssuedDay> days, Terms terms) throws IOException {
        this.terms = terms;
        NavigableMap<Instant, PoolQuarter> quarters = new TreeMap<>();
        days.forEach(day ->
                day.quarters().forEach(quarter -> quarters.put(quarter.start().toInstant(), quarter)));
        rows.forEach(row ->
                spread(row, List.copyOf(quarters.subMap(row.from(), row.until()).values())));
        revenue = rows.stream()
                .map(row -> Amounts.NONE.plus(row.kind(), row.cents()))
                .reduce(Amounts.NONE, Amounts::plus);
        List<Unpaid> unpaid = new ArrayList<>();
        for (DividedDay day : Parallel.compute(days, Runtime.getRuntime().availableProcessors(), this::divide)) {
            day.byOwner()
                    .forEach((owner, earned) -> daysByOwner
                            .computeIfAbsent(owner, _ -> new ArrayList<>())
                            .add(earned));
            unpaid.addAll(day.unpaid());
        }
        withhold(unpaid);
        owedInAll = divided().minus(fee());
        round();
    }

    /** Evenly, if the pool has none of the row's measure. */
    private void spread(Revenue.Row row, List<PoolQuarter> quarters) {
        double all = quarters.stream().mapToDouble(row.kind()::weightOf).sum();
        for (PoolQuarter quarter : quarters) {
            double share = all > 0 ? row.kind().weightOf(quarter) / all : 1.0 / quarters.size();
            exactCents.merge(
                    new Earning(quarter.start().toInstant(), row.kind()), (double) row.cents() * share, Double::sum);
        }
    }

    private double centsOf(PoolQuarter quarter, Kind kind) {
        return exactCents.getOrDefault(new Earning(quarter.start().toInstant(), kind), 0.0);
    }

    private DividedDay divide(IssuedDay day) throws IOException {
        var divided = new DividedDay(new HashMap<>(), new ArrayList<>());
        int[] next = {0};
        day.readOwners((owners, quarter) -> {
            while (next[0] < quarter) {
                divide(day, next[0]++, List.of(), divided);
            }
            divide(day, next[0]++, owners, divided);
        });
        while (next[0] < day.quarters().size()) {
            divide(day, next[0]++, List.of(), divided);
        }
        return divided;
    }

    private void divide(IssuedDay day, int number, List<OwnerQuarter> owners, DividedDay into) {
        PoolQuarter quarter = day.quarters().get(number);
        boolean earns = Kind.ALL.stream().anyMatch(kind -> centsOf(quarter, kind) != 0);
        boolean pays = terms.pays(quarter);
        var accounts = new ArrayList<OwnerDay>(owners.size());
        for (OwnerQuarter owner : owners) {
            accounts.add(into.byOwner().computeIfAbsent(owner.owner(), _ -> new OwnerDay(day)));
            accounts.getLast().add(quarter, owner, !pays && earns);
        }
        for (Kind kind : Kind.ALL) {
            double cents = centsOf(quarter, kind);
            if (cents == 0) {
                continue;
            }
            double weight = owners.stream().mapToDouble(kind::weightOf).sum();
            if (!pays || weight == 0) {
                var reason = pays ? kind.reasonIfNobodyEarnedIt() : Withheld.Reason.DELIVERY_TOO_LOW;
                into.unpaid().add(new Unpaid(quarter, kind, cents, reason));
                continue;
            }
            double centsPerWeight = cents * terms.ownersShare() / weight;
            for (int i = 0; i < owners.size(); i++) {
                accounts.get(i).earn(kind, centsPerWeight * kind.weightOf(owners.get(i)));
            }
        }
    }

    private void withhold(List<Unpaid> unpaid) {
        for (Kind kind : Kind.ALL) {
            List<Unpaid> its = unpaid.stream().filter(each -> each.kind == kind).toList();
            double[] exact = its.stream().mapToDouble(Unpaid::cents).toArray();
            long[] cents = Cents.round(exact, Math.round(Arrays.stream(exact).sum()));
            IntStream.range(0, cents.length)
                    .filter(i -> cents[i] != 0)
                    .forEach(i -> withheld.add(new Withheld(its.get(i).quarter, kind, cents[i], its.get(i).reason)));
        }
        withheld.sort(Comparator.comparing(each -> each.quarter().start().toInstant()));
    }

    private void round() {
        var rounded = new EnumMap<Kind, long[]>(Kind.class);
        for (Kind kind : Kind.ALL) {
            double[] exact = daysByOwner.values().stream()
                    .mapToDouble(days ->
                            days.stream().mapToDouble(day -> day.cents(kind)).sum())
                    .toArray();
            rounded.put(kind, Cents.round(exact, owedInAll.get(kind)));
        }
        for (String owner : daysByOwner.keySet()) {
            int place = owed.size();
            owed.put(owner, Amounts.of(kind -> Objects.requireNonNull(rounded.get(kind))[place]));
        }
    }

    public Amounts revenue() {
        return revenue;
    }

    /** By time, and then by kind. */
    public List<Withheld> withheld() {
        return Collections.unmodifiableList(withheld);
    }

    public Amounts withheldInAll() {
        return withheld.stream()
                .map(each -> Amounts.NONE.plus(each.kind(), each.cents()))
                .reduce(Amounts.NONE, Amounts::plus);
    }

    private Amounts divided() {
        return revenue().minus(withheldInAll());
    }

    public Amounts fee() {
        Amounts divided = divided();
        return Amounts.of(kind -> terms.feeOn(divided.get(kind)));
    }

    /** The sum of {@link #owed}. */
    public Amounts owedInAll() {
        return owedInAll;
    }

    /** For the whole month, to each owner that has a row in a statement. */
    public SortedMap<String, Amounts> owed() {
        return Collections.unmodifiableSortedMap(owed);
    }

    List<OwnerDay> daysOf(String owner) {
        return daysByOwner.getOrDefault(owner, List.of());
    }
}
