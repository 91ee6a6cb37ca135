package tidewell.node.alarms;

import tidewell.protocol.LoggedAlarms;
import tidewell.protocol.log.LoggedAlarm;

/** An alarm, and the node whose replica told of it. */
record PoolAlarm(String pool, int node, LoggedAlarm logged) {
    String name() {
        return LoggedAlarms.name(pool, logged);
    }

    /** One that stands has none yet. */
    long endMicros() {
        return logged.hasEndUs() ? logged.getEndUs() : Long.MAX_VALUE;
    }
}
