package tidewell.protocol;

import java.util.Comparator;
import java.util.stream.Collectors;
import tidewell.protocol.log.LoggedAlarm;

/** What follows from a {@link LoggedAlarm}. See journal/decisions/alarm-history.md. */
public final class LoggedAlarms {
    public static final String ALL_MAKERS = "all makers";

    /** The greater is the worse. */
    public static final Comparator<LoggedAlarm> GRAVITY =
            Comparator.comparing(LoggedAlarm::getCritical).thenComparingInt(LoggedAlarm::getCauseValue);

    private LoggedAlarms() {}

    /** What people call it by. No two alarms of a cluster share one. */
    public static String name(String pool, LoggedAlarm alarm) {
        return pool + "-" + alarm.getId();
    }

    public static String severity(LoggedAlarm alarm) {
        return alarm.getCritical() ? "critical" : "warning";
    }

    /** What other pools' alarms may have in common with it, or empty. A lost node also silences the clouds that were linked to it. */
    public static String origin(LoggedAlarm alarm) {
        return alarm.getLostNodesCount() == 0
                ? alarm.getSilentMakers()
                : alarm.getLostNodesList().stream()
                        .map(String::valueOf)
                        .collect(Collectors.joining(", ", alarm.getLostNodesCount() > 1 ? "nodes " : "node ", ""));
    }

    /** One alarm after another look at it. It has the start and the acknowledgements of the first, and the end of the second. */
    public static LoggedAlarm worstOf(LoggedAlarm before, LoggedAlarm now) {
        var worst = before.toBuilder().clearEndUs();
        int gravity = GRAVITY.compare(now, before);
        boolean larger = Math.abs(now.getWatts()) > Math.abs(before.getWatts());
        if (gravity > 0 || (gravity == 0 && larger)) {
            worst.setCause(now.getCause()).setCritical(now.getCritical()).setDetail(now.getDetail());
        }
        if (larger) {
            worst.setWatts(now.getWatts());
        }
        // Makers that report often are the first to be found silent.
        if (before.getSilentMakers().isEmpty() || now.getSilentMakers().equals(ALL_MAKERS)) {
            worst.setSilentMakers(now.getSilentMakers());
        }
        if (now.getLostNodesCount() > before.getLostNodesCount()) {
            worst.clearLostNodes().addAllLostNodes(now.getLostNodesList());
        }
        if (now.hasEndUs()) {
            worst.setEndUs(Math.max(before.getStartUs(), now.getEndUs()));
        }
        return worst.build();
    }
}
