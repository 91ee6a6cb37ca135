package tidewell.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import tidewell.scenario.SimUnit;

/** Every row of the large tables that is about one unit, gathered by the revision that it belongs to. */
record UnitHistory(int number, SimUnit unit, SortedMap<Revision, Rows> revisions) {
    enum Outcome {
        APPLIED,
        LOST,
        REFUSED
    }

    record Command(
            long token,
            int shard,
            long shardToken,
            double setpointWatts,
            double arrivedMicros,
            double handledMicros,
            Outcome outcome) {}

    record Delivery(double watts, double inForceMillis) {
        boolean isBlank() {
            return Double.isNaN(watts) && Double.isNaN(inForceMillis);
        }
    }

    record Settled(double setpointWatts, Delivery delivery) {}

    /**
     * A sound history has one of each, apart from copies of the command, and what was reported of a record that a trip lost.
     *
     * @param fallJoules what the record says that the unit gave between its last record and this one, if anything
     */
    record Rows(
            List<Command> commands,
            List<Delivery> recorded,
            List<Delivery> interrupted,
            List<Settled> settled,
            List<Long> fallJoules) {}

    UnitHistory(int number, SimUnit unit) {
        this(number, unit, new TreeMap<>());
    }

    Rows at(Revision revision) {
        return revisions.computeIfAbsent(
                revision,
                _ -> new Rows(
                        new ArrayList<>(2),
                        new ArrayList<>(1),
                        new ArrayList<>(0),
                        new ArrayList<>(1),
                        new ArrayList<>(0)));
    }

    String name() {
        return unit.nameplate().unit();
    }

    String pool() {
        return unit.nameplate().pool();
    }
}
