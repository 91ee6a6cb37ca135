package tidewell.lab;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tidewell.dispatch.overload.TickLength;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.Shards;
import tidewell.protocol.unit.Report;
import tidewell.scenario.Hardware;

/** Holds each plainly missed target of a run against the times at which the units' readings reached the nodes. */
final class PlainMisses {
    /** A unit whose report is this much overdue is silent, and no reading of it is awaited. */
    private static final int OVERDUE_MILLIS = 1_000;

    /**
     * @param readMillis when each answering unit had reported a reading from after the deadline
     * @param alarmMillis of the pool's first alarm since the target was due
     * @param ownAlarmMillis of the first that names the target
     */
    record Miss(
            int target,
            double bands,
            long deadlineMillis,
            long readMillis,
            OptionalLong alarmMillis,
            OptionalLong ownAlarmMillis) {
        boolean hasOwnAlarmWithin(int millis) {
            return ownAlarmMillis.orElse(Long.MAX_VALUE) <= readMillis + millis;
        }

        boolean hasAlarmWithin(int millis) {
            return alarmMillis.orElse(Long.MAX_VALUE) <= readMillis + millis;
        }
    }

    private record Reading(long arrivedMillis, long ofMillis) {}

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
        readings.get(report.getSlot()).add(new Reading(nowMillis, nowMillis - Math.round(ageMillis)));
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
        return new Miss(
                target,
                run.score().verdicts().get(target).offKw() / run.bandKw(target),
                deadlineMillis,
                IntStream.range(0, readings.size())
                        .mapToLong(slot -> readMillis(slot, deadlineMillis))
                        .reduce(deadlineMillis, Math::max),
                firstAlarmMillis(told -> told.atMillis() >= run.pool.dueMillis(target)),
                firstAlarmMillis(told -> told.target() == target));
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
