package tidewell.node.alarms;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import tidewell.protocol.LoggedAlarms;
import tidewell.protocol.log.Acknowledgement;
import tidewell.protocol.log.LoggedAlarm;

/**
 * The alarms that have one cause. It is worked out from them whenever it is asked for, so no log has to hold the whole
 * cluster's, and the loss of any one hides nothing else. See journal/decisions/alarm-history.md.
 */
final class Incident {
    /** In an outage, pools fall short and recover as their targets move. */
    private static final long PAUSE_MICROS = Duration.ofMinutes(1).toNanos() / 1_000;

    /** With no origin, only a common start shows a common cause. One that begins later must not pass for acknowledged. */
    private static final long TOGETHER_MICROS = Duration.ofSeconds(10).toNanos() / 1_000;

    private final String origin;
    private final List<PoolAlarm> alarms = new ArrayList<>();
    private long endMicros;

    private Incident(String origin) {
        this.origin = origin;
    }

    /**
     * Those that stand come first, the critical before the rest, and then the newest.
     *
     * @param sites of each node, or empty if it names none
     */
    static List<Incident> among(List<PoolAlarm> alarms, IntFunction<String> sites) {
        var all = new ArrayList<Incident>();
        Map<String, Incident> latest = new HashMap<>();
        for (PoolAlarm alarm : alarms.stream()
                .sorted(Comparator.comparingLong((PoolAlarm it) -> it.logged().getStartUs())
                        .thenComparing(PoolAlarm::pool))
                .toList()) {
            String origin = originOf(alarm.logged(), sites);
            String key = origin.isEmpty() ? alarm.logged().getCause().name() : origin;
            Incident incident = latest.get(key);
            if (incident == null || !incident.takes(alarm.logged())) {
                incident = new Incident(origin);
                latest.put(key, incident);
                all.add(incident);
            }
            incident.alarms.add(alarm);
            incident.endMicros = Math.max(incident.endMicros, alarm.endMicros());
        }
        all.sort(Comparator.comparing(Incident::stands)
                .thenComparing(it -> it.stands() && it.worst().getCritical())
                .thenComparingLong(it -> it.first().logged().getStartUs())
                .reversed());
        return all;
    }

    /** Each pool has another of a lost site's nodes. */
    private static String originOf(LoggedAlarm alarm, IntFunction<String> sites) {
        List<String> lost = alarm.getLostNodesList().stream()
                .map(sites::apply)
                .distinct()
                .sorted()
                .toList();
        return lost.isEmpty() || lost.contains("")
                ? LoggedAlarms.origin(alarm)
                : lost.stream()
                        .collect(Collectors.joining(", ", lost.size() > 1 ? "nodes in sites " : "nodes in site ", ""));
    }

    private boolean takes(LoggedAlarm next) {
        return origin.isEmpty()
                ? next.getStartUs() - first().logged().getStartUs() <= TOGETHER_MICROS
                : next.getStartUs() - PAUSE_MICROS <= endMicros;
    }

    /** It goes by the name of its first alarm, and answers to that of any. */
    String name() {
        return first().name();
    }

    PoolAlarm first() {
        return alarms.getFirst();
    }

    String origin() {
        return origin;
    }

    /** Oldest first. */
    List<PoolAlarm> alarms() {
        return alarms;
    }

    boolean stands() {
        return endMicros == Long.MAX_VALUE;
    }

    long endMicros() {
        return endMicros;
    }

    LoggedAlarm worst() {
        return alarms.stream()
                .map(PoolAlarm::logged)
                .max(LoggedAlarms.GRAVITY.thenComparingLong(alarm -> Math.abs(alarm.getWatts())))
                .orElseThrow();
    }

    /** The sum of the most that each of its pools lacked, whichever way. */
    long watts() {
        return alarms.stream()
                .collect(Collectors.toMap(
                        PoolAlarm::pool, it -> Math.abs(it.logged().getWatts()), Math::max))
                .values()
                .stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** Oldest first. */
    List<Acknowledgement> acknowledgements() {
        return alarms.stream()
                .flatMap(alarm -> alarm.logged().getAcknowledgementsList().stream())
                .distinct()
                .sorted(Comparator.comparingLong(Acknowledgement::getGivenUs))
                .toList();
    }

    /** A warning that has become critical since must be seen again. */
    boolean isAcknowledged() {
        boolean critical = worst().getCritical();
        return acknowledgements().stream().anyMatch(given -> given.getOfCritical() || !critical);
    }
}
