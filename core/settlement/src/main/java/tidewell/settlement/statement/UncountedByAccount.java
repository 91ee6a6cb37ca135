package tidewell.settlement.statement;

import java.util.HashMap;
import java.util.Map;

/** The {@link Uncounted} energy that each account may have in each period of a day. */
final class UncountedByAccount {
    private final Quarters day;
    private final long periodMillis;
    private final Map<Integer, Map<String, Energy>> byPeriod = new HashMap<>();

    UncountedByAccount(Quarters day, long periodMillis) {
        this.day = day;
        this.periodMillis = periodMillis;
    }

    void add(String account, Uncounted energy) {
        long fromMillis = day.fromMicros() / 1_000;
        int periods = (int) ((day.toMicros() / 1_000 - fromMillis) / periodMillis);
        energy.share(
                fromMillis,
                periodMillis,
                periods,
                (period, wattMillis) -> byPeriod.computeIfAbsent(period, _ -> new HashMap<>())
                        .computeIfAbsent(account, _ -> new Energy())
                        .add(wattMillis));
    }

    Map<String, Energy> in(int period) {
        return byPeriod.getOrDefault(period, Map.of());
    }
}
