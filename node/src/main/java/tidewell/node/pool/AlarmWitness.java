package tidewell.node.pool;

import java.util.List;
import java.util.Optional;
import tidewell.dispatch.PoolReplica;
import tidewell.dispatch.notices.AlarmEpisode;
import tidewell.dispatch.status.Attention;
import tidewell.dispatch.status.PoolFinding;
import tidewell.dispatch.status.PoolStatus;
import tidewell.dispatch.wire.Alarm;
import tidewell.protocol.LoggedAlarms;
import tidewell.protocol.log.LoggedAlarm;

/** Says what the history should have of a pool's alarm. Only the node knows which of the pool's other nodes were lost. */
record AlarmWitness(SharedPoolServices services) {
    /** A node that went this near to an alarm's start is taken for its origin. */
    private static final long NEAR_MILLIS = 15_000;

    /** For the ledger, on the pool's thread. It takes no status while no alarm stands. */
    Optional<LoggedAlarm> newest(PoolReplica pool, List<Integer> replicas) {
        AlarmEpisode episode = pool.watchdog().episode();
        if (episode.open().isEmpty()) {
            return episode.proposed().map(ended -> atItsWorst(episode, ended, List.of(), ""));
        }
        return pool.status()
                .flatMap(status -> Attention.alarm(status)
                        .flatMap(finding ->
                                status.alarm().map(alarm -> atItsWorst(episode, alarm, replicas, finding.origin()))));
    }

    /** For any thread. A replica that is stuck has no status, and then only a passing doubt is taken to need nobody. */
    Optional<LoggedAlarm> standing(Alarm alarm, Optional<PoolStatus> status, List<Integer> replicas) {
        Optional<PoolFinding> finding = status.filter(PoolStatus::ready).flatMap(Attention::alarm);
        return Optional.of(describe(
                        alarm, replicas, finding.map(PoolFinding::origin).orElse("")))
                .filter(_ -> finding.isPresent() || alarm.getCause() != Alarm.Cause.AT_RISK);
    }

    /** An amount stands for less than the second between two looks. */
    private LoggedAlarm atItsWorst(AlarmEpisode episode, Alarm alarm, List<Integer> replicas, String silentMakers) {
        LoggedAlarm now = describe(alarm, replicas, silentMakers);
        return episode.largest(alarm.getId())
                .map(largest -> LoggedAlarms.worstOf(describe(largest, List.of(), ""), now))
                .orElse(now);
    }

    private LoggedAlarm describe(Alarm alarm, List<Integer> replicas, String silentMakers) {
        var described = LoggedAlarm.newBuilder()
                .setId(alarm.getId())
                .setCause(LoggedAlarm.Cause.valueOf(alarm.getCause().name()))
                .setCritical(alarm.getSeverity() == Alarm.Severity.CRITICAL)
                .setWatts(alarm.getWatts())
                .setDetail(alarm.getDetail())
                .setSilentMakers(silentMakers)
                .setStartUs(alarm.getStartUs());
        replicas.stream().sorted().filter(node -> wasLostAs(node, alarm)).forEach(described::addLostNodes);
        if (alarm.hasEndUs()) {
            described.setEndUs(alarm.getEndUs());
        }
        return described.build();
    }

    private boolean wasLostAs(int node, Alarm alarm) {
        long startMillis = services.clock().nowMillis() - (services.clock().wallMicros() - alarm.getStartUs()) / 1_000;
        return services.peers()
                .absentSinceMillis(node)
                .filter(sinceMillis -> Math.abs(sinceMillis - startMillis) <= NEAR_MILLIS)
                .isPresent();
    }
}
