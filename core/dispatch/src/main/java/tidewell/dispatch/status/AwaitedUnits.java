package tidewell.dispatch.status;

import java.util.HashMap;
import java.util.Map;
import tidewell.planner.model.Figures;

/** Tells which of a pool's silent units have not had time to report. Their silence says nothing of their maker. */
final class AwaitedUnits {
    /** A client redials within 4 s, and a unit may report only every 10 s. */
    private static final int REPORTED_WITHIN_MILLIS = 15_000;

    /** @param units how many the maker has in the pool, of which so many have joined lately */
    private record Joined(int units, int lately, long untilMillis) {
        int awaited(long nowMillis) {
            return nowMillis < untilMillis ? lately : 0;
        }
    }

    private final Map<String, Joined> byMaker = new HashMap<>();
    private long allUntilMillis = Long.MIN_VALUE;
    private boolean wereAllSilent;

    /** @param afterABreak the nodes may have been out of the units' reach until now */
    void follow(Figures figures, boolean afterABreak, long nowMillis) {
        boolean allSilent = figures.answering() == 0;
        if (afterABreak || (wereAllSilent && !allSilent)) {
            allUntilMillis = nowMillis + REPORTED_WITHIN_MILLIS;
        }
        wereAllSilent = allSilent;
        for (Figures.Maker maker : figures.makers()) {
            int units = maker.answering() + maker.silent();
            Joined before = byMaker.getOrDefault(maker.name(), new Joined(0, 0, Long.MIN_VALUE));
            byMaker.put(
                    maker.name(),
                    units > before.units
                            ? new Joined(
                                    units,
                                    before.awaited(nowMillis) + units - before.units,
                                    nowMillis + REPORTED_WITHIN_MILLIS)
                            : new Joined(units, before.lately, before.untilMillis));
        }
    }

    /** @param known the figures are the leader's own, and current */
    Figures markIn(Figures figures, boolean known, long nowMillis) {
        return figures.with(figures.makers().stream()
                .map(maker -> new Figures.Maker(
                        maker.name(),
                        maker.answering(),
                        maker.silent(),
                        maker.setAside(),
                        known && nowMillis >= allUntilMillis ? lately(maker, nowMillis) : maker.silent()))
                .toList());
    }

    private int lately(Figures.Maker maker, long nowMillis) {
        Joined joined = byMaker.get(maker.name());
        return joined == null ? 0 : Math.min(maker.silent(), joined.awaited(nowMillis));
    }
}
