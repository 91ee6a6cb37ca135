package tidewell.node.pool;

import java.util.List;
import java.util.Optional;
import tidewell.dispatch.PoolReplica;
import tidewell.dispatch.status.Attention;
import tidewell.dispatch.wire.Alarm;
import tidewell.protocol.log.LoggedAlarm;

/** Says what the history should have of a pool's alarm. Only the node knows which of the pool's other nodes were lost. */
record AlarmWitness(SharedPoolServices services) {
    /** A node that went this near to an alarm's start is taken for its origin. */
    private static final long NEAR_MILLIS = 15_000;

    /** For the ledger, on the pool's thread. It takes no status while no alarm stands. */
    Optional<LoggedAlarm> newest(PoolReplica pool, List<Integer> replicas) {
        var episode = pool.watchdog().episode();
        Optional<Alarm> open = episode.open();
        if (open.isEmpty()) {
            return episode.proposed().map(ended -> describe(ended, List.of(), ""));
        }
        return pool.status()
                .flatMap(status -> Attention.alarm(status)
                        .flatMap(finding -> status.alarm().map(alarm -> describe(alarm, replicas, finding.origin()))));
    }

    LoggedAlarm describe(Alarm alarm, List<Integer> replicas, String silentMakers) {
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
