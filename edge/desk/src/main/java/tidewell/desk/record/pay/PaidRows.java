package tidewell.desk.record.pay;

import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.common.InputException;
import tidewell.common.Words;
import tidewell.settlement.statement.Quarters;

/**
 * A run pays the difference to the runs before it, so a file with only what is new would take back all the rest. Rows may be
 * divided or lengthened, but no quarter-hour may have fewer of a kind than were paid.
 */
public final class PaidRows {
    private record Quarter(Kind kind, Instant start) {}

    private record Span(Kind kind, Instant from, Instant until) {
        Span(Revenue.Row row) {
            this(row.kind(), row.from(), row.until());
        }
    }

    private PaidRows() {}

    /** @param paid what the last run was worked out from */
    public static void requireAll(Revenue paid, Revenue next) {
        paid.byPool().entrySet().stream()
                .sorted(Comparator.comparing(pool -> next.byPool().containsKey(pool.getKey())))
                .forEach(pool -> requireAll(pool.getKey(), pool.getValue(), next));
    }

    private static void requireAll(String pool, List<Revenue.Row> paid, Revenue next) {
        List<Revenue.Row> given = next.byPool().getOrDefault(pool, List.of());
        Map<Quarter, Integer> spare = new HashMap<>();
        given.stream().flatMap(PaidRows::quarters).forEach(quarter -> spare.merge(quarter, 1, Integer::sum));
        for (Revenue.Row row : likeliestToBeLackingLast(paid, given)) {
            if (row.cents() != 0 && quarters(row).anyMatch(quarter -> spare.merge(quarter, -1, Integer::sum) < 0)) {
                throw new InputException(
                        "%s has no row of pool %s for all of the %s that %s has paid. Give the whole month's revenue each time. To take a row back, give it with an amount of 0."
                                .formatted(next.source(), pool, Words.of(row.kind()), row.place()));
            }
        }
    }

    private static List<Revenue.Row> likeliestToBeLackingLast(List<Revenue.Row> paid, List<Revenue.Row> given) {
        Map<Span, Set<Long>> cents = given.stream()
                .collect(Collectors.groupingBy(Span::new, Collectors.mapping(Revenue.Row::cents, Collectors.toSet())));
        return paid.stream()
                .sorted(Comparator.comparingInt(row -> {
                    Set<Long> alike = cents.get(new Span(row));
                    return alike == null ? 2 : alike.contains(row.cents()) ? 0 : 1;
                }))
                .toList();
    }

    private static Stream<Quarter> quarters(Revenue.Row row) {
        return Stream.iterate(row.from(), row.until()::isAfter, start -> start.plusSeconds(Quarters.SECONDS))
                .map(start -> new Quarter(row.kind(), start));
    }
}
