package tidewell.agent;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Reports;
import tidewell.protocol.unit.Spread;

/**
 * Saves mobile data by reporting only to a unit's first holder, for as long as every holder allows that. Any doubt
 * sends reports to them all again. Using it is optional, and one thread makes all calls.
 *
 * @param <L> whatever names a link to a holder
 */
public final class StandbyLinks<L> {
    public static final int STANDBY_PERIOD_MILLIS = 10_000;

    /** A first link that has been silent this much longer than another may be dead, long before a ping shows it. */
    private static final int SUSPECT_AFTER_MILLIS = 1_000;

    private final Set<L> allowing = HashSet.newHashSet(2);
    private @Nullable L first;
    private long firstHeardMillis;
    private long otherCommandedMillis;
    private long copyDueMillis;
    private @Nullable Reports onlyAtFirst;

    /** A message, and the links to publish it on. */
    public record Posting<L>(Reports reports, List<L> links) {}

    /** {@code holders} are in the order of the Welcome. */
    public Posting<L> post(Reports reports, List<L> holders, long nowMillis) {
        if (!holders.getFirst().equals(first)) {
            first = holders.getFirst();
            firstHeardMillis = nowMillis;
        }
        boolean quiet = allowing.containsAll(holders)
                && otherCommandedMillis - firstHeardMillis < SUSPECT_AFTER_MILLIS
                && nowMillis < copyDueMillis;
        if (!quiet) {
            copyDueMillis = nowMillis + STANDBY_PERIOD_MILLIS;
        }
        onlyAtFirst = quiet ? reports : null;
        return quiet
                ? new Posting<>(spread(reports, Spread.SPREAD_ONE_HOLDER), holders.subList(0, 1))
                : new Posting<>(spread(reports, Spread.SPREAD_EVERY_HOLDER), holders);
    }

    /** Takes each message from a holder. Returns a report to publish to it at once, if it calls for the last one. */
    public Optional<Reports> heard(L link, Downlink message, long nowMillis) {
        if (link.equals(first)) {
            firstHeardMillis = nowMillis;
        } else if (message.hasCommands()) {
            otherCommandedMillis = nowMillis;
        }
        if (message.getStandby().getAllowed()) {
            allowing.add(link);
        } else if (message.hasStandby()) {
            allowing.remove(link);
            // The first holder may have been lost with the report, so this one is now the only one that has it.
            return Optional.ofNullable(link.equals(first) ? null : onlyAtFirst)
                    .map(reports -> spread(reports, Spread.SPREAD_ONE_HOLDER));
        }
        return Optional.empty();
    }

    /** What a holder allowed ends with its connection. */
    public void closed(L link) {
        allowing.remove(link);
    }

    private static Reports spread(Reports reports, Spread spread) {
        return reports.toBuilder().setSpread(spread).build();
    }
}
