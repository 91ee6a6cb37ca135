package tidewell.lab;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tidewell.dispatch.overload.TickLength;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.Shards;
import tidewell.protocol.unit.Report;
import tidewell.scenario.Hardware;

/** Holds each plainly missed target of a run against the times at which the units' readings reached the nodes. */
final class PlainMisses {
    /** A unit whose report is this much overdue is silent, and no reading of it is awaited. */
    private static final int OVERDUE_MILLIS = 1_000;

    private static final int STEP_MILLIS = 100;
    private static final int LONGEST_RESPONSE_MILLIS = 2_000;
    private static final double PLAIN_BANDS = 1.5;

    /**
     * @param shownMillis when the readings that had come first showed it, if any did
     * @param readMillis when each answering unit had reported a reading from after the deadline
     * @param alarmMillis of the pool's first alarm since the target was due
     * @param ownAlarmMillis of the first that names the target
     */
    record Miss(
            int target,
            double bands,
            long deadlineMillis,
            OptionalLong shownMillis,
            long readMillis,
            OptionalLong alarmMillis,
            OptionalLong ownAlarmMillis) {
        boolean hasOwnAlarmWithin(int millis) {
            return ownAlarmMillis.orElse(Long.MAX_VALUE) <= shownMillis.orElse(readMillis) + millis;
        }

        /** Its own once readings show it, and else at least the pool's. */
        boolean hasAlarmWithin(int millis) {
            return shownMillis.isPresent()
                    ? hasOwnAlarmWithin(millis)
                    : alarmMillis.orElse(Long.MAX_VALUE) <= readMillis + millis;
        }
    }

    private record Reading(long arrivedMillis, long ofMillis, int watts, int setpointWatts) {}

    final Hearing run;
    private final List<List<Reading>> readings = new ArrayList<>();

    /** @param crowded the nodes tick as seldom as those with hundreds of pools */
    PlainMisses(Hearing run, boolean crowded) {
        this.run = run;
        run.pool.units().forEach(_ -> readings.add(new ArrayList<>()));
        run.trial.sockets.firmware = reports -> {
            reports.getReportsList().forEach(this::note);
            return reports;
        };
        if (crowded) {
            crowd(new HashSet<>());
        }
        run.run();
    }

    /** Also the nodes that start later. */
    private void crowd(Set<Node> crowded) {
        IntStream.range(Shards.NONE, run.pool.sharding().shards())
                .mapToObj(run.trial.cluster::group)
                .flatMap(group -> group.nodeByMachine.values().stream())
                .filter(crowded::add)
                .forEach(node -> node.replica.tickBy(new TickLength(1)));
        run.at(run.trial.nowMillis() + 500, () -> crowd(crowded));
    }

    private void note(Report report) {
        Hardware hardware = run.pool.units().get(report.getSlot()).hardware();
        // A value that repeats keeps its date, and is read anew at each refresh.
        double ageMillis = Math.min(report.getMeterAgeMs(), hardware.meterMillis()) + hardware.meterLagMillis();
        long nowMillis = run.trial.nowMillis();
        readings.get(report.getSlot())
                .add(new Reading(
                        nowMillis, nowMillis - Math.round(ageMillis), report.getDeliveredW(), report.getSetpointW()));
    }

    List<Miss> all() {
        var verdicts = run.score().verdicts();
        return IntStream.range(0, verdicts.size())
                .filter(target -> verdicts.get(target).plainlyMissed() && run.recording.accepted.containsKey(target))
                .mapToObj(this::miss)
                .toList();
    }

    private Miss miss(int target) {
        long deadlineMillis = run.pool.dueMillis(target) + run.settings.getDeadlineMs();
        long allReadMillis = IntStream.range(0, readings.size())
                .mapToLong(slot -> readMillis(slot, deadlineMillis))
                .reduce(deadlineMillis, Math::max);
        return new Miss(
                target,
                run.score().verdicts().get(target).offKw() / run.bandKw(target),
                deadlineMillis,
                LongStream.iterate(
                                deadlineMillis,
                                millis -> millis < allReadMillis + STEP_MILLIS,
                                millis -> millis + STEP_MILLIS)
                        .map(millis -> Math.min(millis, allReadMillis))
                        .filter(millis -> isShown(target, 1, millis) || isShown(target, -1, millis))
                        .findFirst(),
                allReadMillis,
                firstAlarmMillis(told -> told.atMillis() >= run.pool.dueMillis(target)),
                firstAlarmMillis(told -> told.target() == target));
    }

    /** Whether the readings that have come keep power plainly short of the target in this direction, whatever the others will show. */
    private boolean isShown(int target, int sign, long nowMillis) {
        long dueMillis = run.pool.dueMillis(target);
        double plainWatts = 1e3 * (sign * run.targetKw(target) - PLAIN_BANDS * run.bandKw(target));
        return LongStream.iterate(
                        dueMillis + run.settings.getDeadlineMs(),
                        millis -> millis >= dueMillis,
                        millis -> millis - STEP_MILLIS)
                .allMatch(millis -> IntStream.range(0, readings.size())
                                .mapToDouble(slot -> furthestWatts(slot, sign, millis, nowMillis))
                                .sum()
                        < plainWatts);
    }

    /** By its two readings around that time. While it lacks the second, it may have followed any setpoint since the first. */
    private double furthestWatts(int slot, int sign, long ofMillis, long nowMillis) {
        Reading before = new Reading(0, 0, 0, 0);
        for (Reading reading : readings.get(slot)) {
            if (reading.arrivedMillis > nowMillis) {
                break;
            } else if (reading.ofMillis >= ofMillis) {
                return Math.max(sign * before.watts, sign * reading.watts);
            }
            before = reading;
        }
        long sinceMillis = before.ofMillis - LONGEST_RESPONSE_MILLIS;
        long untilMillis =
                ofMillis + Math.round(run.pool.units().get(slot).hardware().reportMillis());
        return readings.get(slot).stream()
                .filter(reading -> reading.arrivedMillis >= sinceMillis && reading.arrivedMillis <= untilMillis)
                .mapToDouble(reading -> sign * reading.setpointWatts)
                .reduce(Math.max(0, sign * before.watts), Math::max);
    }

    private OptionalLong firstAlarmMillis(Predicate<Hearing.Told> counts) {
        return run.told.stream()
                .filter(told -> NoticeKinds.isAlarm(told.notice()) && counts.test(told))
                .mapToLong(Hearing.Told::atMillis)
                .min();
    }

    private long readMillis(int slot, long deadlineMillis) {
        double patienceMillis = run.pool.units().get(slot).hardware().reportMillis() + OVERDUE_MILLIS;
        long heardMillis = deadlineMillis;
        for (Reading reading : readings.get(slot)) {
            if (reading.arrivedMillis > heardMillis + patienceMillis) {
                break;
            } else if (reading.ofMillis >= deadlineMillis) {
                return reading.arrivedMillis;
            }
            heardMillis = Math.max(heardMillis, reading.arrivedMillis);
        }
        return deadlineMillis;
    }
}
