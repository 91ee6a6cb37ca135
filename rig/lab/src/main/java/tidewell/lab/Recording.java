package tidewell.lab;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tidewell.checker.PowerTrace;
import tidewell.planner.Plan;

/** What happened in one trial. Targets are known by their place in the pool's list. */
final class Recording {
    /** The first notice of each kind that a target got. */
    static final class Notices {
        boolean owed;
        boolean unconfirmed;
        boolean shortfall;

        boolean any() {
            return owed || unconfirmed || shortfall;
        }
    }

    record Sample(long micros, double deliveredKw, double upKw, double downKw) {}

    record Revision(long atMillis, long stamp, Plan plan) {}

    final List<Sample> samples = new ArrayList<>();
    final List<Revision> revisions = new ArrayList<>();

    /** Only accepted targets have an entry. */
    final Map<Integer, Notices> accepted = new TreeMap<>();

    /** The energy that went through the batteries, and the part of it that the pool delivered. */
    double grossJoules;

    double netJoules;

    PowerTrace power() {
        return new PowerTrace(
                samples.stream().mapToLong(Sample::micros).toArray(),
                samples.stream().mapToDouble(Sample::deliveredKw).toArray(),
                samples.stream().mapToDouble(Sample::upKw).toArray(),
                samples.stream().mapToDouble(Sample::downKw).toArray());
    }
}
