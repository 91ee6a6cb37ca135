package tidewell.dispatch.status;

import java.util.ArrayDeque;
import java.util.Deque;
import tidewell.planner.model.UnheardBaseline;

/**
 * The houses of a pool that are in none of its leader's sums: those of units that it has not heard, or that are between two
 * logs. Sums name no unit, so those that went missing last are taken to be the first that are found.
 */
final class MissingHouses {
    /** @param declared whether the declared baselines count them */
    record Group(int units, double watts, double doubtWatts, boolean declared, long sinceMillis) {
        private double keptShare(long nowMillis) {
            return UnheardBaseline.keptShare((nowMillis - sinceMillis) / 1e3);
        }

        private Group of(int some) {
            double share = (double) some / units;
            return new Group(some, share * watts, share * doubtWatts, declared, sinceMillis);
        }
    }

    /** The part of some houses that the declared baselines count. */
    record Counted(int units, double watts) {}

    /** Far more than can go missing one after another while the first has yet to fade. */
    private static final int MOST_GROUPS = 4_096;

    private final Deque<Group> groups = new ArrayDeque<>();

    void add(Group group) {
        groups.add(group);
        if (groups.size() > MOST_GROUPS) {
            Group oldest = groups.removeFirst();
            Group next = groups.removeFirst();
            groups.addFirst(
                    new Group(oldest.units + next.units, next.watts, next.doubtWatts, next.declared, next.sinceMillis));
        }
    }

    /** So many are missing no longer. */
    Counted take(int units, long nowMillis) {
        int countedUnits = 0;
        double countedWatts = 0;
        for (int left = units; left > 0 && !groups.isEmpty(); ) {
            Group newest = groups.removeLast();
            Group taken = newest.of(Math.min(left, newest.units));
            if (taken.units < newest.units) {
                groups.add(newest.of(newest.units - taken.units));
            }
            countedUnits += taken.declared ? taken.units : 0;
            countedWatts += taken.keptShare(nowMillis) * taken.watts;
            left -= taken.units;
        }
        return new Counted(countedUnits, countedWatts);
    }

    int units() {
        return groups.stream().mapToInt(Group::units).sum();
    }

    double watts(long nowMillis) {
        return groups.stream()
                .mapToDouble(group -> group.keptShare(nowMillis) * group.watts)
                .sum();
    }

    double doubtWatts(long nowMillis) {
        return groups.stream()
                .mapToDouble(group -> group.keptShare(nowMillis) * group.doubtWatts)
                .sum();
    }
}
